#include "restart/slice_boundary.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "restart/binary_file.h"
#include "restart/output_kinds.h"

namespace parareal::restart {
namespace {

using Files = std::vector<const LaunchFile*>;

std::optional<BoundaryOutput> find_boundary_records(const Files& files, SliceSide side) {
  std::map<double, std::string> digests_by_time;
  for (const LaunchFile* file : files) {
    const RecordSummary& record =
        side == SliceSide::kStart ? file->content.first_record : file->content.last_record;
    if (!record.digest.empty() && !std::isnan(record.time))
      digests_by_time[record.time] += record.digest;
  }
  if (digests_by_time.empty()) return std::nullopt;
  const auto& [time, digests] =
      side == SliceSide::kStart ? *digests_by_time.begin() : *digests_by_time.rbegin();
  return BoundaryOutput{fmt::to_string(time), compute_digest(digests)};
}

// Those that are named after `step`, or else the one with the first or last name.
Files select_boundary_files(const Files& files, SliceSide side, int64_t step) {
  Files selection;
  std::ranges::copy_if(files, std::back_inserter(selection), [&](const LaunchFile* file) {
    return std::ranges::count(list_varying_integers(*file), step) > 0;
  });
  // A single name may be that of a file which each launch replaces.
  if (!selection.empty() || (side == SliceSide::kEnd && files.size() == 1)) return selection;
  const auto [first, last] = std::ranges::minmax(
      files, {}, [](const LaunchFile* file) { return std::pair(file->name.size(), file->name); });
  return {side == SliceSide::kStart ? first : last};
}

}  // namespace

Result<std::map<std::string, BoundaryOutput>> find_boundary_outputs(
    std::span<const LaunchFile> outputs, SliceSide side, int64_t step) {
  std::map<std::string, Files> files_by_kind;
  for (const LaunchFile& file : outputs) files_by_kind[file.kind].push_back(&file);
  std::map<std::string, BoundaryOutput> boundary_outputs;
  for (const auto& [kind, files] : files_by_kind) {
    if (const std::optional<BoundaryOutput> records = find_boundary_records(files, side)) {
      boundary_outputs[kind] = *records;
      continue;
    }
    std::string names;
    DigestBuilder digest;
    for (const LaunchFile* file : select_boundary_files(files, side, step)) {
      names += file->name + '\0';
      RETURN_IF_ERROR(visit_file_blocks(*file, [&](std::string_view bytes, int64_t) {
        digest.append(std::as_bytes(std::span(bytes)));
        return Result<void>();
      }));
    }
    if (!names.empty()) boundary_outputs[kind] = {names, digest.finish()};
  }
  return boundary_outputs;
}

}  // namespace parareal::restart
