//! `driftsum_close` may leave a timer and an exit handler behind, so `dlclose` must not unmap their code.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
}
