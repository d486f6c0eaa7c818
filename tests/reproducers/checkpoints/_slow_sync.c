/* With LD_PRELOAD: each draft of shard 1 takes $SYNC_SECONDS to reach the disk. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    static __thread int has_waited;
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "shard-1-of") && !has_waited++)
        sleep(atoi(getenv("SYNC_SECONDS")));
    return syscall(SYS_fsync, file);
}
