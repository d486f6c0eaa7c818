//! Gradient descent that survives the loss of a rank, and takes a restarted one back in.
//!
//! ```sh
//! cargo build --package driftsum-cli
//! cargo build --package driftsum --example descent
//! target/debug/driftsum run -n 4 --restart -- target/debug/examples/descent
//! ```

use std::sync::{Arc, Mutex};

use driftsum::{BoxError, ErrorKind, Op, Options};

const STEPS: u64 = 200;

fn main() -> Result<(), BoxError> {
    let comm = Options::new().max_missing(1).init()?;
    // Each rank pulls the weight towards its own number, so it should end at their mean.
    let (weight, target) = (Arc::new(Mutex::new(0.0f64)), f64::from(comm.rank()));

    let load = |parts: &[&[u8]]| -> Result<(), BoxError> {
        *weight.lock().unwrap() = f64::from_le_bytes(parts[0].try_into()?);
        Ok(())
    };
    comm.rejoin_with(load)?;
    let shared = weight.clone();
    comm.share_state(move || Ok(vec![Box::new(shared.lock().unwrap().to_le_bytes())]))?;

    while comm.step() < STEPS {
        // A rank that is catching up only needs what the others got.
        let mut gradient = [if comm.lag() > 0 { 0.0 } else { *weight.lock().unwrap() - target }];
        match comm.all_reduce(&mut gradient, Op::Avg) {
            Ok(_) => *weight.lock().unwrap() -= 0.1 * gradient[0],
            Err(error) if error.kind() == ErrorKind::FellBehind => comm.rejoin_with(load)?,
            Err(error) => return Err(error.into()),
        }
    }
    println!("the weight is {:.3}", weight.lock().unwrap());
    Ok(comm.close()?)
}
