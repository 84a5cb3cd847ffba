/*
 * An LD_PRELOAD library that records what the syncs of an unmodified process have made durable.
 *
 * fsync and fdatasync store the state at their start as $POWER_LOSS_DIRECTORY/<inode>.synced: the
 * content of a file, or a line "<inode> <name>" for each entry of a directory. Each such file also
 * gets the hard link <inode>.link, so that its inode outlives a deletion and is never reused.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

/* The delay stands for the device. Writes that arrive during it are not durable. */
enum { SYNC_DELAY_MICROS = 3000, LOCK_COUNT = 256, COPY_BYTES = 65536 };

static pthread_mutex_t locks[LOCK_COUNT] = {[0 ... LOCK_COUNT - 1] = PTHREAD_MUTEX_INITIALIZER};

static void require_success(int succeeded, const char *operation) {
  if (!succeeded) {
    perror(operation);
    abort();
  }
}

static void format_state_path(char *path, ino_t inode, const char *suffix) {
  snprintf(path, PATH_MAX, "%s/%lu.%s", getenv("POWER_LOSS_DIRECTORY"), inode, suffix);
}

static void link_inode(const char *descriptor_path, ino_t inode) {
  char link_path[PATH_MAX];
  format_state_path(link_path, inode, "link");
  require_success(linkat(AT_FDCWD, descriptor_path, AT_FDCWD, link_path, AT_SYMLINK_FOLLOW) == 0 ||
                      errno == EEXIST || errno == ENOENT,
                  "linkat");
}

static void copy_content(const char *descriptor_path, FILE *output) {
  char buffer[COPY_BYTES];
  int input = open(descriptor_path, O_RDONLY);
  require_success(input >= 0, "open");
  for (ssize_t length; (length = read(input, buffer, sizeof buffer)) > 0;) {
    require_success(fwrite(buffer, (size_t)length, 1, output) == 1, "fwrite");
  }
  close(input);
}

/* Returns 0 if a concurrent rename or deletion has made the listing inconsistent. */
static int list_entries(const char *descriptor_path, FILE *output) {
  int consistent = 1;
  DIR *directory = opendir(descriptor_path);
  require_success(directory != NULL, "opendir");
  for (struct dirent *entry; (entry = readdir(directory)) != NULL;) {
    if (entry->d_type != DT_REG) {
      continue;
    }
    char path[PATH_MAX];
    struct stat status;
    int file = openat(dirfd(directory), entry->d_name, O_PATH);
    snprintf(path, sizeof path, "/proc/self/fd/%d", file);
    if (file >= 0 && fstat(file, &status) == 0 && status.st_ino == entry->d_ino) {
      link_inode(path, status.st_ino);
      format_state_path(path, status.st_ino, "link");
      consistent &= access(path, F_OK) == 0;
      fprintf(output, "%lu %s\n", status.st_ino, entry->d_name);
    } else {
      consistent = 0;
    }
    close(file);
  }
  closedir(directory);
  return consistent;
}

int fsync(int descriptor) {
  char descriptor_path[PATH_MAX], partial_path[PATH_MAX], synced_path[PATH_MAX], partial_suffix[32];
  struct stat status;
  if (fstat(descriptor, &status) != 0) {
    return -1;
  }
  snprintf(descriptor_path, sizeof descriptor_path, "/proc/self/fd/%d", descriptor);
  /* Servers share the parent of their data directories. */
  snprintf(partial_suffix, sizeof partial_suffix, "partial-%d", getpid());
  format_state_path(partial_path, status.st_ino, partial_suffix);
  format_state_path(synced_path, status.st_ino, "synced");
  pthread_mutex_lock(&locks[status.st_ino % LOCK_COUNT]);
  for (int complete = 0; !complete;) {
    FILE *output = fopen(partial_path, "w");
    require_success(output != NULL, "fopen");
    complete = 1;
    if (S_ISDIR(status.st_mode)) {
      complete = list_entries(descriptor_path, output);
    } else {
      link_inode(descriptor_path, status.st_ino);
      copy_content(descriptor_path, output);
    }
    require_success(fclose(output) == 0, "fclose");
  }
  usleep(SYNC_DELAY_MICROS);
  require_success(rename(partial_path, synced_path) == 0, "rename");
  pthread_mutex_unlock(&locks[status.st_ino % LOCK_COUNT]);
  return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
