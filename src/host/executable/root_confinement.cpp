#include "host/executable/root_confinement.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

namespace parareal::host {
namespace {

// Those that bubblewrap's --dev binds.
constexpr std::array kDevicePaths{"/dev/null",   "/dev/zero",    "/dev/full",
                                  "/dev/random", "/dev/urandom", "/dev/tty"};

bool write_text(const char* path, const std::string& text) {
  const int file = open(path, O_WRONLY);
  return file >= 0 && write(file, text.data(), text.size()) == std::ssize(text) && close(file) == 0;
}

// Root in a container may lack CAP_SYS_ADMIN, which a user namespace then gives it.
bool enter_mount_namespace() {
  const std::string group_map = "0 " + std::to_string(getegid()) + " 1";
  if (unshare(CLONE_NEWNS) != 0 &&
      (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0 || !write_text("/proc/self/setgroups", "deny") ||
       !write_text("/proc/self/uid_map", "0 0 1") ||
       !write_text("/proc/self/gid_map", group_map))) {
    return false;
  }
  return mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0;
}

// A device on a read-only mount can be written, but its mode, owner and times cannot be changed.
bool protect_device(const char* path) {
  struct statvfs status{};
  if (statvfs(path, &status) != 0 || mount(path, path, nullptr, MS_BIND, nullptr) != 0)
    return false;
  // A user namespace may not clear these flags, whose values are those of mount(2).
  const auto kept_flags = status.f_flag & (ST_NOSUID | ST_NODEV | ST_NOEXEC);
  return mount(nullptr, path, nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY | kept_flags, nullptr) == 0;
}

// The inherited descriptors of /dev/null belong to the writable mount.
bool reopen_null_descriptors() {
  const int file = open("/dev/null", O_RDONLY | O_CLOEXEC);
  for (int descriptor = 0; descriptor < file; ++descriptor) {
    struct stat status{};
    if (fstat(descriptor, &status) != 0 || (S_ISCHR(status.st_mode) && dup2(file, descriptor) < 0))
      return false;
  }
  return file >= 0;
}

// In a namespace of its own, a model could mount the machine's control groups. Returns a descriptor
// from which bubblewrap reads a seccomp program that refuses this, or -1.
int create_mount_filter() {
  constexpr unsigned kX32SystemCallBit = 0x40000000;
  constexpr unsigned kI386MountNumber = 21;
  const auto filter = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 2, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kI386MountNumber, 5, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, ~kX32SystemCallBit),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mount, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsopen, 1, 0),  // Equal on all architectures.
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
  });
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || write(ends[1], filter.data(), sizeof(filter)) != sizeof(filter))
    return -1;
  close(ends[1]);
  return ends[0];
}

}  // namespace

int execute_confined_sandbox(char** arguments) {
  bool is_confined = enter_mount_namespace();
  for (const char* path : kDevicePaths) is_confined = is_confined && protect_device(path);
  const int filter = is_confined && reopen_null_descriptors() ? create_mount_filter() : -1;
  if (filter < 0) {
    std::perror("error: cannot protect the machine's devices from a model that root starts");
    return EXIT_FAILURE;
  }
  std::string option = "--seccomp";
  std::string descriptor = std::to_string(filter);
  std::vector<char*> command{arguments[0], option.data(), descriptor.data()};
  while (*++arguments != nullptr) command.push_back(*arguments);
  command.push_back(nullptr);
  execv(command[0], command.data());
  std::perror(command[0]);
  return EXIT_FAILURE;
}

}  // namespace parareal::host
