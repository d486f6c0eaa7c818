/* Rank 1 is late until the others have gone on without it, and then replays the updates that it has missed. */
#define _POSIX_C_SOURCE 200809L
#include <assert.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "driftsum.h"

struct program {
    struct {
        uint64_t total, blocks;
    } state;
    uint64_t sum;
    int replays;
};

static bool save(void *context, const void **data, size_t *bytes) {
    struct program *program = context;
    *data = &program->state, *bytes = sizeof program->state;
    return true;
}

static bool load(void *context, const void *data, size_t bytes) {
    memcpy(&((struct program *)context)->state, data, bytes);
    return true;
}

static bool update(void *context) {
    struct program *program = context;
    program->state.total = 3 * program->state.total + program->sum;
    return true;
}

static bool record(void *context, const void **data, size_t *bytes) {
    *data = &((struct program *)context)->sum, *bytes = sizeof(uint64_t);
    return true;
}

static bool after(void *context, const void **data, size_t *bytes) {
    *data = &((struct program *)context)->state.blocks, *bytes = sizeof(uint64_t);
    return true;
}

static bool replay(void *context, const void *sum, size_t sum_bytes, const void *blocks, size_t blocks_bytes) {
    struct program *program = context;
    assert(sum_bytes == sizeof(uint64_t) && blocks_bytes == sizeof(uint64_t));
    memcpy(&program->sum, sum, sum_bytes);
    memcpy(&program->state.blocks, blocks, blocks_bytes);
    program->replays++;
    return update(program);
}

int main(int argc, char **argv) {
    assert(argc == 2);
    driftsum_comm *comm;
    struct program program = {{0, 0}, 0, 0};
    assert(driftsum_init(NULL, 0, &comm) == DRIFTSUM_OK);
    assert(driftsum_share_updates(comm, record, after, replay, &program) == DRIFTSUM_CONFIG);
    assert(driftsum_share_state(comm, save, load, &program) == DRIFTSUM_OK);
    assert(driftsum_share_updates(comm, record, after, NULL, &program) == DRIFTSUM_INVALID_ARGUMENT);
    assert(driftsum_share_updates(comm, record, after, replay, &program) == DRIFTSUM_OK);
    for (bool is_whole = false; !is_whole || driftsum_committed(comm) <= 3;) {
        driftsum_iteration *iteration;
        assert(driftsum_iteration_begin(comm, &iteration) == DRIFTSUM_OK);
        uint64_t number = driftsum_iteration_number(iteration);
        assert(program.state.blocks == number);
        poll(NULL, 0, 20);
        while (driftsum_rank(comm) == 1 && number >= 2 && access(argv[1], F_OK) != 0) poll(NULL, 0, 10);
        program.sum = number + driftsum_rank(comm);
        driftsum_all_reduce(comm, &program.sum, 1, DRIFTSUM_UINT64, DRIFTSUM_SUM, NULL);
        if (driftsum_iteration_commit(iteration, update, &program) == DRIFTSUM_OK) {
            program.state.blocks++;
            is_whole = driftsum_iteration_has(iteration, 0) && driftsum_iteration_has(iteration, 1) &&
                       driftsum_iteration_has(iteration, 2);
            if (number >= 2 && !driftsum_iteration_has(iteration, 1)) fclose(fopen(argv[1], "w"));
        }
        driftsum_iteration_free(iteration);
    }
    printf("total %llu, replays %d\n", (unsigned long long)program.state.total, program.replays);
    driftsum_close(comm);
    return 0;
}
