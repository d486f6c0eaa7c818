//! The name that a launcher's variables give to a job.
//!
//! A name may use only variables that are equal on every rank of a job. Within that limit it uses as many as it can:
//! ranks that wrongly differ get an error, but two jobs that wrongly agree are summed together.

use driftsum_ipc::fingerprint;

/// Whether the launcher starts all of a job's ranks together, and never replaces one by itself.
pub(crate) fn never_replaces_ranks(variable: &dyn Fn(&str) -> Option<String>) -> bool {
    variable("TORCHELASTIC_RUN_ID").is_some()
}

/// Empty if no launcher is recognised.
pub(crate) fn from_launcher(variable: &dyn Fn(&str) -> Option<String>) -> String {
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
        add("step", variable("SLURM_STEP_ID"));
        add("restart", variable("SLURM_RESTART_COUNT"));
    }
    parts.join(",")
}

/// MPICH's launcher has no variable for the job. But if all ranks are on one host, one process has made their sockets.
fn only_mpich_proxy(variable: &dyn Fn(&str) -> Option<String>) -> Option<String> {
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
