//! The header in the repository is the one that the code gives.

use std::path::Path;

#[test]
fn the_header_is_up_to_date() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_root_or_default(root);
    let builder = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs"));
    let bindings = builder.generate().unwrap();
    let path = root.join("include/driftsum.h");
    if std::env::var_os("DRIFTSUM_WRITE_HEADER").is_some() {
        bindings.write_to_file(&path);
    }
    let mut generated = Vec::new();
    bindings.write(&mut generated);
    assert!(std::fs::read(path).unwrap() == generated, "the header is stale: run ./x header");
}
