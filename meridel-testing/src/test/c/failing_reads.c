/*
 * An LD_PRELOAD library that makes the segment reads of an unmodified process fail with EIO while
 * the file $FAILING_READS_DIRECTORY/<pid> exists.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is_failing(int descriptor) {
  char path[PATH_MAX];
  char target[PATH_MAX] = {0};
  snprintf(path, sizeof path, "%s/%d", getenv("FAILING_READS_DIRECTORY"), getpid());
  if (access(path, F_OK) != 0) {
    return false;
  }
  snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
  return readlink(path, target, sizeof target - 1) > 0 && strstr(target, ".segment") != NULL;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  if (is_failing(descriptor)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
