// The file, outside the data directory, in which a node keeps its MemberList.
#pragma once

#include <filesystem>

#include "common/result.h"
#include "protocol/core/environment.h"

namespace parareal {

// A missing file has no addresses. Fails with kDataLoss for damage or a later format version.
Result<MemberList> read_member_file(const std::filesystem::path& path);
// Atomic and durable. Blocks; call it off the event loop.
Result<void> write_member_file(const std::filesystem::path& path, const MemberList& member_list);

}  // namespace parareal
