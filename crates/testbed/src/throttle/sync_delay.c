// An LD_PRELOAD library that delays each fsync and fdatasync by the milliseconds in the file that
// ZLEDGER_SYNC_DELAY_FILE names. A new value also applies to a sync in progress.

#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long read_delay_ms(void) {
    const char *path = getenv("ZLEDGER_SYNC_DELAY_FILE");
    FILE *file = path == NULL ? NULL : fopen(path, "re");
    if (file == NULL) return 0;
    long delay_ms;
    if (fscanf(file, "%ld", &delay_ms) != 1) delay_ms = 0;
    fclose(file);
    return delay_ms;
}

static long read_clock_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int run_delayed_sync(long system_call, int descriptor) {
    long start_ms = read_clock_ms();
    while (read_clock_ms() - start_ms < read_delay_ms()) usleep(2000);
    return syscall(system_call, descriptor);
}

int fsync(int descriptor) { return run_delayed_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_delayed_sync(SYS_fdatasync, descriptor); }
