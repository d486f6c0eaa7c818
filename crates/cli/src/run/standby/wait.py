"""What a standby runs. It does the program's imports, waits, and then runs the program.

`python -S -` reads this, with the arguments of `main` filled in at its end. Until `unmask`, any
failure ends the process, and the launcher starts the rank in the usual way.
"""

# ruff: noqa: E402
import sys

# For `-`, Python has put the working directory first, unless PYTHONSAFEPATH forbids that.
ADDS_FOLDER = sys.path[0] == "" and not sys.path.pop(0)
# What Python puts in every `__main__`.
BLANK = {name: it for name, it in globals().items() if name.startswith("__")} | {"__doc__": None}
__name__ = "driftsum-standby"

import ast
import contextlib
import ctypes
import functools
import importlib
import importlib.util
import marshal
import os
import select
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType

# Any other package may take a port or a GPU, or write a file, as it is imported.
KNOWN = sys.stdlib_module_names | {
    *("accelerate", "datasets", "driftsum", "einops", "lightning", "numpy", "pandas", "PIL"),
    *("pytorch_lightning", "safetensors", "scipy", "sklearn", "tokenizers", "torch"),
    *("torchvision", "tqdm", "transformers", "typing_extensions", "yaml"),
}
# A script that makes a `Replica` imports these as it runs, and they take as long as PyTorch does.
LATER = ("driftsum.torch._replica.replica", "torch._dynamo")
# `Replica` leaves its process's variables in a file of this name.
NOTE = "/memfd:driftsum-environment (deleted)"
LOOK_EVERY_S = 2
# The backend sets it, and DDP reads it only as it wraps a model.
HARMLESS = {b"DDP_DISABLE_COMM_MEM"}
GPUS = ("/dev/nvidia", "/dev/kfd", "/dev/dri/", "/dev/accel")

Variables = dict[bytes, bytes]


class Unfit(BaseException):
    """This process would differ from one that starts cold. No import's `except` may catch that."""


class Stop(Exception):
    """The program's next statement may do something that later imports depend on."""


