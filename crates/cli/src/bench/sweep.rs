//! A sweep over sizes, in the columns of nccl-tests.

use std::io::{self, Write};
use std::time::Instant;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::value_parser;
use driftsum::{Communicator, Op};

use super::pattern::{self, Number};

/// The sweep's options. Their letters are those of nccl-tests.
#[derive(clap::Args)]
#[group(id = "sweep", conflicts_with = "steps")]
pub struct Args {
    /// The first size.
    #[arg(short = 'b', long, value_name = "SIZE", default_value = "8")]
    min_bytes: ByteSize,

    /// The last size.
    #[arg(short = 'e', long, value_name = "SIZE", default_value = "128MiB")]
    pub max_bytes: ByteSize,

    /// Each size is this many times the one before.
    #[arg(short, long, default_value_t = 2, value_parser = value_parser!(u32).range(2..))]
    factor: u32,

    /// Timed calls at each size.
    #[arg(short = 'n', long, default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    iterations: u32,

    /// Calls at each size before the timed ones.
    #[arg(short, long, default_value_t = 5)]
    warmups: u32,
}

/// Rank 0 prints the table. Returns how many elements were wrong, on all ranks together.
pub fn run<T: Number>(comm: &Communicator, buffer: &mut [T], args: &Args) -> anyhow::Result<u64> {
    let first = (args.min_bytes.as_u64() as usize / size_of::<T>()).max(1);
    ensure!(first <= buffer.len(), "--max-bytes is less than --min-bytes, or than one element");
    let mut out: Box<dyn Write> =
        if comm.rank() == 0 { Box::new(io::stdout()) } else { Box::new(io::sink()) };
    let (ranks, hosts) = (f64::from(comm.world_size()), comm.layout().len());
    writeln!(
        out,
        "# all_reduce (sum) of {ranks} ranks on {hosts} hosts, by the slowest rank's time"
    )?;
    row(&mut out, '#', ["size", "count", "type", "time", "algbw", "busbw", "wrong"])?;
    row(&mut out, '#', ["(B)", "(elements)", "", "(us)", "(GB/s)", "(GB/s)", ""])?;

    let (mut count, mut all_wrong) = (first, 0);
    while count <= buffer.len() {
        let (seconds, wrong) = measure(comm, &mut buffer[..count], args.warmups, args.iterations)?;
        let bytes = count * size_of::<T>();
        let algbw = bytes as f64 / seconds / 1e9;
        let cells = [
            bytes.to_string(),
            count.to_string(),
            T::DTYPE.name().to_owned(),
            format!("{:.1}", seconds * 1e6),
            format!("{algbw:.3}"),
            format!("{:.3}", algbw * 2.0 * (ranks - 1.0) / ranks),
            wrong.to_string(),
        ];
        row(&mut out, ' ', cells)?;
        all_wrong += wrong;
        count = count.saturating_mul(args.factor as usize);
    }
    Ok(all_wrong)
}

/// The mean time of a call on its slowest rank, and the wrong elements on all ranks.
pub fn measure<T: Number>(
    comm: &Communicator,
    buffer: &mut [T],
    warmups: u32,
    iterations: u32,
) -> anyhow::Result<(f64, u64)> {
    let (mut seconds, mut wrong) = (Vec::new(), [0u64]);
    for _ in 0..warmups.saturating_add(iterations) {
        let step = comm.step();
        pattern::fill(buffer, comm.rank(), step);
        // The barriers keep filling and checking out of the other ranks' time.
        comm.barrier()?;
        let began = Instant::now();
        let report = comm.all_reduce(buffer, Op::Sum)?;
        seconds.push(began.elapsed().as_secs_f64());
        comm.barrier()?;
        wrong[0] += pattern::count_wrong(buffer, report.members(), step);
    }
    let timed = &mut seconds[warmups as usize..];
    comm.all_reduce(timed, Op::Max)?;
    comm.all_reduce(&mut wrong, Op::Sum)?;
    Ok((timed.iter().sum::<f64>() / timed.len() as f64, wrong[0]))
}

fn row(out: &mut dyn Write, mark: char, cells: [impl AsRef<str>; 7]) -> io::Result<()> {
    let cells = cells.map(|cell| format!("{:>12}", cell.as_ref()));
    writeln!(out, "{mark}{}", cells.concat().trim_end())
}
