//! The name that a launcher's variables give to a job.
//!
//! A name may use only variables that are equal on every rank of a job. Within that limit it uses as many as it can:
//! ranks that wrongly differ get an error, but two jobs that wrongly agree are summed together.

use driftsum_ipc::fingerprint;

use crate::launchers::Variable;

/// Whether the launcher starts all of a job's ranks together, and never replaces one by itself.
pub(crate) fn never_replaces_ranks(variable: Variable) -> bool {
    variable("TORCHELASTIC_RUN_ID").is_some()
}

/// Empty if no launcher is recognised.
pub(crate) fn from_launcher(variable: Variable, world_size: u32) -> String {
    let mut parts = Vec::new();
    let mut add = |label: &str, value: Option<String>| {
        parts.extend(value.map(|value| format!("{label}={value}")));
    };
    add("master", variable("MASTER_ADDR"));
    add("port", variable("MASTER_PORT"));
    // Only the innermost launcher counts. Each node's torchrun may have a Slurm step of its own, and mpirun starts
    // remote ranks in a step, but local ranks outside it.
    if let Some(run) = variable("TORCHELASTIC_RUN_ID") {
        add("torchrun", Some(run));
        // Each node counts only the restarts that its own workers caused, so several nodes may disagree.
        if variable("GROUP_WORLD_SIZE").as_deref() == Some("1") {
            add("restart", variable("TORCHELASTIC_RESTART_COUNT"));
        }
    } else if variable("OMPI_COMM_WORLD_RANK").is_some() {
        add("mpirun", variable("PMIX_NAMESPACE"));
        // Version 4's namespace is a 16-bit hash. This random key is longer, but must not be shown.
        add("key", variable("OMPI_MCA_orte_precondition_transports").map(|key| fingerprint(&key)));
    } else if let Some(proxy) = only_mpich_proxy(variable) {
        add("mpich", Some(proxy));
    } else {
        add("slurm", variable("SLURM_JOB_ID"));
        add(
            "step",
            variable("SLURM_STEP_ID").filter(|_| !has_a_step_for_each_node(variable, world_size)),
        );
        add("restart", variable("SLURM_RESTART_COUNT"));
    }
    parts.join(",")
}

/// Whether this process's Slurm step has a task for each rank, and so lists all of the job's hosts.
pub(crate) fn is_whole_step(variable: Variable, world_size: u32) -> bool {
    world_size == 1 || variable("SLURM_STEP_NUM_TASKS") == Some(world_size.to_string())
}

/// Ray's recipe for Slurm, and many others, run one `srun` for each node. The master's address and port then tell jobs apart, as
/// they do without Slurm. In any other case only the step's id may part two jobs, so it stays in the name.
fn has_a_step_for_each_node(variable: Variable, world_size: u32) -> bool {
    let is_remote = |master: String| master != "localhost" && !master.starts_with("127.");
    let job_nodes = variable("SLURM_JOB_NUM_NODES");
    !is_whole_step(variable, world_size)
        && variable("SLURM_STEP_NUM_NODES").as_deref() == Some("1")
        && job_nodes.is_some_and(|count| count != "1")
        && variable("MASTER_ADDR").is_some_and(is_remote)
        && variable("MASTER_PORT").is_some()
}

/// MPICH's launcher has no variable for the job. But if all ranks are on one host, one process has made their sockets.
fn only_mpich_proxy(variable: Variable) -> Option<String> {
    if variable("MPI_LOCALNRANKS")? != variable("PMI_SIZE")? {
        return None;
    }
    let socket = variable("PMI_FD")?.parse().ok()?;
    let mut maker = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let mut size = size_of_val(&maker) as libc::socklen_t;
    // SAFETY: the call writes at most `size` bytes to `maker`, and fails if the number is not that of a socket.
    let status = unsafe {
        libc::getsockopt(
            socket,
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            (&raw mut maker).cast(),
            &mut size,
        )
    };
    (status == 0 && maker.pid > 0).then(|| maker.pid.to_string())
}
