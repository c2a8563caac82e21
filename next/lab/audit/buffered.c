// Preloaded into a server, this takes O_DIRECT away, for machines whose simulated power cuts spare direct writes.
// With NEVER_SYNC set it takes the syncs away too, and the audit must then fail.
//
//     cc -shared -fPIC -o buffered.so buffered.c
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return syscall(SYS_openat, AT_FDCWD, path, flags & ~(O_DIRECT | (getenv("NEVER_SYNC") ? O_SYNC : 0)), mode);
}

int fsync(int file) { return getenv("NEVER_SYNC") ? 0 : syscall(SYS_fsync, file); }

int fdatasync(int file) { return getenv("NEVER_SYNC") ? 0 : syscall(SYS_fdatasync, file); }
