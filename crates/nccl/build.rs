//! NCCL unloads a plugin with its last communicator, but this one's threads go on.

fn main() {
    println!("cargo:rustc-cdylib-link-arg=-Wl,-z,nodelete");
}
