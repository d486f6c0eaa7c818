//! What launchers' variables say of a process's rank and of its job's size.
//!
//! Variables are inherited, so a process may have those of several launchers, one inside another. If the wrong launcher's
//! are believed, ranks collide or never meet, and get an error. But a wrong world of one would sum alone, in silence. So
//! [`check_alone`] believes that only if no other launcher contradicts it.

use std::collections::BTreeMap;
use std::fs;
use std::iter::successors;

use crate::{Error, Result};

/// Gives a variable's value, unless that is unset or empty.
pub(crate) type Variable<'a> = &'a dyn Fn(&str) -> Option<String>;

/// The variables that a process was started with.
pub(crate) type Environment = BTreeMap<String, String>;

/// The names of a rank's variable and of a size's.
pub(crate) type Pair = (&'static str, &'static str);

/// The launchers that a rank and a size are taken from. Slurm is last, since the others also run inside its allocations.
const BELIEVED: [Pair; 5] = [
    ("RANK", "WORLD_SIZE"),
    ("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"),
    ("PMI_RANK", "PMI_SIZE"),
    SLURM_STEP,
    SLURM_JOB,
];
const SLURM_STEP: Pair = ("SLURM_PROCID", "SLURM_STEP_NUM_TASKS");
const SLURM_JOB: Pair = ("SLURM_PROCID", "SLURM_NTASKS");

/// Every variable for a rank but Slurm's, with those in which its launchers may put the size.
const RANKS: [(&str, &[&str]); 12] = [
    ("DRIFTSUM_RANK", &["DRIFTSUM_WORLD_SIZE"]),
    ("RANK", &["WORLD_SIZE"]),
    ("OMPI_COMM_WORLD_RANK", &["OMPI_COMM_WORLD_SIZE"]),
    ("PMI_RANK", &["PMI_SIZE"]),
    ("PMI_ID", &["PMI_SIZE"]),
    ("PMIX_RANK", &["OMPI_COMM_WORLD_SIZE", "FLUX_JOB_SIZE", "JSM_NAMESPACE_SIZE"]),
    ("PALS_RANKID", &["PMI_SIZE"]),
    ("ALPS_APP_PE", &["PMI_SIZE"]),
    ("FLUX_TASK_RANK", &["FLUX_JOB_SIZE"]),
    ("JSM_NAMESPACE_RANK", &["JSM_NAMESPACE_SIZE"]),
    ("MV2_COMM_WORLD_RANK", &["MV2_COMM_WORLD_SIZE"]),
    ("HOROVOD_RANK", &["HOROVOD_SIZE"]),
];

/// The first launcher whose two variables are set.
pub(crate) fn find(variable: Variable) -> Option<Pair> {
    BELIEVED.into_iter().find(|(rank, size)| variable(rank).and(variable(size)).is_some())
}

/// A batch script is one process, but has the variables of the first of all its job's tasks.
pub(crate) fn is_batch_script(launcher: Pair, variable: Variable) -> bool {
    launcher == SLURM_JOB
        && variable("SLURM_TASK_PID").is_some()
        && variable("SLURM_STEP_ID").is_none()
}

/// Refuses a world of one if some launcher says that there are more processes, unless that launcher is known to be further
/// out than the one that set `source`. That is the variable with the size, if any. `ancestors` begins with the parent.
pub(crate) fn check_alone(
    source: Option<&str>,
    variable: Variable,
    ancestors: &dyn Fn() -> Vec<Environment>,
) -> Result<()> {
    let is_inherited = |from: &Environment, name: &str| from.get(name).cloned() == variable(name);
    // The launcher that says "one" is the nearest ancestor that lacks that value. What it had already comes from further out.
    let launcher = source.and_then(|it| ancestors().into_iter().find(|a| !is_inherited(a, it)));
    let is_outer = |name: &&str| launcher.as_ref().is_some_and(|it| is_inherited(it, name));
    let Some(name) = signs_of_others(variable).find(|name| !is_outer(name)) else { return Ok(()) };
    let alone = match source {
        Some(source) => format!("{source} is 1"),
        None => "nothing that Driftsum reads gives a rank and a world size".to_owned(),
    };
    Err(Error::config(format!(
        "{name} is {}, so this process may be one of several. But {alone}, so each would sum \
         alone. Set DRIFTSUM_RANK, DRIFTSUM_WORLD_SIZE and DRIFTSUM_JOB from the launcher's \
         variables. If it is meant to be alone, give init() a world size of 1, or start it with \
         `driftsum run -n 1`",
        variable(name).unwrap_or_default()
    )))
}

