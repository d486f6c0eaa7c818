//! One standby's process.
//!
//! People and their scripts find a rank by its command line or its variables in /proc. A standby must not be taken for its rank,
//! so it starts with neither, but with filler of the same length. `wait.py` writes the real ones there as it takes over. The
//! program is not named on the command line, so nothing can make Python run it early.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, PipeReader, Read, Seek, Write};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, Signal};

use crate::run::lifeline::Lifeline;

/// The variable that keeps the room for a rank's.
const FILLER: &str = "DRIFTSUM_STANDBY";

/// Options of Python's that a standby can be started with too.
const OPTIONS: [&str; 5] = ["-B", "-O", "-OO", "-s", "-u"];

/// A command that runs a script or a module in Python.
pub struct Program {
    command: Vec<OsString>,
    /// Where Python's options end.
    options_end: usize,
    /// Where the script or the module is named.
    at: usize,
}

impl Program {
    pub fn parse(command: &[OsString]) -> Option<Program> {
        let version = Path::new(command.first()?).file_name()?.to_str()?.strip_prefix("python")?;
        let is_option = |it: &&OsString| OPTIONS.iter().any(|option| it == option);
        let options_end = 1 + command[1..].iter().take_while(is_option).count();
        let at = match Vec::from_iter(command[options_end..].iter().map(|it| it.as_bytes()))[..] {
            [b"-m", [_, ..], ..] => options_end + 1,
            [script @ [first, _, _, _, ..], ..] if *first != b'-' && script.ends_with(b".py") => {
                options_end
            }
            _ => return None,
        };
        let is_python = version.chars().all(|it| it.is_ascii_digit() || it == '.');
        is_python.then(|| Program { command: command.into(), options_end, at })
    }

    /// Whether the command has started Python itself. A wrapper of that name may depend on the variables that a standby lacks.
    pub fn is_run_directly_by(&self, rank: Pid) -> bool {
        let name = Path::new(&self.command[0]);
        let path = std::env::var_os("PATH").unwrap_or_default();
        let found = match name.components().count() {
            1 => std::env::split_paths(&path).map(|it| it.join(name)).find(|it| it.is_file()),
            _ => Some(name.into()),
        };
        let running = fs::read_link(format!("/proc/{}/exe", rank.as_raw_pid()));
        found.and_then(|it| it.canonicalize().ok()).is_some_and(|it| running.ok() == Some(it))
    }

    /// A command line as long as the real one, which has Python read its program from standard input.
    pub fn stand_in(&self) -> Vec<OsString> {
        let real: usize = self.command[self.options_end..].iter().map(|it| it.len() + 1).sum();
        let left = real - "-S\0-\0".len();
        let filler = left.checked_sub(1).map(|width| format!("{:_<width$.width$}", "standby"));
        let own = ["-S".to_owned(), "-".to_owned()].into_iter().chain(filler).map(OsString::from);
        self.command[..self.options_end].iter().cloned().chain(own).collect()
    }
}

/// The socket on which a standby says how far it has come, and is told to take over.
pub struct Line {
    socket: UnixStream,
    heard: Vec<u8>,
}

impl Line {
    fn hear(&mut self) -> String {
        // It fails once there is no more to read for now.
        let _ = self.socket.read_to_end(&mut self.heard);
        String::from_utf8_lossy(&self.heard).into()
    }

    /// Whether the standby has done its imports.
    pub fn is_ready(&mut self) -> bool {
        self.hear().starts_with("ready\n")
    }

    /// Whether the program has begun. Until then, the process's exit is no failure of the rank.
    pub fn has_taken_over(&mut self) -> bool {
        self.hear().starts_with("ready\nruns\n")
    }

    /// Why the standby has ended itself, if it has.
    pub fn excuse(&mut self) -> Option<String> {
        Some(self.hear().split_once("unfit: ")?.1.to_owned())
    }
}

/// A process that waits to become a rank.
pub struct Standby {
    pub child: Child,
    pub lifeline: Lifeline,
    pub line: Line,
    /// Standard output and standard error. They stay unread until it takes over, since imports may print.
    pub outputs: [PipeReader; 2],
}