def read(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read()


def write(path: str, text: bytes) -> None:
    with open(path, "wb") as file:
        file.write(text)


def variables_of(pid: int) -> Variables:
    lines = filter(None, read(f"/proc/{pid}/environ").split(b"\0"))
    return dict(it.partition(b"=")[::2] for it in lines)


def open_files(pid: int) -> Iterator[tuple[str, str]]:
    """Each descriptor's path in /proc, and what it leads to."""
    with contextlib.suppress(OSError):
        for entry in list(os.scandir(f"/proc/{pid}/fd")):
            with contextlib.suppress(OSError):
                yield entry.path, os.readlink(entry.path)


def changes(old: Variables, new: Variables) -> Variables:
    """A variable that has been removed gets a value that none can have."""
    names = (old.keys() | new.keys()) - HARMLESS
    return {it: new.get(it, b"\0") for it in names if old.get(it) != new.get(it)}


def changes_in(rank: int) -> Variables | None:
    """What a process had done to its variables when it made a `Replica`, if it has made one."""
    with contextlib.suppress(OSError, EOFError):
        for path, name in open_files(rank):
            if name == NOTE and (initial := variables_of(rank)):
                return changes(initial, marshal.loads(read(path)))
    return None


def stamp(path: str) -> object:
    try:
        found = os.stat(path)
    except OSError:
        return None
    return found.st_ino, found.st_size, found.st_mtime_ns


def imported_files() -> dict[str, str]:
    # A lazy module may import more if it is asked for an attribute.
    modules = {name: it for name, it in sys.modules.copy().items() if isinstance(it, ModuleType)}
    return {name: file for name, it in modules.items() if (file := vars(it).get("__file__"))}


def has_packages(folder: str) -> bool:
    return folder.rstrip("/").endswith(("site-packages", "dist-packages"))


def generators() -> list[object]:
    """A script seeds these after its first imports, so a later import must not draw from them."""
    python, numpy, torch = map(sys.modules.get, ("random", "numpy.random", "torch"))
    return [
        python and python.getstate(),
        numpy and (numpy.get_state()[1].tobytes(), numpy.get_state()[2:]),
        torch and torch.get_rng_state().tolist(),
    ]


def is_inert(node: ast.AST) -> bool:
    """Whether a statement only defines names in its own module."""
    match node:
        case ast.FunctionDef(args=arguments, decorator_list=[], returns=returns):
            return is_inert(arguments) and (not returns or is_inert(returns))
        case ast.Attribute(attr="environ" | "modules"):
            return False
        case ast.Call() | ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
            return False
        case (
            ast.Assign()
            | ast.AnnAssign()
            | ast.Expr()
            | ast.Pass()
            | ast.ClassDef(decorator_list=[])
        ):
            pass
        case ast.stmt():
            return False
    return all(map(is_inert, ast.iter_child_nodes(node)))


def sets_a_variable(statement: ast.stmt) -> bool:
    """Whether it is `os.environ["NAME"] = "text"`, or the same with `setdefault`."""
    match statement:
        case ast.Assign([ast.Subscript(target, ast.Constant())], ast.Constant()):
            return ast.unparse(target) == "os.environ"
        case ast.Expr(ast.Call(function, [ast.Constant(), ast.Constant()], [])):
            return ast.unparse(function) == "os.environ.setdefault"
    return False


class Imports:
    """Imports known packages in the order in which the program will, and runs none of its code."""

    def __init__(self, folders: list[str], initial: Variables) -> None:
        """`folders` hold the program's own modules. `initial` are the launcher's variables."""
        self.folders, self.initial = folders, initial
        # Each file that has been read or imported, and each folder of packages.
        self.stamps: dict[str, object] = {}
        # The lines with which the program sets variables among its imports.
        self.settings: list[str] = []

    def own_file(self, name: str) -> str | None:
        spec = PathFinder.find_spec(name, self.folders)
        return spec.origin if spec else None

    def is_known(self, name: str) -> bool:
        top = name.partition(".")[0]
        return top in KNOWN and not self.own_file(top)

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        """As the first of `sys.meta_path`, keeps a package from importing the program's files."""
        if path is None and self.own_file(name):
            raise Unfit(f"a package imports {name}, which is one of the program's modules")

    @contextlib.contextmanager
    def guarded(self) -> Iterator[None]:
        sys.meta_path.insert(0, self)
        with contextlib.suppress(Stop):
            yield
        sys.meta_path.remove(self)
        if any(it.startswith(GPUS) for _, it in open_files(os.getpid())):
            raise Unfit("the program's imports open a GPU")
        # The program will run these lines again, after all of the imports.
        final = dict(os.environb)
        exec("\n".join(self.settings), {"os": os})
        if final != dict(os.environb):
            raise Unfit("an import changes a variable that the program sets")
        for path in [*imported_files().values(), sys.executable, *filter(has_packages, sys.path)]:
            self.stamps.setdefault(path, stamp(path))

    def follow_file(self, path: str, package: str | None) -> None:
        if path in self.stamps:
            return
        self.stamps[path] = stamp(path)
        for statement in ast.parse(read(path)).body:
            match statement:
                case ast.Import(aliases):
                    for it in aliases:
                        self.follow(it.name, [])
                case ast.ImportFrom(module, aliases, level):
                    name = importlib.util.resolve_name("." * level + (module or ""), package)
                    self.follow(name, [it.name for it in aliases])
                case _ if sets_a_variable(statement):
                    self.settings.append(ast.unparse(statement))
                    exec(self.settings[-1], {"os": os})
                case _ if not is_inert(statement):
                    raise Stop

    def follow(self, name: str, members: list[str]) -> None:
        """Goes through `from name import members`."""
        if self.is_known(name):
            exec(f"from {name} import {', '.join(members)}" if members else f"import {name}", {})
            return
        path: Sequence[str] | None = sys.path
        parts = name.split(".")
        for count in range(1, len(parts) + 1):
            if not (spec := self.enter(parts[:count], path)):
                raise Stop
            path = spec.submodule_search_locations
        for member in members:
            self.enter([*parts, member], path)

    def enter(self, parts: list[str], path: Sequence[str] | None) -> ModuleSpec | None:
        # By its last name alone, since a folder with no `__init__.py` would look for its parent.
        spec = PathFinder.find_spec(parts[-1], path or [])
        if spec and spec.loader:
            if not isinstance(spec.loader, SourceFileLoader):
                raise Stop
            is_package = spec.submodule_search_locations is not None
            self.follow_file(spec.loader.path, ".".join(parts if is_package else parts[:-1]))
        return spec

    def follow_rank(self, rank: int) -> bool:
        """Does the `LATER` imports, if the live rank shows that no variable changes before them."""
        if "torch" not in sys.modules or (theirs := changes_in(rank)) is None:
            return False
        before = generators()
        with self.guarded():
            for name in LATER:
                importlib.import_module(name)
        if differing := changes(theirs, changes(self.initial, dict(os.environb))):
            raise Unfit(f"the program sets {os.fsdecode(min(differing))} after its first imports")
        if any(old and old != new for old, new in zip(before, generators(), strict=True)):
            raise Unfit("an import draws random numbers")
        return True

    def are_current(self) -> bool:
        """Whether a cold start would import the same files."""
        importlib.invalidate_caches()
        tops = {name: it for name, it in imported_files().items() if "." not in name}
        is_hidden = any(self.own_file(name) not in (None, it) for name, it in tops.items())
        return not is_hidden and all(stamp(path) == it for path, it in self.stamps.items())


def mask(arguments: list[bytes], variables: Variables, filler: bytes) -> Callable[[], None]:
    """Gives the process a rank's variables. Returns what makes /proc show those, and its command.

    /proc reads both from the stack, where the launcher has left just enough room.
    """
    fields = read("/proc/self/stat").rpartition(b")")[2].split()
    command_at, command_end, variables_at = map(int, fields[45:48])
    command = b"".join(it + b"\0" for it in arguments)
    text = b"".join(b"%s=%s\0" % it for it in variables.items())
    room = b"%s=%s\0" % (filler, os.environb.pop(filler))
    if (len(command), len(text)) != (command_end - command_at, len(room)):
        raise Unfit("/proc doesn't say where the command line is")
    room_at = variables_at + (b"\0" + read("/proc/self/environ")).index(b"\0" + room)
    os.environb.update(variables)
    name, score = read("/proc/self/comm").rstrip(b"\n"), read("/proc/self/oom_score_adj")
    write("/proc/self/comm", b"standby")
    # If memory runs out, the kernel kills this process first.
    write("/proc/self/oom_score_adj", b"1000")

    def unmask() -> None:
        write("/proc/self/oom_score_adj", score)
        write("/proc/self/comm", name)
        ctypes.memmove(command_at, command, len(command))
        ctypes.memmove(room_at, text, len(text))

    return unmask


def start_site() -> None:
    """`-S` has put this off until the variables are set. Children must not inherit that option."""
    if any("." in it for it in sys.warnoptions):
        raise Unfit("PYTHONWARNINGS may name a package")
    set_field = ctypes.pythonapi["PyStructSequence_SetItem"]
    set_field.argtypes = ctypes.py_object, ctypes.c_ssize_t, ctypes.py_object
    set_field(sys.flags, vars(type(sys.flags))["__match_args__"].index("no_site"), 0)
    importlib.import_module("site")


def wait(imports: Imports, launcher: int, rank: int | None) -> None:
    """Returns once the launcher has sent a byte. `rank` is the live rank's process, to follow."""
    # `select.select` takes only low descriptors.
    (poller := select.poll()).register(launcher, select.POLLIN)
    if rank and imports.follow_rank(rank):
        rank = None
    os.write(launcher, b"ready\n")
    while rank and not poller.poll(1000 * LOOK_EVERY_S) and not imports.follow_rank(rank):
        pass
    if not os.read(launcher, 1):
        raise Unfit("the launcher has gone")


def main(
    arguments: list[bytes],
    program_at: int,
    variables: Variables,
    filler: bytes,
    launcher: int,
    rank: int | None,
) -> Callable[[], object]:
    """Returns what runs the program, once this process is the rank."""
    try:
        os.set_inheritable(launcher, False)
        with open(os.devnull) as null:
            os.dup2(null.fileno(), 0)
        unmask = mask(arguments, variables, filler)
        sys.orig_argv = list(map(os.fsdecode, arguments))
        program, *rest = sys.orig_argv[program_at:]
        is_module = sys.orig_argv[program_at - 1] == "-m"
        sys.argv = ["-m" if is_module else program, *rest]
        sys.modules["__main__"] = module = ModuleType("__main__")
        vars(module).update({it: BLANK[it] for it in BLANK.keys() - {"__file__", "__cached__"}})
        initial = dict(os.environb)
        start_site()
        folder = os.getcwd() if is_module else os.path.dirname(os.path.realpath(program))
        sys.path[:0] = [folder] * ADDS_FOLDER
        added = filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep))
        own = [folder] * ADDS_FOLDER + [os.path.abspath(it) for it in added if not has_packages(it)]
        imports, path = Imports(own, initial), os.path.join(os.getcwd(), program)
        with imports.guarded():
            if not is_module:
                imports.follow_file(path, None)
            elif not imports.is_known(program):
                imports.follow(program, ["__main__"])
        wait(imports, launcher, rank)
        if not imports.are_current():
            raise Unfit("the program's files have changed")
        if is_module:
            # It is what `python -m` calls.
            run = functools.partial(
                vars(importlib.import_module("runpy"))["_run_module_as_main"], program
            )
        else:
            loader = SourceFileLoader("__main__", path)
            vars(module).update(__file__=path, __cached__=None, __loader__=loader)
            code = compile(read(path), path, "exec", dont_inherit=True)
            run = functools.partial(exec, code, vars(module))
        unmask()
        os.write(launcher, b"runs\n")
        os.close(launcher)
    except BaseException as error:
        try:
            why = str(error) if isinstance(error, Unfit) else repr(error)
            os.write(launcher, f"unfit: {why[:300]}".encode(errors="replace"))
        finally:
            os._exit(1)
    return run


run = main(**ast.literal_eval(r"""ARGUMENTS"""))
try:
    run()
except BaseException as error:
    # A bare `raise` adds no frame, so the traceback begins in the program.
    error.__traceback__ = error.__traceback__ and error.__traceback__.tb_next
    raise
