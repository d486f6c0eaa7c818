/* Sums until rank 1's report names the last of its NICs, which the lab has slowed. */

#include <assert.h>
#include <driftsum.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { COUNT = 1 << 20 };

int main(void) {
    static int32_t named[COUNT];
    const char *slowed = strrchr(getenv("LAB_NICS"), ',') + 1;
    driftsum_comm *comm;
    driftsum_report report = {0};
    assert(driftsum_init(NULL, 0, &comm) == DRIFTSUM_OK);
    do {
        printf("step %d\n", (int)driftsum_step(comm));
        fflush(stdout);
        for (uint32_t i = 0; i < report.slow_nic_count; i++) {
            named[0] |= driftsum_rank(comm) == 1 && strcmp(report.slow_nics[i], slowed) == 0;
        }
        for (uint32_t i = 0; i < report.slow_path_count; i++) {
            assert(report.slow_paths[i] < driftsum_world_size(comm));
        }
        assert(driftsum_all_reduce(comm, named, COUNT, DRIFTSUM_INT32, DRIFTSUM_MAX, &report) ==
               DRIFTSUM_OK);
    } while (!named[0]);
    driftsum_close(comm);
    return 0;
}
