"""On slow links the same bits travel in fewer bytes. This file is also the ranks' program."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import driftsum

HOSTS, BYTES = 3, 1_000_008
TYPES = ["float32", "float64", "float16", "int16", "int32", "int64", "uint32", "int8"]
# With one host that codes nothing, a third of the frames go as they are. The rest shrink to 1/4.
MOST_OF_INT64 = 0.6


def values(rank, dtype):
    count = BYTES // np.dtype(dtype).itemsize
    normal = np.random.default_rng(rank).standard_normal(count)
    return (abs(normal) * 9 if "int" in dtype else normal).astype(dtype)


def received_bytes():
    """By the kernel's count."""
    return int(re.search(r"eth0: *(\d+)", Path("/proc/net/dev").read_text())[1])


def measure_shares(comm, warm_ups):
    def share_of_bytes(dtype):
        want = driftsum.reference_sum({it: values(it, dtype) for it in range(HOSTS)}, comm.layout)
        array, before = values(comm.rank, dtype), received_bytes()
        comm.barrier()
        comm.all_reduce(array)
        assert array.tobytes() == want.tobytes()
        return (received_bytes() - before) / (2 * BYTES * (HOSTS - 1) / HOSTS)

    # Nothing is coded until the links' rate is known.
    for _ in range(warm_ups):
        share_of_bytes("float32")
    shares = {dtype: share_of_bytes(dtype) for dtype in TYPES}
    noise = np.random.default_rng(0).integers(256, size=BYTES, dtype=np.uint8)
    for name, sent in ("noise", noise), ("state", values(0, "float32").view(np.uint8)):
        array, before = sent * np.uint8(comm.rank == 1), received_bytes()
        comm.barrier()
        comm.broadcast(array, 1)
        assert (array == sent).all()
        shares[name] = (received_bytes() - before) / (BYTES * (HOSTS - 1) / HOSTS)
    # Duties move between the hosts, so only their mean is fixed.
    comm.all_reduce(means := np.array(list(shares.values())), op="avg")
    return dict(zip(shares, means, strict=True))


def all_shrink(shares):
    others = [share for name, share in shares.items() if name != "noise"]
    return max(others) < 0.95 * shares["noise"]


def main(comm, tries):
    shares = measure_shares(comm, warm_ups=12)
    # Coders rest while frames wait for processors, as they may on a busy machine.
    for _ in range(tries - 1):
        if all_shrink(shares) and shares["int64"] < MOST_OF_INT64:
            break
        shares = {name: min(it, shares[name]) for name, it in measure_shares(comm, 0).items()}
    if comm.rank == 0:
        status = subprocess.run(["driftsum", "status"], stdout=subprocess.PIPE).stdout
        os.write(1, f"shares {json.dumps(shares)}\n".encode() + status)
    comm.barrier()


def run_job(scripts=("",) * HOSTS, tries=8, **settings):
    """The share of the raw bytes that arrived in each case, and all that was printed."""
    from wiring import Host, Nic, run_wired

    nics = [Nic("eth0", f"10.1.0.{number + 1}/24", "switch", 50) for number in range(HOSTS)]
    hosts = [Host([nic], script) for nic, script in zip(nics, scripts, strict=True)]
    output = run_wired(hosts, sys.executable, __file__, str(tries), **settings)
    return json.loads(re.search(r"shares (.*)", output)[1]), output


@pytest.mark.parametrize("settings", [{}, {"encrypt": "on", "compress": "auto"}], ids=str)
def test_every_type_shrinks_and_no_bit_changes(settings):
    shares, output = run_job(**settings)
    assert shares["noise"] >= 1
    assert all_shrink(shares), output
    assert re.search(r"compression has saved \d+% of the bytes", output)


@pytest.mark.parametrize("settings", [{"compress": "off"}, {"encrypt": "on"}], ids=str)
def test_nothing_shrinks_if_it_is_off_as_it_is_by_default_with_encryption(settings):
    shares, output = run_job(tries=1, **settings)
    assert min(shares.values()) >= 1, output
    assert "compression" not in output


def test_a_host_that_has_it_off_still_takes_coded_frames():
    shares, output = run_job(["export DRIFTSUM_COMPRESS=off", "", ""])
    assert shares["int64"] < MOST_OF_INT64, output


@pytest.mark.parametrize("value", ["on", "zstd", True])
def test_any_other_value_is_refused(value):
    with pytest.raises(driftsum.ConfigError, match=r"compress.*auto or off"):
        driftsum.init(rank=0, world_size=1, compress=value)


if __name__ == "__main__":
    with driftsum.init() as communicator:
        main(communicator, int(sys.argv[1]))
