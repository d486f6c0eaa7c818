//! Which folder the text of `DRIFTSUM_CHECKPOINTS` names. In a manifest or in a program, no shell has expanded it.

use std::io;
use std::path::{self, Path, PathBuf};

use super::mark::Mark;

/// Refuses what would otherwise be an oddly named folder in the working directory, which ends with its container.
pub(crate) fn resolve(given: &str) -> io::Result<PathBuf> {
    let path = path::absolute(expand(given.trim(), std::env::home_dir())?)?;
    if Mark::is_in(Path::new(given)) && !Mark::is_in(&path) {
        return Err(io::Error::other(format!(
            "an earlier release has taken that name literally, and has saved in {:?}. Move that \
             folder to {path:?}",
            path::absolute(given)?
        )));
    }
    Ok(path)
}

fn expand(text: &str, home: Option<PathBuf>) -> io::Result<PathBuf> {
    let (first, rest) = text.split_once('/').unwrap_or((text, ""));
    let problem = match home.filter(|it| it.is_absolute()) {
        Some(home) if first == "~" => return Ok(home.join(rest.trim_start_matches('/'))),
        _ if first.starts_with('~') => "that home is not known",
        // `pathlib` makes one slash of a URL's two.
        _ if first.ends_with(':') => "it is a URL, and only `save_checkpoint` takes those",
        _ if first.starts_with(['"', '\'']) => "the quotes are part of its value",
        _ if first.starts_with('$') => "nothing has expanded the variable in it",
        _ => return Ok(text.into()),
    };
    Err(io::Error::other(format!("{problem}. Give the path of a folder that all hosts mount")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_is_expanded_and_what_is_no_path_is_refused() {
        let read = |text| expand(text, Some("/home/u".into())).ok();
        for (text, path) in [("~/a", "/home/u/a"), ("~//a", "/home/u/a"), ("./~", "./~")] {
            assert_eq!(read(text), Some(path.into()));
        }
        assert_eq!(read("12:30/a"), Some("12:30/a".into()));
        for text in ["s3://b/a", "s3:/b/a", "file:///a", "~v/a", "\"/a\"", "$HOME/a", "$(X)/a"] {
            assert_eq!(read(text), None, "{text}");
        }
        assert!(expand("~/a", None).is_err());
    }
}
