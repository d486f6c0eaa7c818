// Uses the library where a program seldom does: at exit, in a forked child, and after errors.
// The argument names the case. Each runs as a job of one rank.

#define _POSIX_C_SOURCE 200809L
#include <assert.h>
#include <driftsum.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static driftsum_comm *comm;
static float weight, gradient, rate = 1;

static bool update(void *context) {
    (void)context;
    weight += rate * gradient;
    return true;
}

static driftsum_status sum(int dtype) {
    return driftsum_all_reduce(comm, &gradient, 1, dtype, DRIFTSUM_SUM, NULL);
}

static void report_and_fail(void) {
    driftsum_report report;
    assert(driftsum_barrier(comm, &report) == DRIFTSUM_OK && report.member_count == 1);
    assert(sum(-1) == DRIFTSUM_INVALID_ARGUMENT && *driftsum_last_error());
}

static void call_at_exit(void) {
    report_and_fail();
    driftsum_close(comm);
}

static void fail_a_call(void) {
    driftsum_iteration *iteration;
    assert(driftsum_iteration_begin(comm, &iteration) == DRIFTSUM_OK);
    assert(sum(-1) == DRIFTSUM_INVALID_ARGUMENT);
    assert(driftsum_iteration_commit(iteration, update, NULL) == DRIFTSUM_ABORTED);
    driftsum_iteration_free(iteration);
}

static void fork_after_a_commit(void) {
    driftsum_iteration *iteration;
    int status;
    assert(driftsum_iteration_begin(comm, &iteration) == DRIFTSUM_OK);
    assert(driftsum_iteration_commit(iteration, update, NULL) == DRIFTSUM_OK);
    driftsum_iteration_free(iteration);
    if (fork() == 0) _exit(driftsum_committed(comm) != 1 || driftsum_step(comm) != UINT64_MAX);
    assert(wait(&status) > 0 && status == 0);
}

// Asks the test to stop the agent, and waits until it has.
static void have_the_agent_stopped(void) {
    puts("stop");
    fflush(stdout);
    assert(getchar() == '\n');
}

// The agent is stopped for longer than `timeout` at the last vote. The loop frees each iteration
// whatever its commit returns, and clears the inputs of `update` before the next.
static void free_after_a_slow_vote(void) {
    bool has_stalled = false;
    while (driftsum_committed(comm) < 3) {
        driftsum_iteration *iteration;
        rate = gradient = 0;
        assert(driftsum_iteration_begin(comm, &iteration) == DRIFTSUM_OK);
        rate = gradient = 1;
        assert(sum(DRIFTSUM_FLOAT32) == DRIFTSUM_OK);
        if (weight == 2 && !has_stalled) has_stalled = true, have_the_agent_stopped();
        driftsum_status status = driftsum_iteration_commit(iteration, update, NULL);
        driftsum_iteration_free(iteration);
        assert(status == DRIFTSUM_OK || status == DRIFTSUM_ABORTED);
        assert(weight == driftsum_committed(comm));
    }
    printf("the weight is %g\n", weight);
}

int main(int count, char **words) {
    driftsum_status status;
    assert(count == 2);
    do status = driftsum_init(NULL, 0, &comm);
    while (status == DRIFTSUM_TIMEOUT);
    assert(status == DRIFTSUM_OK);
    if (!strcmp(words[1], "exit")) return report_and_fail(), atexit(call_at_exit);
    if (!strcmp(words[1], "thread")) report_and_fail(), atexit(call_at_exit), pthread_exit(NULL);
    if (!strcmp(words[1], "fail")) fail_a_call();
    if (!strcmp(words[1], "fork")) fork_after_a_commit();
    if (!strcmp(words[1], "free")) free_after_a_slow_vote();
    driftsum_close(comm);
}
