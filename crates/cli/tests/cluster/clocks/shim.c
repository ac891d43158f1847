// An LD_PRELOAD library that steps a replica's wall clock, and leaves its monotonic clock alone.
//
// The offset in seconds is the target of the symbolic link `clock-offset` beside the file that the
// `--config` argument names. A link can be replaced atomically, and read with one system call.

#define _GNU_SOURCE
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char link_path[PATH_MAX];

__attribute__((constructor)) static void find_link_path(int argument_count, char **arguments) {
    for (int index = 1; index < argument_count; index++) {
        if (strcmp(arguments[index - 1], "--config") != 0) continue;
        char *config_path = strdupa(arguments[index]);
        snprintf(link_path, sizeof link_path, "%s/clock-offset", dirname(config_path));
    }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    char offset[32] = {0};
    if (result == 0 && clock == CLOCK_REALTIME && readlink(link_path, offset, sizeof offset - 1) > 0) {
        time->tv_sec += atol(offset);
    }
    return result;
}
