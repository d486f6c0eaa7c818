"""Generated scripts match Gloo and outlast a kill, and the checker notices a planted difference."""

import importlib.util

import pytest

for module in ("torch", "accelerate", "lightning", "transformers"):
    if not importlib.util.find_spec(module):
        pytest.skip(f"needs {module}", allow_module_level=True)

from testing.scripts.checking import Checker  # noqa: E402
from testing.scripts.faults import Fault, draw_fault  # noqa: E402
from testing.scripts.fragments import FRONTS, Fragment, parts_of  # noqa: E402
from testing.scripts.running import Runner, rank_command  # noqa: E402
from testing.scripts.script import Script  # noqa: E402

# In a body, where the other ranks' timing can't change what the fault cuts short.
KILL = Fault("kill", 1, "after/loss/0", 2)


@pytest.fixture(scope="module")
def runner():
    with rank_command(FRONTS) as command:
        yield Runner(command)


@pytest.mark.parametrize("front", FRONTS)
def test_every_fragment_fits_its_template(front):
    for name in parts_of(front)[1]:
        compile(Script(front, 2, (name,)).text(), name, "exec")


@pytest.mark.parametrize(
    ("front", "seed", "fault"),
    [
        ("replica", 0, KILL),
        ("accelerate", 0, KILL),
        ("lightning", 0, KILL),
        ("trainer", 0, KILL._replace(site="after/gradients/0")),
    ],
    ids=FRONTS,
)
def test_a_drawn_script_matches_gloo_and_outlasts_a_kill(runner, front, seed, fault):
    checker, script = Checker(runner), Script.draw(seed, front, without=["open", "refusable"])
    failure = checker.healthy(script) or checker.disturbed(script, fault)
    assert not failure, str(failure)


@pytest.mark.parametrize(
    ("script", "fault"),
    [
        (
            Script("trainer", 3, ("curriculum", "epoch-ended-by-hook")),
            Fault("raise", 0, "epoch-ended-by-hook/step/0", 5),
        ),
        (
            Script("accelerate", 2, ("curriculum", "input-noise", "resume", "skipped-batch")),
            Fault("preempt", 1, "curriculum/epoch/0", 3),
        ),
    ],
    ids=["AG3", "AG4"],
)
def test_a_script_whose_data_depend_on_the_epoch_outlasts_a_fault(runner, script, fault):
    for _ in range(3):  # A fault can miss its moment.
        failure = Checker(runner).disturbed(script, fault)
        assert not failure, str(failure)


def test_a_drawn_fault_spares_what_is_left_out():
    script = Script("replica", 2, ())
    visits = {(rank, it.site): 3 for rank in range(2) for it in script.lines()}
    faults = [draw_fault(0, it, script, visits, ["kill", "commit"]) for it in range(100)]
    assert len({it.kind for it in faults}) == 6
    assert not [it for it in faults if it.kind == "kill" or "/commit/" in it.site]


def test_a_planted_difference_is_noticed_and_shrunk(runner, monkeypatch):
    """The script breaks the contract: an abort doesn't undo its count, nor does a heal carry it."""
    lines = {"setup": ["calls = []"], "loss": ["calls.append(i)", "loss = loss / len(calls)"]}
    monkeypatch.setitem(parts_of("replica")[1], "planted", Fragment("planted", frozenset(), lines))
    checker = Checker(runner)
    failure = checker.disturbed(Script("replica", 2, ("final-save", "planted")), KILL)
    assert failure.kind == "state"
    for start in ("rank 0 ends with", "out/final.pt has", "rank 1 saw 'step 3 "):
        assert any(it.startswith(start) for it in failure.texts), failure.texts
    assert checker.shrink(failure).script.names == ("planted",)
