/* Gradient descent in C, on ranks that may be killed and restarted. docs/c.md says how to build it.
 *
 *     driftsum run -n 4 --restart -- ./train
 *
 * Each rank pulls the weights towards its own number, so they end at the mean of the ranks. */

#include <driftsum.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WEIGHTS = 1000, STEPS = 200 };

static void check(driftsum_status status) {
    if (status != DRIFTSUM_OK) {
        fprintf(stderr, "driftsum error %d: %s\n", status, driftsum_last_error());
        exit(EXIT_FAILURE);
    }
}

static bool save(void *weights, const void **data, size_t *bytes) {
    *data = weights;
    *bytes = sizeof(float[WEIGHTS]);
    return true;
}

static bool load(void *weights, const void *data, size_t bytes) {
    if (bytes != sizeof(float[WEIGHTS])) return false;
    memcpy(weights, data, bytes);
    return true;
}

int main(void) {
    static float weights[WEIGHTS], gradient[WEIGHTS];
    driftsum_comm *comm;
    check(driftsum_init(NULL, 0, &comm));
    check(driftsum_rejoin(comm, load, weights));
    check(driftsum_share_state(comm, save, weights));

    driftsum_report report = {0};
    while (driftsum_step(comm) < STEPS) {
        if (driftsum_lag(comm) == 0) {
            for (int i = 0; i < WEIGHTS; i++) gradient[i] = weights[i] - (float)driftsum_rank(comm);
        }
        driftsum_status status =
            driftsum_all_reduce(comm, gradient, WEIGHTS, DRIFTSUM_FLOAT32, DRIFTSUM_AVG, &report);
        if (status == DRIFTSUM_FELL_BEHIND) {
            check(driftsum_rejoin(comm, load, weights));
            continue;
        }
        check(status);
        for (int i = 0; i < WEIGHTS; i++) weights[i] -= 0.1f * gradient[i];
    }

    printf("the weights are %.3f, from %u ranks\n", weights[0], report.member_count);
    driftsum_close(comm);
    return EXIT_SUCCESS;
}
