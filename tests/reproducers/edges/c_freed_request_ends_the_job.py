#!/usr/bin/env python3
"""In each iteration, C ranks sum a statistic that only rank 1 logs. Rank 0 frees its request at
once, which driftsum.h allows: it "still counts in its step". But that aborts the attempt whenever
the peer is later, and five in a row end the job. Needs cargo and cc. --control: both ranks wait.
"""

import json
import subprocess
from pathlib import Path

from _ranks import CONTROL, need, run, verdict

PROGRAM = r"""
#include <driftsum.h>
#include <stdio.h>
#include <unistd.h>
static bool update(void *context) { return true; }
int main(int count, char **words) {
    driftsum_comm *comm;
    driftsum_iteration *iteration;
    driftsum_request *request;
    if (driftsum_init(NULL, 0, &comm)) return 1;
    int rank = driftsum_rank(comm), status = 0, value = 1;
    while (driftsum_committed(comm) < 3 && !(status = driftsum_iteration_begin(comm, &iteration))) {
        while (rank == 1 && count == 1 && unlink("freed")) usleep(1000);
        driftsum_all_reduce_async(comm, &value, 1, DRIFTSUM_INT32, DRIFTSUM_MAX, &request);
        if (rank == 1 || count > 1) driftsum_wait(request, NULL);
        driftsum_request_free(request);
        while (rank == 0 && count == 1 && symlink(".", "freed")) usleep(1000);
        driftsum_iteration_commit(iteration, update, NULL);
        driftsum_iteration_free(iteration);
    }
    printf("{\"status\": %d, \"commits\": %d}\n", status, (int)driftsum_committed(comm));
    driftsum_close(comm);
}
"""

root = Path(__file__).parents[3]
cargo = ["cargo", "build", "--release", "--package=driftsum-capi", "--message-format=json"]
built = subprocess.run(cargo, cwd=root, check=True, stdout=subprocess.PIPE).stdout.splitlines()
files = [it for line in built for it in json.loads(line).get("filenames", ())]
library = next(it for it in files if it.endswith("libdriftsum_c.so"))
Path("rank.c").write_text(PROGRAM)
flags = [f"-I{root}/crates/capi/include", f"-Wl,-rpath,{Path(library).parent}"]
subprocess.run(["cc", *flags, "rank.c", library, "-o", "rank"], check=True)
said = run("ab", limit=30, command=["./rank"] + ["waits"] * CONTROL, replica_size=1)
need(all("commits" in it for it in said), said)
verdict(any(it["commits"] < 3 for it in said), f"of 3 iterations, the ranks ended with {said}")
