/* Preloaded into a node: while the file $SLOW_DISK exists, each sync under $SLOW_DISK_UNDER takes 40 ms
 * more, and each write there goes at 20 MB a second. Compile with -D for other figures. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifndef SYNC_US
#define SYNC_US 40000
#endif
#ifndef BYTES_PER_US
#define BYTES_PER_US 20
#endif

static void wait_if_slow(int descriptor, size_t microseconds) {
    const char *flag = getenv("SLOW_DISK"), *folder = getenv("SLOW_DISK_UNDER");
    char link[64], path[4096] = "";
    if (!flag || !folder || access(flag, F_OK) != 0) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) return;
    if (strncmp(path, folder, strlen(folder)) == 0) usleep(microseconds);
}

int fsync(int descriptor) {
    wait_if_slow(descriptor, SYNC_US);
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    wait_if_slow(descriptor, SYNC_US);
    return syscall(SYS_fdatasync, descriptor);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    wait_if_slow(descriptor, count / BYTES_PER_US);
    return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}
