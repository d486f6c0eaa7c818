"""A firewall that rejects connections by ICMP, as most do, costs only time."""

import shutil

import pytest
from wiring import Host, Nic, run_wired

pytestmark = pytest.mark.skipif(not shutil.which("nft"), reason="needs nft")

# Rank 1 puts a firewall round its own host. That lasts until the lanes have timed out, and then for
# several times `patience`.
PRELUDE = """if True:
    import subprocess, threading, driftsum, numpy
    def nft(text):
        subprocess.run(["nft", "-f-"], input=text + "\\n", text=True, check=True)
    def put_up_a_firewall():
        chain = "type filter hook input priority 0; iifname eth0 meta l4proto tcp reject;"
        nft("table inet firewall { chain in { %s }; }" % chain)
        threading.Timer(8, nft, ["delete table inet firewall"]).start()
    def add_up(comm):
        ones = numpy.ones(1000, numpy.float32)
        comm.all_reduce(ones)
        assert (ones == comm.world_size).all()
"""

ONE_COPY = """
    with driftsum.init(replica_size=3, patience="1s") as comm:
        is_due = comm.rank == 1
        while comm.committed < 6:
            with comm.iteration(lambda: None) as it:
                if it.number == 3 and is_due:
                    is_due = put_up_a_firewall()
                add_up(comm)
    print("all done")
"""

NO_REPLACEMENTS = """
    with driftsum.init(replacements=False, patience="1s") as comm:
        for step in range(6):
            if step == 3 and comm.rank == 1:
                put_up_a_firewall()
            add_up(comm)
    print("all done")
"""


def all_finish(hosts, program):
    nics = [Nic("eth0", f"10.0.0.{1 + host}/24", "s0") for host in range(hosts)]
    # Otherwise Linux sends so few rejections that the firewall mostly drops.
    script = "echo 0 > /proc/sys/net/ipv4/icmp_ratelimit"
    output = run_wired([Host([nic], script) for nic in nics], "python", "-c", PRELUDE + program)
    assert output.count("all done") == hosts, output


def test_the_only_holder_of_a_shard_outlasts_a_long_firewall():
    all_finish(3, ONE_COPY)


@pytest.mark.parametrize("hosts", [2, 3])
def test_a_job_without_replacements_outlasts_a_long_firewall(hosts):
    all_finish(hosts, NO_REPLACEMENTS)
