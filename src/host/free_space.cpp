#include "host/free_space.h"

#include <fcntl.h>
#include <sys/quota.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <vector>

#include "common/file.h"

namespace parareal::host {
namespace {

namespace fs = std::filesystem;

// A file system refuses writes before its last block is used.
constexpr uint64_t kMinFreeSizeBytes = uint64_t{8} << 20;
constexpr uint64_t kMinFreeInodeCount = 8;
constexpr size_t kProbeSizeBytes = size_t{64} << 10;

struct Capacity {
  uint64_t total;  // 0 is no limit.
  uint64_t available;
};

Result<void> check_capacity(const char* subject, const fs::path& directory, Capacity bytes,
                            Capacity inodes) {
  if (bytes.available >= std::min(kMinFreeSizeBytes, bytes.total / 100) &&
      (inodes.total == 0 || inodes.available >= kMinFreeInodeCount)) {
    return {};
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "the {} of TMPDIR={} was full, with {} free bytes and {} free inodes, so the "
                    "command's files may be incomplete",
                    subject, directory.parent_path().string(), bytes.available, inodes.available);
}

// The soft limit applies from `grace_end_time_s` on, unless that is 0. A hard limit that has been
// exceeded is not enforced.
Capacity get_quota_capacity(uint64_t used, uint64_t hard_limit, uint64_t soft_limit,
                            uint64_t grace_end_time_s) {
  const bool is_soft = soft_limit > 0 && grace_end_time_s > 0 &&
                       grace_end_time_s <= static_cast<uint64_t>(std::time(nullptr));
  if (is_soft) return {soft_limit, soft_limit - std::min(soft_limit, used)};
  return used <= hard_limit ? Capacity{hard_limit, hard_limit - used} : Capacity{0, 0};
}

}  // namespace

Result<void> check_free_space(const fs::path& directory) {
  const Result<FileDescriptor> file = open_file(directory, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(file);
  struct statvfs status{};
  if (fstatvfs(file->get(), &status) != 0) return make_errno_error("stat", directory);
  RETURN_IF_ERROR(
      check_capacity("file system", directory,
                     {status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize},
                     {status.f_files, status.f_favail}));
  // statvfs shows only a project's quota. The call fails if the file system has none of that type.
  for (const auto& [type, id] : {std::pair(USRQUOTA, geteuid()), std::pair(GRPQUOTA, getegid())}) {
    dqblk quota{};
    if (syscall(SYS_quotactl_fd, file->get(), QCMD(unsigned{Q_GETQUOTA}, type), id, &quota) != 0)
      continue;
    RETURN_IF_ERROR(
        check_capacity("quota", directory,
                       get_quota_capacity(quota.dqb_curspace, quota.dqb_bhardlimit * QIF_DQBLKSIZE,
                                          quota.dqb_bsoftlimit * QIF_DQBLKSIZE, quota.dqb_btime),
                       get_quota_capacity(quota.dqb_curinodes, quota.dqb_ihardlimit,
                                          quota.dqb_isoftlimit, quota.dqb_itime)));
  }
  return {};
}

Result<void> probe_free_space(const fs::path& directory) {
  const fs::path path = add_temporary_suffix(directory / "probe");
  const Result<void> outcome = write_new_file(path, std::vector<std::byte>(kProbeSizeBytes));
  unlink(path.c_str());
  return outcome;
}

}  // namespace parareal::host
