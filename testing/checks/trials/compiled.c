/* The rank of compiled.py: `compiled RECORD TIMEOUT REPLICA_SIZE`, where a size of 0 means a plain job.
 *
 * As in callers.py, an array has its rank's ticket in a place of its own, and then that ticket times
 * a pattern. Arrays are freed as soon as the header allows, so the sanitizer sees any late access. */

#define _GNU_SOURCE
#include <driftsum.h>
#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

enum { RANKS = 12, STATE_WORDS = 300000 };
enum kind { BLOCKING, ASYNC, BORROWED, BORROWED_ASYNC, GATHER, SCATTER, BROADCAST, BARRIER };
#define U64 DRIFTSUM_UINT64
#define SUM DRIFTSUM_SUM

static int record;
static uint32_t rank;
static driftsum_comm *world;
static bool is_plain;

/* The record */

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void note(const char *event, const char *format, ...) {
    char fields[2000];
    va_list values;
    va_start(values, format);
    vsnprintf(fields, sizeof fields, format, values);
    va_end(values);
    dprintf(record, "{\"event\": \"%s\", \"at\": %.6f, \"rank\": %u, %s}\n", event, now(), rank, fields);
}

static void expect(bool holds, const char *otherwise) {
    if (!holds) note("wrong", "\"text\": \"%s\"", otherwise);
}

static void note_abort(int signal) {
    (void)signal;
    note("crashed", "\"text\": \"aborted: see output.txt\"");
    _exit(1);
}

const char *__asan_default_options(void) { return "abort_on_error=1:detect_leaks=0"; }

static bool ran_out(driftsum_status status) {
    return status == DRIFTSUM_TIMEOUT || status == DRIFTSUM_TOO_MANY_MISSING || status == DRIFTSUM_NO_QUORUM;
}

/* Ends the process on an error that no fault explains. `began` is 0 unless the wait was a fresh one. */
static driftsum_status noted(driftsum_status status, double began) {
    static const char *const names[256] = {
        [DRIFTSUM_TIMEOUT] = "Timeout",        [DRIFTSUM_TOO_MANY_MISSING] = "TooManyMissing",
        [DRIFTSUM_NO_QUORUM] = "NoQuorum",     [DRIFTSUM_FELL_BEHIND] = "FellBehind",
        [DRIFTSUM_INCOMPLETE] = "Incomplete",  [DRIFTSUM_AGENT_LOST] = "AgentLost",
        [DRIFTSUM_ABORTED] = "Aborted"};
    if (status == DRIFTSUM_OK) return status;
    if (names[status]) {
        note("error", "\"name\": \"%s\"", names[status]);
        if (began && ran_out(status)) note("ran out", "\"seconds\": %f", now() - began);
        return status;
    }
    char *text = strdup(driftsum_last_error());
    for (char *at = text; (at = strpbrk(at, "\"\\\n"));) *at = '\'';
    note("crashed", "\"text\": \"%s\"", text);
    _exit(0);
}

#define TIMED(call) ({ double began = now(); noted(call, began); })
#define PERSIST(call)                                                                     \
    for (driftsum_status it; ran_out(it = noted(call, 0)) || it == DRIFTSUM_AGENT_LOST;) \
    usleep(50000)

/* Arrays */

static uint64_t draw(uint64_t below) {
    uint64_t bits;
    while (getrandom(&bits, sizeof bits, 0) != sizeof bits) {}
    return bits % below;
}

static uint64_t pattern(size_t at) { return at * 0x9e3779b97f4a7c15 | 1; }

static void fill(uint64_t *array, size_t count, uint64_t ticket) {
    for (size_t at = 0; at < count; at++) array[at] = at < RANKS ? ticket * (at == rank) : ticket * pattern(at);
}

/* Whether the array is the sum of the arrays whose tickets it begins with. */
static bool is_sum(const uint64_t *array, size_t count) {
    uint64_t total = 0;
    for (size_t at = 0; at < count; at++) {
        if (at < RANKS) total += array[at];
        else if (array[at] != total * pattern(at)) return false;
    }
    return true;
}

static bool is_input(const uint64_t *array, size_t count, uint64_t ticket) {
    for (size_t at = 0; at < RANKS; at++) {
        if (array[at] != ticket * (at == rank)) return false;
    }
    return is_sum(array, count);
}

/* Holds a borrowed result through later calls and faults, and checks it before it is freed. */
static void keep(driftsum_result *result, size_t count) {
    static _Thread_local struct { driftsum_result *result; size_t count; uint64_t tickets[RANKS]; } kept[4];
    size_t at = draw(4);
    if (kept[at].result) {
        const uint64_t *old = driftsum_result_data(kept[at].result);
        bool is_same = !memcmp(old, kept[at].tickets, sizeof kept[at].tickets);
        expect(is_same && is_sum(old, kept[at].count), "a borrowed result has changed");
    }
    driftsum_result_free(kept[at].result);
    kept[at].result = result, kept[at].count = count;
    memcpy(kept[at].tickets, driftsum_result_data(result), sizeof kept[at].tickets);
}

