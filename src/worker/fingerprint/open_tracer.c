// A library that is preloaded into a model's interpreter, and into the programs that its
// constructor starts, to write the log of open_log.h. Python's audit events miss the files of C
// libraries, such as netCDF, HDF5 and SQLite.
#undef _FORTIFY_SOURCE
#undef _FILE_OFFSET_BITS
#undef _TIME_BITS
#define _GNU_SOURCE
#include "open_tracer.h"

#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <unistd.h>

// A solver may create a file at each step.
static const off_t kMaxSolverLogSizeBytes = 4 << 20;

static char log_path[64];
static pid_t interpreter_process_id;  // 0 in other programs.

__attribute__((constructor)) static void read_log_path(void) {
  const char* path = getenv(PARAREAL_LOG_VARIABLE);
  if (path != NULL) snprintf(log_path, sizeof(log_path), "%s", path);
  if (strstr(log_path, "/self/") != NULL) interpreter_process_id = getpid();
}

// The log is opened anew each time, because a program may close and reuse any descriptor.
static void write_entry(int directory, const char* path, int flags, const char* write_stamp) {
  char numbers[32], link_path[32] = "/proc/self/cwd", base[PATH_MAX] = "";
  const pid_t child_process_id = getpid() == interpreter_process_id ? 0 : getpid();
  snprintf(numbers, sizeof(numbers), "%d %d", flags, child_process_id);
  if (directory != AT_FDCWD) snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", directory);
  if (path[0] != '/' && readlink(link_path, base, sizeof(base) - 1) < 0) return;
  const char* fields[] = {numbers, write_stamp, base, path};
  struct iovec parts[4];
  for (int index = 0; index < 4; ++index)
    parts[index] = (struct iovec){(void*)fields[index], strlen(fields[index]) + 1};
  const int log = (int)syscall(SYS_openat, AT_FDCWD, log_path, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (log < 0 || writev(log, parts, 4) < 0) perror("cannot log an opened file");
  if (log >= 0) close(log);
}

// Precedes the access. Returns whether a solver is about to create the file.
static bool log_access(int directory, const char* path, int flags) {
  struct stat log_status, status;
  if (stat(log_path, &log_status) != 0) return false;
  const bool is_solver = log_status.st_mode == (S_IFREG | PARAREAL_LOG_MODE_SOLVER) &&
                         log_status.st_size < kMaxSolverLogSizeBytes;
  if (!is_solver && log_status.st_mode != (S_IFREG | PARAREAL_LOG_MODE_CONSTRUCTOR)) return false;
  const bool exists = fstatat(directory, path, &status, 0) == 0;
  if (exists ? !S_ISREG(status.st_mode) : !(flags & O_CREAT)) return false;
  if (is_solver && exists && !(flags & O_TRUNC)) return false;
  char write_stamp[96] = "";  // As read_write_stamp formats it.
  if (exists) {
    snprintf(write_stamp, sizeof(write_stamp), "%ju %jd %jd %ld", (uintmax_t)status.st_ino,
             (intmax_t)status.st_size, (intmax_t)status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  }
  write_entry(directory, path, flags, write_stamp);
  return is_solver;
}

static bool trace_access(int directory, const char* path, int flags) {
  const int error_number = errno;
  const bool is_solver_output = log_access(directory, path, flags);
  errno = error_number;
  return is_solver_output;
}

// Another worker's constructor may read the file before this solve ends.
static int mark_output(bool is_solver_output, int descriptor) {
  if (!is_solver_output || descriptor < 0) return descriptor;
  const int error_number = errno;
  fsetxattr(descriptor, PARAREAL_ORIGIN_ATTRIBUTE, PARAREAL_RUNNING_SOLVER_ORIGIN,
            strlen(PARAREAL_RUNNING_SOLVER_ORIGIN), 0);
  errno = error_number;
  return descriptor;
}

static int get_stream_flags(const char* mode) {
  if (mode[0] != 'r') return O_WRONLY | O_CREAT | (mode[0] == 'w' ? O_TRUNC : 0);
  return strchr(mode, '+') ? O_RDWR : O_RDONLY;
}

static mode_t read_mode(int flags, va_list arguments) {
  return (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
}

#define FIND_NEXT(function) ((__typeof__(&(function)))dlsym(RTLD_NEXT, #function))

// Each function has a twin with the suffix 64. Fortified code calls those that end in _2.
#define DEFINE_WRAPPERS(suffix)                                                                \
  int openat##suffix(int directory, const char* path, int flags, ...) {                        \
    va_list arguments;                                                                         \
    va_start(arguments, flags);                                                                \
    const mode_t mode = read_mode(flags, arguments);                                           \
    va_end(arguments);                                                                         \
    const bool is_output = trace_access(directory, path, flags);                               \
    return mark_output(is_output, FIND_NEXT(openat##suffix)(directory, path, flags, mode));    \
  }                                                                                            \
  int open##suffix(const char* path, int flags, ...) {                                         \
    va_list arguments;                                                                         \
    va_start(arguments, flags);                                                                \
    const mode_t mode = read_mode(flags, arguments);                                           \
    va_end(arguments);                                                                         \
    const bool is_output = trace_access(AT_FDCWD, path, flags);                                \
    return mark_output(is_output, FIND_NEXT(open##suffix)(path, flags, mode));                 \
  }                                                                                            \
  int __openat##suffix##_2(int directory, const char* path, int flags) {                       \
    return openat##suffix(directory, path, flags, 0);                                          \
  }                                                                                            \
  int __open##suffix##_2(const char* path, int flags) { return open##suffix(path, flags, 0); } \
  FILE* fopen##suffix(const char* path, const char* mode) {                                    \
    const bool is_output = trace_access(AT_FDCWD, path, get_stream_flags(mode));               \
    FILE* stream = FIND_NEXT(fopen##suffix)(path, mode);                                       \
    if (stream != NULL) mark_output(is_output, fileno(stream));                                \
    return stream;                                                                             \
  }

DEFINE_WRAPPERS()
DEFINE_WRAPPERS(64)

static void trace_rename(int old_directory, const char* old_path, int directory, const char* path) {
  struct stat status;
  if (fstatat(old_directory, old_path, &status, AT_SYMLINK_NOFOLLOW) != 0 ||
      !S_ISREG(status.st_mode) || !trace_access(directory, path, PARAREAL_RENAME_FLAGS)) {
    return;
  }
  const int file = (int)syscall(SYS_openat, old_directory, old_path, O_RDONLY | O_CLOEXEC);
  if (file >= 0) close(mark_output(true, file));
}

int rename(const char* old_path, const char* path) {
  trace_rename(AT_FDCWD, old_path, AT_FDCWD, path);
  return FIND_NEXT(rename)(old_path, path);
}

int renameat(int old_directory, const char* old_path, int directory, const char* path) {
  trace_rename(old_directory, old_path, directory, path);
  return FIND_NEXT(renameat)(old_directory, old_path, directory, path);
}

int renameat2(int old_directory, const char* old_path, int directory, const char* path,
              unsigned flags) {
  trace_rename(old_directory, old_path, directory, path);
  return FIND_NEXT(renameat2)(old_directory, old_path, directory, path, flags);
}
