//! `--nccl-detour`: the variables with which NCCL loads our plugin.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Context;
use driftsum_ipc::variables::given;
use driftsum_nccl::{INNER_VARIABLE, NAME};

const LIBRARY: &str = "libnccl-net-driftsum.so";

/// Prints the package's folder without importing it. The first entry of the path is the working directory.
const FIND_PACKAGE: &str = "import sys; del sys.path[0]; from importlib.util import find_spec; \
                            print(find_spec('driftsum').submodule_search_locations[0], end='')";

pub fn variables() -> anyhow::Result<Vec<(&'static str, String)>> {
    let library = find_library().with_context(|| {
        format!("--nccl-detour needs {LIBRARY}, and python3 finds no package `driftsum` with it")
    })?;
    let inner = own_plugin().filter(|_| given(INNER_VARIABLE).is_none());
    // Without the second, NCCL would quietly go on with its own transports if the plugin failed to start.
    let ours = [("NCCL_NET_PLUGIN", library), ("NCCL_NET", NAME.to_string_lossy().into())];
    Ok(ours.into_iter().chain(inner.map(|path| (INNER_VARIABLE, path))).collect())
}

/// The plugin that NCCL would have been told to load. It also takes `x` for `libnccl-net-x.so`.
fn own_plugin() -> Option<String> {
    let name = given("NCCL_NET_PLUGIN").filter(|it| !it.eq_ignore_ascii_case("none"))?;
    let path = if name.contains(['/', '.']) { name } else { format!("libnccl-net-{name}.so") };
    (!path.ends_with(LIBRARY)).then_some(path)
}

fn find_library() -> Option<String> {
    let mut python = Command::new(driftsum_ipc::find_program("python3", 1));
    let output = python.args(["-c", FIND_PACKAGE]).stdin(Stdio::null()).output().ok()?;
    let library = format!("{}/{LIBRARY}", String::from_utf8(output.stdout).ok()?);
    (output.status.success() && Path::new(&library).is_file()).then_some(library)
}