/* Calls */

struct call {
    const driftsum_comm *group;
    uint64_t key, ticket;
    enum kind kind;
    driftsum_status status;
    uint64_t step, tickets[RANKS];
    bool has[RANKS];
};

static size_t count_of(uint64_t key) { return RANKS + (size_t[]){0, 100, 9001, 100003}[pattern(key) >> 62]; }

/* Waits until a request ends. After each timeout the array is ours, so it is overwritten. */
static driftsum_status finish(struct call *call, driftsum_request *request, uint64_t *array,
                              driftsum_result **lent, driftsum_report *report) {
    for (uint64_t held = call->ticket;; fill(array, count_of(call->key), held = 7)) {
        driftsum_status status = lent ? driftsum_wait_borrowed(request, lent, report) : driftsum_wait(request, report);
        if (noted(status, 0) != DRIFTSUM_OK && is_plain) {
            expect(is_input(array, count_of(call->key), held), "a failed wait has changed its array");
        }
        if (!ran_out(status)) return driftsum_request_free(request), status;
        usleep(2000);
    }
}

/* Makes an `all_gather` or a `reduce_scatter`, and leaves in `array` what an `all_reduce` would. */
static driftsum_status in_parts(struct call *call, uint64_t *array, size_t count, driftsum_report *report) {
    uint64_t *parts = calloc(RANKS * count, sizeof *parts);
    driftsum_status status;
    if (call->kind == SCATTER) {
        for (size_t part = 0; part < RANKS; part++) fill(parts + part * count, count, call->ticket);
        status = TIMED(driftsum_reduce_scatter(world, array, parts, count, U64, SUM, report));
    } else if ((status = TIMED(driftsum_all_gather(world, parts, array, count, U64, report))) == DRIFTSUM_OK) {
        memset(array, 0, count * sizeof *array);
        for (size_t at = 0; at < RANKS * count; at++) array[at % count] += parts[at];
        for (size_t part = 0; part < RANKS; part++) expect(parts[part * count + part], "a part is out of place");
    }
    free(parts);
    return status;
}

static void *make(void *argument) {
    struct call *call = argument;
    size_t count = count_of(call->key);
    driftsum_buffer *buffer = NULL;
    if (draw(2)) noted(driftsum_buffer_new(world, count * sizeof(uint64_t), &buffer), 0);
    uint64_t *array = buffer ? driftsum_buffer_data(buffer) : malloc(count * sizeof *array);
    fill(array, count, call->ticket);

    driftsum_report report;
    driftsum_request *request = NULL;
    driftsum_result *lent = NULL;
    const driftsum_comm *group = call->group;
    driftsum_status status = DRIFTSUM_OTHER;
    switch (call->kind) {
    case BLOCKING: status = TIMED(driftsum_all_reduce(group, array, count, U64, SUM, &report)); break;
    case BORROWED: status = TIMED(driftsum_all_reduce_borrowed(group, array, count, U64, SUM, &lent, &report)); break;
    case ASYNC: status = noted(driftsum_all_reduce_async(group, array, count, U64, SUM, &request), 0); break;
    case BORROWED_ASYNC: status = noted(driftsum_all_reduce_borrowed_async(group, array, count, U64, SUM, &request), 0); break;
    case BROADCAST: status = TIMED(driftsum_broadcast(group, array, count, U64, call->key % RANKS, &report)); break;
    case BARRIER: status = TIMED(driftsum_barrier(group, &report)); break;
    case GATHER:
    case SCATTER: status = in_parts(call, array, count, &report);
    }
    if (request) status = finish(call, request, array, call->kind == ASYNC ? NULL : &lent, &report);
    else if (status == DRIFTSUM_OK ? lent != NULL : is_plain) {
        expect(is_input(array, count, call->ticket), "a call has changed an array that it must leave alone");
    }

    if ((call->status = status) == DRIFTSUM_OK) {
        const uint64_t *result = lent ? driftsum_result_data(lent) : array;
        expect(is_sum(result, count), "the result is no sum of the ranks' arrays");
        expect(report.member_count + report.missing_count == driftsum_world_size(group), "the counts are wrong");
        memcpy(call->tickets, result, sizeof call->tickets);
        memset(call->has, true, sizeof call->has);
        for (size_t at = 0; at < report.missing_count; at++) call->has[report.missing[at]] = false;
        call->step = report.step;
        group == world && lent ? keep(lent, count) : driftsum_result_free(lent);
    }
    buffer ? driftsum_buffer_free(buffer) : free(array);
    return NULL;
}

static void note_result(const char *event, const struct call *call) {
    char tickets[400] = "", members[100] = "";
    for (int at = 0; at < RANKS; at++) {
        sprintf(strchr(tickets, 0), "%s%" PRIu64, at ? ", " : "", call->tickets[at]);
        if (call->has[at]) sprintf(strchr(members, 0), "%s%d", *members ? ", " : "", at);
    }
    note(event, "\"key\": %" PRIu64 ", \"ticket\": %" PRIu64 ", \"tickets\": [%s], \"members\": [%s], \"whole\": %s",
         call->key, call->ticket, tickets, members, memchr(call->has, false, RANKS) ? "false" : "true");
}

