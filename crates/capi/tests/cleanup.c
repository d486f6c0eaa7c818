// Closes in its cleanup code, whether or not it is about to fail.
// With the argument "midway", rank 1 fails once, after three iterations. With "after", every rank
// fails once it has trained.

#include <driftsum.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static bool update(void *context) {
    (void)context;
    return true;
}

static driftsum_status train(driftsum_comm *comm, uint64_t count) {
    while (driftsum_committed(comm) < count) {
        driftsum_iteration *iteration;
        driftsum_status status = driftsum_iteration_begin(comm, &iteration);
        if (!status) status = driftsum_barrier(comm, NULL);
        if (!status) status = driftsum_iteration_commit(iteration, update, NULL);
        driftsum_iteration_free(iteration);
        if (status && status != DRIFTSUM_ABORTED) return status;
    }
    return DRIFTSUM_OK;
}

int main(int count, char **words) {
    driftsum_comm *comm;
    if (count != 2 || driftsum_init(NULL, 0, &comm)) return 1;
    int life = atoi(getenv("DRIFTSUM_RESTARTS"));
    bool fails = train(comm, 3) || (!strcmp(words[1], "midway") && driftsum_rank(comm) == 1 && !life);
    fails = fails || train(comm, 6);
    if (!fails) printf("reached 6 in life %d\n", life);
    driftsum_close(comm);
    return fails || !strcmp(words[1], "after");
}
