// An LD_PRELOAD library that steps a replica's wall clock, or hides a suspension from CLOCK_MONOTONIC.
//
// The seconds are the targets of the symbolic links `clock-offset` and `suspension` beside the file that
// the `--config` argument names. A link can be replaced atomically, and read with one system call.

#define _GNU_SOURCE
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char offset_path[PATH_MAX], suspension_path[PATH_MAX];

__attribute__((constructor)) static void find_link_paths(int argument_count, char **arguments) {
    for (int index = 1; index < argument_count; index++) {
        if (strcmp(arguments[index - 1], "--config") != 0) continue;
        char *directory = dirname(strdupa(arguments[index]));
        snprintf(offset_path, sizeof offset_path, "%s/clock-offset", directory);
        snprintf(suspension_path, sizeof suspension_path, "%s/suspension", directory);
    }
}

static long read_seconds(const char *path) {
    char target[32] = {0};
    return readlink(path, target, sizeof target - 1) > 0 ? atol(target) : 0;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    // A pause between these two calls must not apply a new suspension to an earlier reading.
    long suspension_s = clock == CLOCK_MONOTONIC ? read_seconds(suspension_path) : 0;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0) time->tv_sec += clock == CLOCK_REALTIME ? read_seconds(offset_path) : -suspension_s;
    return result;
}
