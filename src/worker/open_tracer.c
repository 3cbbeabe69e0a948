// A library that is preloaded into a model's interpreter to report the files that it opens.
// Python's audit events miss those of C libraries, such as netCDF, HDF5 and SQLite.
#undef _FORTIFY_SOURCE
#undef _FILE_OFFSET_BITS
#undef _TIME_BITS
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static _Atomic int log_descriptor = -1;
static _Atomic pid_t traced_process_id;

// Traces this process, but not its children, into `descriptor`. -1 stops tracing.
void parareal_trace_opens(int descriptor) {
  traced_process_id = getpid();
  log_descriptor = descriptor;
}

// Writes four null-terminated fields: the flags, the write stamp of model_files.cpp before the file
// is opened, the base directory, and the path.
static void log_open(int directory, const char* path, int flags) {
  if (log_descriptor < 0 || traced_process_id != getpid()) return;
  struct stat status;
  char flags_text[16], write_stamp[96] = "", link_path[32] = "/proc/self/cwd", base[PATH_MAX] = "";
  snprintf(flags_text, sizeof(flags_text), "%d", flags);
  if (fstatat(directory, path, &status, 0) == 0) {
    if (!S_ISREG(status.st_mode)) return;
    snprintf(write_stamp, sizeof(write_stamp), "%ju %jd %jd %ld", (uintmax_t)status.st_ino,
             (intmax_t)status.st_size, (intmax_t)status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  }
  if (directory != AT_FDCWD) snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", directory);
  if (path[0] != '/' && readlink(link_path, base, sizeof(base) - 1) < 0) return;
  const char* fields[] = {flags_text, write_stamp, base, path};
  struct iovec parts[4];
  for (int index = 0; index < 4; ++index)
    parts[index] = (struct iovec){(void*)fields[index], strlen(fields[index]) + 1};
  if (writev(log_descriptor, parts, 4) < 0) perror("cannot log an opened file");
}

static int get_stream_flags(const char* mode) {
  if (mode[0] != 'r') return O_WRONLY | O_CREAT;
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
    log_open(directory, path, flags);                                                          \
    return FIND_NEXT(openat##suffix)(directory, path, flags, mode);                            \
  }                                                                                            \
  int open##suffix(const char* path, int flags, ...) {                                         \
    va_list arguments;                                                                         \
    va_start(arguments, flags);                                                                \
    const mode_t mode = read_mode(flags, arguments);                                           \
    va_end(arguments);                                                                         \
    log_open(AT_FDCWD, path, flags);                                                           \
    return FIND_NEXT(open##suffix)(path, flags, mode);                                         \
  }                                                                                            \
  int __openat##suffix##_2(int directory, const char* path, int flags) {                       \
    return openat##suffix(directory, path, flags, 0);                                          \
  }                                                                                            \
  int __open##suffix##_2(const char* path, int flags) { return open##suffix(path, flags, 0); } \
  FILE* fopen##suffix(const char* path, const char* mode) {                                    \
    log_open(AT_FDCWD, path, get_stream_flags(mode));                                          \
    return FIND_NEXT(fopen##suffix)(path, mode);                                               \
  }

DEFINE_WRAPPERS()
DEFINE_WRAPPERS(64)
