/* Gradient descent in C, on ranks that may be killed and restarted. docs/guide/c.md says how to build it.
 *
 *     driftsum run -n 4 --restart -- ./train
 *
 * Each rank pulls the weights towards its own number, so they end at the mean of the ranks. */

#include <driftsum.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WEIGHTS = 1000, ITERATIONS = 200 };

struct model {
    float weights[WEIGHTS], gradient[WEIGHTS];
};

static void check(driftsum_status status) {
    if (status != DRIFTSUM_OK) {
        fprintf(stderr, "driftsum error %d: %s\n", status, driftsum_last_error());
        exit(EXIT_FAILURE);
    }
}

static bool save(void *context, const void **data, size_t *bytes) {
    struct model *model = context;
    *data = model->weights;
    *bytes = sizeof model->weights;
    return true;
}

static bool load(void *context, const void *data, size_t bytes) {
    struct model *model = context;
    if (bytes != sizeof model->weights) return false;
    memcpy(model->weights, data, bytes);
    return true;
}

static bool update(void *context) {
    struct model *model = context;
    for (int i = 0; i < WEIGHTS; i++) model->weights[i] -= 0.1f * model->gradient[i];
    return true;
}

int main(void) {
    static struct model model;
    const driftsum_setting replicas = {"replica_size", "1"};
    driftsum_comm *comm;
    check(driftsum_init(&replicas, 1, &comm));
    check(driftsum_share_state(comm, save, load, &model));

    driftsum_report report = {0};
    while (driftsum_committed(comm) < ITERATIONS) {
        driftsum_iteration *iteration;
        check(driftsum_iteration_begin(comm, &iteration));
        for (int i = 0; i < WEIGHTS; i++) {
            model.gradient[i] = model.weights[i] - (float)driftsum_rank(comm);
        }
        driftsum_status status = driftsum_all_reduce(comm, model.gradient, WEIGHTS,
                                                     DRIFTSUM_FLOAT32, DRIFTSUM_AVG, &report);
        if (status == DRIFTSUM_OK) status = driftsum_iteration_commit(iteration, update, &model);
        /* After either of these, the next attempt puts things right. */
        if (status != DRIFTSUM_ABORTED && status != DRIFTSUM_AGENT_LOST) check(status);
        driftsum_iteration_free(iteration);
    }

    printf("the weights are %.3f, from %u ranks\n", model.weights[0], report.member_count);
    driftsum_close(comm);
    return EXIT_SUCCESS;
}