impl Standby {
    /// `command` is a rank's in all but its arguments, which are [`Program::stand_in`]. If the live rank's process is given,
    /// the standby also imports what that has imported later on.
    pub fn spawn(program: &Program, mut command: Command, rank: Option<Pid>) -> io::Result<Self> {
        let lifeline = Lifeline::attach(&mut command)?;
        // Python reads its own variables before it runs anything.
        let is_late = |name: &OsStr| !name.as_bytes().starts_with(b"PYTHON");
        let given = command.get_envs().filter_map(|(name, value)| Some((name, value?)));
        let late = given.filter(|it| is_late(it.0)).map(|it| (it.0.to_owned(), it.1.to_owned()));
        let late = Vec::from_iter(late);
        let room: usize = late.iter().map(|(name, value)| name.len() + value.len() + 2).sum();
        late.iter().for_each(|(name, _)| _ = command.env_remove(name));
        command.env(FILLER, "_".repeat(room - FILLER.len() - 2));

        let (socket, theirs) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let number = theirs.as_raw_fd();
        // SAFETY: the descriptor is open until the spawn has returned. The closure makes one system call, and neither allocates
        // nor takes a lock.
        unsafe {
            command.pre_exec(move || {
                Ok(fcntl_setfd(BorrowedFd::borrow_raw(number), FdFlags::empty())?)
            })
        };
        let pairs = late.iter().map(|(name, value)| format!("{}: {}", bytes(name), bytes(value)));
        let arguments = format!(
            "{{'arguments': [{}], 'program_at': {}, 'variables': {{{}}}, 'filler': b'{FILLER}', \
             'launcher': {number}, 'rank': {}}}",
            Vec::from_iter(program.command.iter().map(|it| bytes(it))).join(", "),
            program.at,
            Vec::from_iter(pairs).join(", "),
            rank.map_or("None".to_owned(), |it| it.as_raw_pid().to_string()),
        );
        let mut source = File::from(memfd_create("standby", MemfdFlags::CLOEXEC)?);
        source.write_all(include_str!("wait.py").replace("ARGUMENTS", &arguments).as_bytes())?;
        source.rewind()?;
        let ((output, stdout), (errors, stderr)) = (io::pipe()?, io::pipe()?);
        let child = command.stdin(source).stdout(stdout).stderr(stderr).spawn()?;
        let line = Line { socket, heard: Vec::new() };
        Ok(Standby { child, lifeline, line, outputs: [output, errors] })
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Tells it to run the program. If it has just died, its exit will show that.
    pub fn release(&mut self) {
        let _ = self.line.socket.write_all(b"\n");
        // Whoever has paused a host's processes may have resumed only those that they know.
        self.lifeline.signal(&self.child, Signal::CONT);
    }

    pub fn kill(self) {
        self.lifeline.signal(&self.child, Signal::KILL);
    }
}

/// A literal of Python's. Every byte is escaped, so no text can end it.
fn bytes(text: &OsStr) -> String {
    format!("b'{}'", String::from_iter(text.as_bytes().iter().map(|it| format!("\\x{it:02x}"))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(line: &str) -> Option<Program> {
        Program::parse(&Vec::from_iter(line.split(' ').map(OsString::from)))
    }

    #[test]
    fn a_stand_in_is_as_long_as_its_command_and_does_not_name_the_program() {
        let commands = ["python t.py", "python ab.py", "/bin/python3.11 -u train.py --x é"];
        for line in commands.into_iter().chain(["python -m t", "python3 -O -m a.train b"]) {
            let stand_in = parse(line).unwrap().stand_in().join(" ".as_ref());
            let stand_in = stand_in.to_str().unwrap();
            assert_eq!(stand_in.len(), line.len(), "{stand_in}");
            assert!(!stand_in.contains(".py") && !stand_in.contains("train"), "{stand_in}");
        }
    }

    #[test]
    fn any_other_command_has_no_standby() {
        let others = "bash a.py,python,python -m,python -m ,python .py,python -c x.py,\
                      python -I a.py,python -W x.py a.py,python folder,python-wrapper a.py";
        others.split(',').for_each(|line| assert!(parse(line).is_none(), "{line}"));
    }
}
