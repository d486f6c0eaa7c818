/* Counts its iterations, until the job has had as many as its argument says. */
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "driftsum.h"

static bool save(void *state, const void **data, size_t *bytes) {
    *data = state;
    *bytes = sizeof(int32_t);
    return true;
}

static bool load(void *state, const void *data, size_t bytes) {
    memcpy(state, data, bytes);
    return bytes == sizeof(int32_t);
}

static bool update(void *state) {
    ++*(int32_t *)state;
    return true;
}

int main(int argc, char **argv) {
    assert(argc == 2);
    driftsum_comm *comm;
    int32_t state = 42;
    assert(driftsum_init(NULL, 0, &comm) == DRIFTSUM_OK);
    assert(driftsum_share_state(comm, save, load, &state) == DRIFTSUM_OK);
    while (driftsum_committed(comm) < (uint64_t)atoi(argv[1])) {
        driftsum_iteration *iteration;
        assert(driftsum_iteration_begin(comm, &iteration) == DRIFTSUM_OK);
        int32_t number = (int32_t)driftsum_iteration_number(iteration);
        assert(state == 42 + number && number < atoi(argv[1]));
        if (number == 0) puts("from the start");
        assert(driftsum_iteration_commit(iteration, update, &state) == DRIFTSUM_OK);
        driftsum_iteration_free(iteration);
    }
    assert(state == 42 + (int32_t)driftsum_committed(comm));
    driftsum_close(comm);
    return 0;
}
