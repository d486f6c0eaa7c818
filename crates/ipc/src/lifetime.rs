//! Which ranks of a machine may share an agent.
//!
//! An agent is started by a rank, and dies with that rank's container, service or Slurm step. If a rank from outside shared it,
//! the first rank's clean exit would end that one too. So by default only ranks that would all die together share an agent.

use std::fs;

use crate::fingerprint;
use crate::variables::given;

/// The same for all processes that are ended as one: those of one PID namespace, control group and Slurm step.
pub fn of_this_process() -> String {
    let namespaces = ["pid", "cgroup"].map(|it| fs::read_link(format!("/proc/self/ns/{it}")).ok());
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let groups = Vec::from_iter(groups.lines().map(without_slurm_task));
    let step = ["SLURM_JOB_ID", "SLURM_STEP_ID"].map(given);
    fingerprint(&format!("{namespaces:?}{groups:?}{step:?}"))
}

/// Slurm gives each task a control group, but ends only the step's.
fn without_slurm_task(group: &str) -> &str {
    let parts = group.rsplit_once("/task_").filter(|(step, _)| step.contains("/step_"));
    parts.map_or(group, |(step, _)| step)
}

#[cfg(test)]
mod tests {
    use super::without_slurm_task;

    #[test]
    fn the_tasks_of_a_slurm_step_are_one_group() {
        let step = "0::/system.slice/slurmstepd.scope/job_7/step_0/user";
        assert_eq!(without_slurm_task(&format!("{step}/task_3")), step);
        assert_eq!(without_slurm_task("0::/batch/task_3"), "0::/batch/task_3");
    }
}
