/*
 * An LD_PRELOAD library that slows down fsync and fdatasync of an unmodified process.
 *
 * While the file $SLOW_DISK_DIRECTORY/<pid> exists, each call first waits for as many milliseconds
 * as the file has bytes. Removing the file ends a wait that is in progress.
 */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { POLL_INTERVAL_MILLIS = 10 };

static void wait_for_delay(void) {
  char control_path[PATH_MAX];
  struct stat control_status;
  snprintf(control_path, sizeof control_path, "%s/%d", getenv("SLOW_DISK_DIRECTORY"), getpid());
  for (off_t waited_millis = 0;
       stat(control_path, &control_status) == 0 && waited_millis < control_status.st_size;
       waited_millis += POLL_INTERVAL_MILLIS) {
    usleep(POLL_INTERVAL_MILLIS * 1000);
  }
}

int fsync(int descriptor) {
  wait_for_delay();
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  wait_for_delay();
  return (int)syscall(SYS_fdatasync, descriptor);
}
