/* Preloaded library that gives a process a first-in, first-out disk of 125 MB/s and 3,000 operations/s, on which a sync
   takes 1 ms more. A buffered write uses the disk at its file's next sync, and a buffered read does not use it. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { BYTE_NS = 8, OPERATION_NS = 333333, SYNC_NS = 1000000, MAX_DESCRIPTOR = 65536 };

static _Atomic int64_t idle_at_ns, unsynced_bytes[MAX_DESCRIPTOR];

static void wait_for_disk(int64_t size_bytes, int64_t added_ns) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    int64_t now_ns = time.tv_sec * 1000000000LL + time.tv_nsec, start_ns = idle_at_ns, end_ns;
    int64_t duration_ns = size_bytes * BYTE_NS > OPERATION_NS ? size_bytes * BYTE_NS : OPERATION_NS;
    do end_ns = (start_ns > now_ns ? start_ns : now_ns) + duration_ns;
    while (!atomic_compare_exchange_weak(&idle_at_ns, &start_ns, end_ns));
    time = (struct timespec){(end_ns + added_ns) / 1000000000, (end_ns + added_ns) % 1000000000};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL)) {}
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size_bytes, off64_t offset) {
    int flags = fcntl(descriptor, F_GETFL);
    if (flags & (O_DSYNC | O_DIRECT)) wait_for_disk(size_bytes, flags & O_DSYNC ? SYNC_NS : 0);
    else unsynced_bytes[descriptor % MAX_DESCRIPTOR] += size_bytes;
    return syscall(SYS_pwrite64, descriptor, buffer, size_bytes, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t size_bytes, off64_t offset) {
    if (fcntl(descriptor, F_GETFL) & O_DIRECT) wait_for_disk(size_bytes, 0);
    return syscall(SYS_pread64, descriptor, buffer, size_bytes, offset);
}

int fdatasync(int descriptor) {
    wait_for_disk(atomic_exchange(&unsynced_bytes[descriptor % MAX_DESCRIPTOR], 0), SYNC_NS);
    return syscall(SYS_fdatasync, descriptor);
}

int fsync(int descriptor) { return fdatasync(descriptor); }
