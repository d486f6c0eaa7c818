//! Keeps the crate's top-level modules free of import cycles: each may name only those that come before it here.

use std::path::{Path, PathBuf};

const LAYERS: [&str; 16] = [
    "types",
    "tuning",
    "view",
    "iteration",
    "membership",
    "wire",
    "local",
    "client",
    "transport",
    "record",
    "health",
    "collective",
    "feed",
    "ranks",
    "stragglers",
    "node",
];

/// The layer of a name at the crate's root: a module, or something that `lib.rs` re-exports.
fn layer_of(name: &str) -> Option<usize> {
    let module = match name {
        "Node" | "Output" | "*" => "node",
        "commit" | "rehearsal" => "collective",
        name => name,
    };
    LAYERS.iter().position(|&layer| layer == module)
}

/// The first segment of each path that follows `prefix`, also inside braces.
fn names_after<'a>(prefix: &str, code: &'a str) -> Vec<&'a str> {
    let first = |path: &'a str| {
        path.trim_start().split(|c: char| !c.is_alphanumeric() && c != '_' && c != '*').next()
    };
    let paths = code.split(prefix).skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => Vec::from_iter(list.split(';').take(1).flat_map(|list| list.split(','))),
        None => vec![rest],
    });
    paths.filter_map(first).collect()
}

fn sources(path: PathBuf) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| sources(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

#[test]
fn a_module_imports_only_from_the_layers_below_it() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for path in sources(root.clone()) {
        let file = path.strip_prefix(&root).unwrap().with_extension("");
        let module = file.iter().next().unwrap().to_str().unwrap();
        if module == "lib" {
            continue;
        }
        let layer = layer_of(module).unwrap_or_else(|| panic!("add {module} to LAYERS"));
        let text = std::fs::read_to_string(&path).unwrap();
        let code = String::from_iter(text.lines().filter(|it| !it.trim_start().starts_with("//")));
        let depth = file.iter().filter(|&part| part != "mod").count();
        let mut names = names_after("crate::", &code);
        // So many `super`s reach the root too. In an inline test module, `super::*` is only the file itself.
        names.extend(names_after(&"super::".repeat(depth), &code).iter().filter(|&&it| it != "*"));
        for name in names {
            // All other names at the root come from `types`.
            assert!(layer_of(name).unwrap_or(0) <= layer, "{} imports {name}", path.display());
        }
    }
}

#[test]
fn imports_are_found_in_lists_and_in_expressions() {
    let code = "use crate::{Host, wire::{A, B}, Node}; crate::view::View::first()";
    assert_eq!(names_after("crate::", code), ["Host", "wire", "B", "Node", "view"]);
}
