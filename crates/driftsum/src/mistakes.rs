//! Settings that would otherwise be accepted in silence, and then have no effect on the day that they are needed.

use std::env::VarError;
use std::io::Write;
use std::sync::Once;

use driftsum_ipc::launcher::{KEY_VARIABLE, RESTARTS_VARIABLE, STACK_SIGNAL_VARIABLE};
use driftsum_ipc::variables;
use driftsum_protocol::Settings;

use crate::options::{NAMES, variable_for};
use crate::{Error, Result};

const PREFIX: &str = "DRIFTSUM_";

/// The variables that are no settings: the agent, the launcher or the Python package reads them, or a test sets them.
const OTHER_VARIABLES: &[&str] = &[
    "DRIFTSUM_AGENT_BINDING",
    "DRIFTSUM_LOG",
    "DRIFTSUM_LOG_FILE",
    "DRIFTSUM_NCCL_INNER",
    "DRIFTSUM_REPLICA_STORE",
    "DRIFTSUM_TIMELINES",
    driftsum_ipc::LIFELINE_VARIABLE,
    KEY_VARIABLE,
    RESTARTS_VARIABLE,
    STACK_SIGNAL_VARIABLE,
    driftsum_ipc::RUN_VARIABLE,
];

/// Without these settings a job runs unsaved or unprotected. So if one is missing, any name with its stem was meant for it.
/// `TOKEN` alone is no stem, since language models have tokens too.
const VITAL: [(&str, &str); 7] = [
    ("CHECKPOINT", "checkpoints"),
    ("CKPT", "checkpoints"),
    ("ENCRYPT", "encrypt"),
    ("TOKENFILE", "token"),
    ("TOKENKEY", "token"),
    ("TOKENPATH", "token"),
    ("TOKENSECRET", "token"),
];

/// Refuses a `DRIFTSUM_*` variable that is nearly one of ours. Any other that is unknown may be the user's own, so it
/// only gets a warning.
pub(crate) fn check_environment(is_argument: impl Fn(&str) -> bool) -> Result<()> {
    static WARNED: Once = Once::new();
    let settings = NAMES.iter().map(|name| variable_for(name));
    for name in settings.chain([KEY_VARIABLE.to_owned()]) {
        // To take it for unset would leave a job without its token, or without encryption.
        if let Err(VarError::NotUnicode(_)) = std::env::var(&name) {
            return Err(Error::config(format!("{name} is not UTF-8. Set it to plain text")));
        }
    }
    let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    let is_given =
        |name: &str| is_argument(name) || variables::given(&variable_for(name)).is_some();
    let unknown =
        unknown_variables(names.filter(|name| variables::given(name).is_some()), is_given)?;
    if !unknown.is_empty() {
        let names = unknown.join(", ");
        WARNED.call_once(|| {
            warn(&format!("there is no setting {names}; see docs/reference/settings.md"))
        });
    }
    Ok(())
}

/// An empty token counts as none, but `$(cat missing-file)` gives one too.
pub(crate) fn warn_of_empty_token() {
    warn("DRIFTSUM_TOKEN is empty, so the job has no secret. Any user of this machine can join it");
}

pub(crate) fn warn_of_no_folder() {
    warn("DRIFTSUM_CHECKPOINT_EVERY is set, but without DRIFTSUM_CHECKPOINTS nothing is saved");
}

/// Warns of a tolerance that no fault could ever use. The job can run, so it is not refused: the same script may be
/// tried on a few ranks first.
pub(crate) fn warn_of_useless(settings: &Settings) {
    useless(settings).inspect(|text| warn(text));
}