/// The variables that give a size above 1, a rank above 0, or a rank with no size.
fn signs_of_others(variable: Variable<'_>) -> impl Iterator<Item = &'static str> {
    let exceeds =
        move |name: &str, least: &str| variable(name).is_some_and(|it| it.trim() != least);
    let has_no_size = move |rank: &str, sizes: &[&str]| match rank {
        // With no size, our own rank 0 says no more than the default does.
        "DRIFTSUM_RANK" => false,
        // Open MPI sets it in a process that has initialised MPI with no launcher, and so does `srun --mpi=pmix`.
        "PMIX_RANK" if variable("OMPI_MCA_ess").is_some() => false,
        "PMIX_RANK" if variable("PMIX_NAMESPACE").is_some_and(|it| it.starts_with("slurm")) => {
            false
        }
        _ => variable(rank).is_some() && sizes.iter().all(|size| variable(size).is_none()),
    };
    let sizes = RANKS.into_iter().flat_map(|(_, sizes)| sizes.iter().copied());
    let slurm = [SLURM_STEP, SLURM_JOB].into_iter().find(|it| variable(it.1).is_some());
    let slurm = slurm.filter(|&it| variable(it.0).is_some() && !is_batch_script(it, variable));
    let ranks = RANKS.into_iter().filter(move |it| exceeds(it.0, "0") || has_no_size(it.0, it.1));
    let sizes = sizes.chain(slurm.map(|(_, size)| size)).filter(move |size| exceeds(size, "1"));
    sizes.chain(ranks.map(|(rank, _)| rank))
}

/// The environments of this process's ancestors, nearest first, as far as they can be read.
pub(crate) fn ancestors() -> Vec<Environment> {
    let parent_of = |process: &String| {
        let status = fs::read(format!("/proc/{process}/status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        Some(status.lines().find_map(|it| it.strip_prefix("PPid:"))?.trim().to_owned())
    };
    let environment = |process: String| {
        let bytes = fs::read(format!("/proc/{process}/environ")).ok()?;
        let text = String::from_utf8_lossy(&bytes);
        let pairs = text.split('\0').filter_map(|it| it.split_once('='));
        Some(pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).collect())
    };
    successors(Some("self".to_owned()), parent_of).skip(1).map_while(environment).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each level adds its variables to those before it. The last is the process itself.
    fn may_be_alone(source: Option<&str>, levels: &[&str]) -> bool {
        let mut line = vec![Environment::new()];
        for level in levels {
            let pairs = level.split_whitespace().filter_map(|pair| pair.split_once('='));
            let mut child = line[0].clone();
            child.extend(pairs.map(|(name, value)| (name.to_owned(), value.to_owned())));
            line.insert(0, child);
        }
        check_alone(source, &|name| line[0].get(name).cloned(), &|| line[1..].to_vec()).is_ok()
    }

    const ONE: &str = "RANK=0 WORLD_SIZE=1";
    const SEVERAL: [&str; 5] = [
        "OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_SIZE=3 PMIX_RANK=0",
        "SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=3",
        "FLUX_TASK_RANK=0 FLUX_JOB_SIZE=3",
        "PMIX_RANK=0",
        "PALS_RANKID=2",
    ];

    #[test]
    fn a_world_of_one_holds_only_inside_a_launcher_of_several() {
        for several in SEVERAL {
            let judge = |levels: &[&str]| may_be_alone(Some("WORLD_SIZE"), levels);
            assert!(judge(&[several, ONE]) && judge(&[several, ONE, "A=script"]), "{several}");
            assert!(!judge(&[ONE, several]) && !judge(&[ONE, several, "A=script"]), "{several}");
            assert!(!judge(&[&format!("{ONE} {several}")]), "{several}");
            assert!(!may_be_alone(None, &[several]), "{several}");
        }
    }

    #[test]
    fn launchers_of_one_process_agree() {
        for one in [
            "OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_SIZE=1 PMIX_RANK=0",
            "OMPI_MCA_ess=singleton PMIX_RANK=0",
            "SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=1 SLURM_NTASKS=8 PMIX_RANK=0 PMIX_NAMESPACE=slurm.pmix",
            "SLURM_PROCID=0 SLURM_NTASKS=8 SLURM_TASK_PID=5",
            "SLURM_NTASKS=8",
        ] {
            assert!(may_be_alone(Some("WORLD_SIZE"), &[ONE, one]), "{one}");
        }
    }
}
