// An LD_PRELOAD library that observes, delays and fails the syncs of a replica's data directory.
//
// For the data directory REPLICA/data, it uses these files in REPLICA:
//
//   sync-delay   While it exists, each sync of a log segment starts SYNC_DELAY_US late.
//   sync-hang    While it exists, each sync of a log segment blocks.
//   sync-error   Each sync of a file whose name starts with its contents fails with EIO.
//   write-error  Each write to a file whose name starts with its contents fails with ENOSPC.
//   synced-log   Receives the bytes of each write to a log segment, once a sync that started after
//                the write has succeeded. It is therefore a lower bound of what is durable.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define SYNC_DELAY_US 100000
#define LOG_PREFIX "log-"

struct data_file {
    char replica_directory[PATH_MAX];
    const char *name;
    // A segment has a second descriptor for direct writes, and is renamed when it is sealed.
    ino_t inode;
};

struct unsynced_write {
    struct unsynced_write *next;
    ino_t inode;
    size_t length;
    char bytes[];
};

static pthread_mutex_t unsynced_writes_mutex = PTHREAD_MUTEX_INITIALIZER;
static struct unsynced_write *unsynced_writes;

// Returns false unless `descriptor` is a file in a data directory.
static bool resolve_data_file(int descriptor, struct data_file *file) {
    char link[64];
    struct stat status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, file->replica_directory, PATH_MAX - 1);
    if (length < 0 || fstat(descriptor, &status) != 0) return false;
    file->replica_directory[length] = '\0';
    char *separator = strrchr(file->replica_directory, '/');
    if (separator == NULL || separator - file->replica_directory < 5) return false;
    if (strncmp(separator - 5, "/data", 5) != 0) return false;
    separator[-5] = '\0';
    file->name = separator + 1;
    file->inode = status.st_ino;
    return true;
}

static bool has_prefix(const struct data_file *file, const char *prefix) {
    return strncmp(file->name, prefix, strlen(prefix)) == 0;
}

static int open_control_file(const struct data_file *file, const char *name, int flags) {
    char path[PATH_MAX + 32];
    snprintf(path, sizeof path, "%s/%s", file->replica_directory, name);
    return open(path, flags | O_CLOEXEC, 0600);
}

static bool must_fail(const struct data_file *file, const char *control_name) {
    char prefix[64] = {0};
    int descriptor = open_control_file(file, control_name, O_RDONLY);
    if (descriptor < 0) return false;
    ssize_t length = read(descriptor, prefix, sizeof prefix - 1);
    close(descriptor);
    return length > 0 && has_prefix(file, prefix);
}

static void delay_sync(const struct data_file *file) {
    int descriptor;
    while ((descriptor = open_control_file(file, "sync-hang", O_RDONLY)) >= 0) {
        close(descriptor);
        usleep(SYNC_DELAY_US);
    }
    descriptor = open_control_file(file, "sync-delay", O_RDONLY);
    if (descriptor < 0) return;
    close(descriptor);
    usleep(SYNC_DELAY_US);
}

static void add_unsynced_write(ino_t inode, const void *bytes, size_t length) {
    struct unsynced_write *entry = malloc(sizeof *entry + length);
    if (entry == NULL) abort();
    entry->inode = inode;
    entry->length = length;
    memcpy(entry->bytes, bytes, length);
    pthread_mutex_lock(&unsynced_writes_mutex);
    entry->next = unsynced_writes;
    unsynced_writes = entry;
    pthread_mutex_unlock(&unsynced_writes_mutex);
}

static struct unsynced_write *take_unsynced_writes(ino_t inode) {
    struct unsynced_write *taken = NULL;
    pthread_mutex_lock(&unsynced_writes_mutex);
    for (struct unsynced_write **link = &unsynced_writes; *link != NULL;) {
        struct unsynced_write *entry = *link;
        if (entry->inode == inode) {
            *link = entry->next;
            entry->next = taken;
            taken = entry;
        } else {
            link = &entry->next;
        }
    }
    pthread_mutex_unlock(&unsynced_writes_mutex);
    return taken;
}

static void record_synced_writes(const struct data_file *file, struct unsynced_write *entry) {
    int descriptor = open_control_file(file, "synced-log", O_WRONLY | O_CREAT | O_APPEND);
    while (entry != NULL) {
        struct unsynced_write *next = entry->next;
        if (write(descriptor, entry->bytes, entry->length) != (ssize_t)entry->length) abort();
        free(entry);
        entry = next;
    }
    close(descriptor);
}

static int run_sync(int descriptor, const char *function_name) {
    int (*real_sync)(int) = dlsym(RTLD_NEXT, function_name);
    struct data_file file;
    if (!resolve_data_file(descriptor, &file)) return real_sync(descriptor);
    if (must_fail(&file, "sync-error")) {
        errno = EIO;
        return -1;
    }
    if (!has_prefix(&file, LOG_PREFIX)) return real_sync(descriptor);
    struct unsynced_write *covered_writes = take_unsynced_writes(file.inode);
    delay_sync(&file);
    if (real_sync(descriptor) != 0) return -1;
    record_synced_writes(&file, covered_writes);
    return 0;
}

int fsync(int descriptor) { return run_sync(descriptor, "fsync"); }

int fdatasync(int descriptor) { return run_sync(descriptor, "fdatasync"); }

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    ssize_t (*real_write)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    struct data_file file;
    if (!resolve_data_file(descriptor, &file)) return real_write(descriptor, bytes, length, offset);
    if (must_fail(&file, "write-error")) {
        errno = ENOSPC;
        return -1;
    }
    ssize_t written = real_write(descriptor, bytes, length, offset);
    if (written <= 0) return written;
    // The zeros that fill a segment in advance hold no entry.
    bool is_zero = *(const char *)bytes == 0 && !memcmp(bytes, (const char *)bytes + 1, written - 1);
    if (has_prefix(&file, LOG_PREFIX) && !is_zero) add_unsynced_write(file.inode, bytes, written);
    return written;
}
