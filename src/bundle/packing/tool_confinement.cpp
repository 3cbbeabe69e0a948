#include "bundle/packing/tool_confinement.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <vector>

#include "common/file.h"

namespace parareal {
namespace {

// The rights of later Landlock versions, which older headers lack.
constexpr uint64_t kReferAccess = uint64_t{1} << 13;     // From version 2 on.
constexpr uint64_t kTruncateAccess = uint64_t{1} << 14;  // From version 3 on.
// The calls from fchmodat2 on, among them further ones that change attributes. A library that gets
// ENOSYS uses an older one.
constexpr uint32_t kFirstUnknownCallNumber = 452;

constexpr auto kRefusedCallNumbers = std::to_array<uint32_t>({SYS_socket,
                                                              SYS_socketpair,
                                                              SYS_io_uring_setup,
                                                              SYS_kill,
                                                              SYS_tkill,
                                                              SYS_tgkill,
                                                              SYS_rt_sigqueueinfo,
                                                              SYS_rt_tgsigqueueinfo,
                                                              SYS_pidfd_send_signal,
                                                              SYS_pidfd_getfd,
                                                              SYS_ptrace,
                                                              SYS_process_vm_writev,
                                                              SYS_chmod,
                                                              SYS_fchmod,
                                                              SYS_fchmodat,
                                                              SYS_chown,
                                                              SYS_fchown,
                                                              SYS_lchown,
                                                              SYS_fchownat,
                                                              SYS_utime,
                                                              SYS_utimes,
                                                              SYS_futimesat,
                                                              SYS_utimensat,
                                                              SYS_setxattr,
                                                              SYS_lsetxattr,
                                                              SYS_fsetxattr,
                                                              SYS_removexattr,
                                                              SYS_lremovexattr,
                                                              SYS_fremovexattr,
                                                              SYS_truncate,
                                                              SYS_open_by_handle_at,
                                                              SYS_keyctl,
                                                              SYS_add_key,
                                                              SYS_request_key,
                                                              SYS_shmat,
                                                              SYS_unshare,
                                                              SYS_setns});

bool drop_capabilities() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return false;
  // Root in a container has only the second.
  const uint32_t kept_mask =
      sets[0].effective & (CAP_TO_MASK(CAP_DAC_READ_SEARCH) | CAP_TO_MASK(CAP_DAC_OVERRIDE));
  sets = {{{kept_mask, kept_mask, 0}, {}}};
  return syscall(SYS_capset, &header, sets.data()) == 0;
}

bool allow_access(const FileDescriptor& ruleset, const char* path, uint64_t access_mask) {
  const FileDescriptor file(open(path, O_PATH | O_CLOEXEC));
  const landlock_path_beneath_attr rule{access_mask, file.get()};
  return syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0) == 0;
}

bool restrict_writes(const std::filesystem::path& scratch_directory) {
  const auto version =
      syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
  if (version < 1) return true;
  constexpr uint64_t kReadAccess =
      LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR;
  const uint64_t write_mask = ((kReferAccess - 1) & ~kReadAccess) |
                              (version >= 2 ? kReferAccess : 0) |
                              (version >= 3 ? kTruncateAccess : 0);
  landlock_ruleset_attr attributes{};
  attributes.handled_access_fs = write_mask;
  const FileDescriptor ruleset(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &attributes, sizeof(attributes), 0)));
  return ruleset.get() >= 0 &&
         allow_access(ruleset, "/dev/null",
                      write_mask & (LANDLOCK_ACCESS_FS_WRITE_FILE | kTruncateAccess)) &&
         (scratch_directory.empty() ||
          allow_access(ruleset, scratch_directory.c_str(), write_mask)) &&
         syscall(SYS_landlock_restrict_self, ruleset.get(), 0) == 0;
}

bool restrict_system_calls() {
  std::vector<sock_filter> filter = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kFirstUnknownCallNumber, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS)};
  const auto refuse_call = [&filter](uint32_t number, uint32_t error_number) {
    filter.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1));
    filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_number));
  };
  for (const uint32_t number : kRefusedCallNumbers) refuse_call(number, EPERM);
  refuse_call(SYS_ioctl, ENOTTY);  // It could write to the caller's terminal.
  filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  // EINVAL: the kernel, or an emulator, has no such filters.
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0 || errno == EINVAL;
}

}  // namespace

Result<void> confine_thread(const std::filesystem::path& scratch_directory) {
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && drop_capabilities() &&
      restrict_writes(scratch_directory) && restrict_system_calls()) {
    return {};
  }
  return make_errno_error("confine", "the tools that list a model's files");
}

}  // namespace parareal