fn unknown_variables(
    set: impl Iterator<Item = String>,
    is_given: impl Fn(&str) -> bool,
) -> Result<Vec<String>> {
    let settings = NAMES.iter().map(|name| variable_for(name));
    let known = Vec::from_iter(settings.chain(OTHER_VARIABLES.iter().map(|&name| name.into())));
    let unknown = Vec::from_iter(set.filter(|it| it.starts_with(PREFIX) && !known.contains(it)));
    for name in &unknown {
        let slips = |other: &&String| strsim::damerau_levenshtein(&name.to_uppercase(), other);
        // One slip is allowed for every four letters.
        let is_close = |other: &&String| slips(other) <= ((other.len() - PREFIX.len()) / 4).max(1);
        let letters = name[PREFIX.len()..].to_uppercase().replace('_', "");
        let stem = VITAL.iter().find(|it| letters.starts_with(it.0));
        let vital = stem.filter(|it| !is_given(it.1)).map(|it| variable_for(it.1));
        if let Some(meant) = known.iter().filter(is_close).min_by_key(slips).or(vital.as_ref()) {
            return Err(Error::config(format!(
                "there is no setting {name}. Did you mean {meant}? If not, unset it"
            )));
        }
    }
    Ok(unknown)
}

fn useless(settings: &Settings) -> Option<String> {
    let &Settings { world_size, max_missing, replica_size, max_slowdown, .. } = settings;
    match replica_size {
        _ if world_size == 1 => None,
        _ if max_missing == 0 => max_slowdown.map(|_| {
            "max_slowdown can never be used, since max_missing is 0. Set DRIFTSUM_MAX_MISSING to at \
             least a host's ranks"
                .to_owned()
        }),
        Some(size) if size == world_size => Some(format!(
            "max_missing={max_missing} can never be used, since replica_size={size} makes the whole \
             job one replica. Going on without a rank takes at least two"
        )),
        Some(size) if max_missing < size => Some(format!(
            "max_missing={max_missing} can never be used, since a rank that fails takes its whole \
             replica out, and replica_size is {size}. Set DRIFTSUM_MAX_MISSING to at least {size}"
        )),
        _ => None,
    }
}

fn warn(text: &str) {
    // One write, since ranks may share a file. There is nowhere to report its failure.
    let _ = std::io::stderr().write_all(format!("driftsum: warning: {text}\n").as_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(name: &str) -> Result<Vec<String>> {
        unknown_variables([format!("{PREFIX}{name}"), "HOME".to_owned()].into_iter(), |_| false)
    }

    #[test]
    fn another_name_for_a_vital_setting_is_refused_unless_that_is_given_too() {
        for name in ["ENCRYPTION", "ENCRYPTED", "CHECKPOINTS_DIR", "CHECKPOINT_PATH", "TOKEN_FILE"]
        {
            assert!(check(name).is_err(), "{name}");
            assert!(unknown_variables([format!("{PREFIX}{name}")].into_iter(), |_| true).is_ok());
        }
    }

    #[test]
    fn a_language_models_tokens_are_no_secret() {
        for name in ["TOKENIZER", "TOKENIZER_PATH", "TOKENS_PER_STEP", "TOKEN_BUDGET"] {
            assert!(check(name).is_ok(), "{name}");
        }
    }

    #[test]
    fn a_slip_is_refused_and_any_other_name_is_only_listed() {
        for (slip, meant) in [("MAXMISING", "MAX_MISSING"), ("NIC", "NICS"), ("seeds", "SEEDS")] {
            let text = check(slip).unwrap_err().to_string();
            assert!(text.contains(&format!("Did you mean {PREFIX}{meant}?")), "{text}");
        }
        assert_eq!(check("ROOT").unwrap(), ["DRIFTSUM_ROOT"]);
    }

    #[test]
    fn every_documented_variable_is_known() {
        let words = include_str!("../../../docs/reference/settings.md").split('`');
        let names = words.filter_map(|word| word.strip_prefix(PREFIX));
        for name in names.filter(|name| name.chars().all(|c| c == '_' || c.is_ascii_uppercase())) {
            assert_eq!(check(name).unwrap(), [""; 0]);
        }
    }
}