static struct call new_call(uint64_t key, uint64_t state) {
    struct call call = {.group = world, .key = key, .ticket = draw(1ull << 56) + 1};
    char more[40] = "";
    if (!is_plain) sprintf(more, ", \"state\": %" PRIu64, state);
    note("drew", "\"key\": %" PRIu64 ", \"ticket\": %" PRIu64 "%s", key, call.ticket, more);
    return call;
}

/* A plain job */

static void step(void) {
    uint64_t key = driftsum_step(world);
    if (!draw(20)) {
        driftsum_status status = driftsum_all_reduce(world, NULL, 5, U64, SUM, NULL);
        expect(status == DRIFTSUM_INVALID_ARGUMENT && driftsum_step(world) == key, "a bad argument was let through");
    }
    struct call call = new_call(key, 0);
    /* Ranks agree on the collective, but each picks its own form of an `all_reduce`. */
    call.kind = key % 11 > 6 ? GATHER + key % 11 - 7 : draw(GATHER);
    make(&call);
    if (call.status == DRIFTSUM_OK) {
        expect(call.step == key, "the report is that of another step");
        note_result(call.kind == BARRIER ? "barrier" : call.kind == BROADCAST ? "broadcast" : "result", &call);
    } else if (call.status == DRIFTSUM_INCOMPLETE) {
        note("incomplete", "\"key\": %" PRIu64, key);
    } else {
        PERSIST(driftsum_rejoin(world));
    }
}

/* A transactional job. Every word of the state is its first, plus the shard times the word's place. */

static uint64_t state[STATE_WORDS];

static void set_state(uint64_t first) {
    for (size_t at = 0; at < STATE_WORDS; at++) state[at] = first + at * driftsum_shard(world);
}

static bool save(void *context, const void **data, size_t *bytes) {
    *data = context, *bytes = sizeof state;
    return true;
}

static bool load(void *context, const void *data, size_t bytes) {
    expect(bytes == sizeof state, "the state has another size");
    memcpy(context, data, sizeof state);
    set_state(state[0]);
    expect(!memcmp(state, data, sizeof state), "the state is torn, or another shard's");
    note("loaded", "\"bytes\": %zu", bytes);
    return true;
}

static bool update(void *context) {
    struct call *call = context;
    uint64_t first = state[0] * 3;
    for (int at = 0; at < RANKS; at++) first += call->tickets[at];
    set_state(first);
    note_result("result", call);
    return true;
}

static void attempt(const driftsum_comm *peers) {
    driftsum_iteration *iteration;
    PERSIST(driftsum_iteration_begin(world, &iteration));
    struct call all = new_call(driftsum_iteration_number(iteration), state[0]), shard = all;
    all.kind = draw(2) ? ASYNC : BORROWED_ASYNC;
    shard.kind = draw(2) ? ASYNC : BORROWED_ASYNC, shard.group = peers;
    pthread_t thread;
    pthread_create(&thread, NULL, make, &shard);
    make(&all);
    pthread_join(thread, NULL);

    uint64_t whim = draw(1000);
    if (whim == 0) {
        noted(driftsum_iteration_abort(iteration, "a whim"), 0);
    } else if (whim > 1 && all.status == DRIFTSUM_OK && shard.status == DRIFTSUM_OK) {
        for (uint32_t at = 0; at < RANKS; at++) {
            expect(shard.tickets[at] == all.tickets[at] * (at % 2 == rank % 2), "an attempt's sums differ");
            expect(driftsum_iteration_has(iteration, at) == all.has[at], "the iteration has other members");
        }
        driftsum_status status = noted(driftsum_iteration_commit(iteration, update, &all), 0);
        expect(!ran_out(status), "a commit has returned without its outcome");
        expect(driftsum_committed(world) == all.key + (status == DRIFTSUM_OK), "the count of commits is wrong");
    }
    driftsum_iteration_free(iteration);
}

int main(int count, char **arguments) {
    if (count != 4) return 2;
    record = open(arguments[1], O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    rank = atoi(getenv("DRIFTSUM_RANK"));
    is_plain = !atoi(arguments[3]);
    signal(SIGABRT, note_abort);
    const driftsum_setting settings[] = {{"timeout", arguments[2]}, {"replica_size", arguments[3]}};
    PERSIST(driftsum_init(settings, is_plain ? 1 : 2, &world));
    while (is_plain) step();

    uint32_t holders[RANKS / 2];
    for (uint32_t at = 0; at < RANKS / 2; at++) holders[at] = 2 * at + rank % 2;
    driftsum_comm *peers;
    PERSIST(driftsum_group(world, holders, RANKS / 2, &peers));
    set_state(0);
    noted(driftsum_share_state(world, save, load, state), 0);
    for (;;) attempt(peers);
}
