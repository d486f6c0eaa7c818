//! `driftsum bench`: times all-reduces on whatever cluster it is launched on, and checks each one.

mod bare;
mod pattern;
mod steps;
mod sweep;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use driftsum::{Communicator, Op, Options, bf16, f16};

use pattern::Number;
pub use sweep::measure;

use crate::{own_job, status, warn};

/// By this time after the start, the agents have found out which NICs reach nobody.
const NICS_KNOWN_AFTER: Duration = Duration::from_secs(3);

/// The options of `driftsum bench`. Launch it as every rank, as in
/// `driftsum run -n 4 -- driftsum bench`.
#[derive(clap::Args)]
pub struct Args {
    /// The type of the elements.
    #[arg(short, long, value_enum, default_value = "float32")]
    dtype: Dtype,

    /// Sum from shared memory, which saves the copy of each input.
    #[arg(long)]
    shared: bool,

    #[command(flatten, next_help_heading = "A sweep over sizes (the default)")]
    sweep: sweep::Args,

    #[command(flatten, next_help_heading = "Training steps")]
    steps: steps::Args,

    #[command(flatten, next_help_heading = "The same steps' bytes over bare TCP")]
    bare: bare::Args,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Dtype {
    Float32,
    Float64,
    Float16,
    Bfloat16,
    Int32,
    Int64,
}

/// Succeeds if every answer was right, and no NIC is dead.
pub fn main(args: Args) -> anyhow::Result<ExitCode> {
    if let Some(hostfile) = &args.bare.bare_tcp {
        return bare::run(hostfile, &args.bare, &args.steps).map(|()| ExitCode::SUCCESS);
    }
    let options = own_job::options()?;
    let (comm, began) = (options.init()?, Instant::now());
    let run = match args.dtype {
        Dtype::Float32 => run::<f32>,
        Dtype::Float64 => run::<f64>,
        Dtype::Float16 => run::<f16>,
        Dtype::Bfloat16 => run::<bf16>,
        Dtype::Int32 => run::<i32>,
        Dtype::Int64 => run::<i64>,
    };
    let wrong = run(&comm, &args).inspect_err(|_| comm.abort())?;
    anyhow::ensure!(wrong == 0, "{wrong} elements were wrong");
    let dead = if comm.rank() == 0 { dead_nics(&comm, &options, began) } else { Ok(Vec::new()) };
    let dead = dead.inspect_err(|it| warn(format_args!("driftsum: cannot ask the agent: {it}")));
    let dead = dead.unwrap_or_default();
    dead.iter()
        .for_each(|nic| warn(format_args!("driftsum: these figures lack a dead NIC: {nic}")));
    let mut count = [dead.len() as u64];
    // A run of steps may have lost ranks on purpose.
    if !args.steps.are_wanted() {
        comm.all_reduce(&mut count, Op::Sum)?;
    }
    Ok(if count == [0] { ExitCode::SUCCESS } else { status::UNHEALTHY.into() })
}

fn dead_nics(
    comm: &Communicator,
    options: &Options,
    began: Instant,
) -> anyhow::Result<Vec<String>> {
    let (agent, own) = own_job::agent(comm, options)?;
    while !own.nics.is_empty() && comm.layout().len() > 1 {
        let is_late = began.elapsed() >= NICS_KNOWN_AFTER;
        let status = agent.status()?;
        let mut nics = status.hosts.iter().flat_map(|host| &host.nics);
        let dead = status::dead_nics(&status);
        if is_late || !dead.is_empty() || nics.all(|nic| nic.sent_bytes + nic.received_bytes > 0) {
            return Ok(dead);
        }
        std::thread::sleep(NICS_KNOWN_AFTER / 10);
    }
    Ok(Vec::new())
}

/// Returns how many elements were wrong.
fn run<T: Number>(comm: &Communicator, args: &Args) -> anyhow::Result<u64> {
    let bytes = if args.steps.are_wanted() { args.steps.bytes } else { args.sweep.max_bytes };
    let count = usize::try_from(bytes.as_u64())? / size_of::<T>();
    match args.shared {
        true => run_on(comm, args, || Ok(comm.empty::<T>(count)?)),
        false => run_on(comm, args, || {
            let mut private = Vec::new();
            private.try_reserve_exact(count)?;
            private.resize(count, T::from_whole(0));
            Ok(private)
        }),
    }
}

fn run_on<T: Number, B: AsMut<[T]> + Send + 'static>(
    comm: &Communicator,
    args: &Args,
    buffer: impl Fn() -> anyhow::Result<B>,
) -> anyhow::Result<u64> {
    if !args.steps.are_wanted() {
        return sweep::run(comm, buffer()?.as_mut(), &args.sweep);
    }
    let buckets = (0..args.steps.buckets).map(|_| buffer()).collect::<Result<_, _>>()?;
    steps::run(comm, buckets, &args.steps)
}
