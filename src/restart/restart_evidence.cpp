#include "restart/restart_evidence.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <set>

#include "common/digest.h"
#include "restart/output_kinds.h"
#include "restart/slice_boundary.h"

namespace parareal::restart {
namespace {

using Series = pb::RestartEvidence::Series;
using SliceEnd = pb::RestartEvidence::SliceEnd;

constexpr uint64_t kStateKey = 0;
constexpr size_t kMaxSeriesCount = 16384;

template <typename Hash>
Hash compute_hash(const std::string& text) {
  Hash hash = 0;
  std::memcpy(&hash, compute_digest(text).data(), sizeof(hash));
  return hash;
}

// What one launch has written of a series.
struct SeriesContent {
  std::string name = "the state";
  int64_t max_size = 0;
  // Of each file: its size, and the steps in its name, counted from the launch's start.
  std::multiset<std::vector<int64_t>> entries{};
};

std::map<uint64_t, SeriesContent> group_by_series(std::span<const LaunchFile> outputs,
                                                  int64_t start_step, int64_t end_step) {
  std::map<uint64_t, SeriesContent> contents{{kStateKey, {}}};
  for (const LaunchFile& file : outputs) {
    SeriesContent& content = contents[compute_series_key(file)];
    content.name = file.name;
    content.max_size = std::max(content.max_size, file.content.size);
    std::vector<int64_t> entry{file.content.size};
    for (const int64_t number : list_varying_integers(file)) {
      if (start_step <= number && number <= end_step) entry.push_back(number - start_step);
    }
    content.entries.insert(entry);
  }
  return contents;
}

// Equal slices write equal signatures while they keep their phase in the model's period. A change
// may have come before or after this slice's start, so both it and the next are compared. If those
// pass, the phase does not matter. Returns whether this slice must be compared.
bool track_phase(Series& series, int64_t step_count, const SeriesContent& content) {
  std::multiset<std::vector<int64_t>> name_entries;
  for (const std::vector<int64_t>& entry : content.entries)
    name_entries.emplace(entry.begin() + 1, entry.end());
  const auto signature = compute_hash<uint32_t>(fmt::to_string(fmt::join(content.entries, "")));
  const auto name_signature = compute_hash<uint32_t>(fmt::to_string(fmt::join(name_entries, "")));
  if (series.signature_step_count() != step_count) {
    series.set_signature_step_count(step_count);
    series.set_signature(signature);
    series.set_name_signature(name_signature);
  }
  bool is_shifted = false;
  const auto advance_regularity = [&](Series::Regularity regularity, bool is_equal) {
    if (regularity == Series::REGULARITY_REGULAR && is_equal) return regularity;
    is_shifted |= regularity != Series::REGULARITY_IRRELEVANT;
    return regularity == Series::REGULARITY_REGULAR ? Series::REGULARITY_SHIFTED
                                                    : Series::REGULARITY_IRRELEVANT;
  };
  series.set_regularity(advance_regularity(series.regularity(), series.signature() == signature));
  series.set_name_regularity(
      advance_regularity(series.name_regularity(), series.name_signature() == name_signature));
  return is_shifted;
}

}  // namespace

uint64_t compute_evidence_key(const std::string& text) { return compute_hash<uint64_t>(text); }

uint64_t compute_series_key(const LaunchFile& output) {
  return compute_evidence_key(output.kind + '\0' + output.content.layout);
}

Result<void> RestartEvidence::load(const std::string& bytes) {
  pb::RestartEvidence message;
  if (!message.ParseFromString(bytes))
    return make_error(ErrorCode::kInvalidArgument, "the task's restart_evidence is malformed");
  for (const Series& series : message.series()) series_[series.key()] = series;
  for (const SliceEnd& end : message.slice_ends()) slice_ends_[end.kind_key()] = end;
  next_restart = message.next_restart();
  has_carried_files = message.has_carried_files();
  return {};
}

Result<std::string> RestartEvidence::serialize() const {
  if (series_.size() > kMaxSeriesCount) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the outputs have {} combinations of a kind and the names of NetCDF variables "
        "and attributes; expected at most {}",
        series_.size(), kMaxSeriesCount);
  }
  pb::RestartEvidence message;
  message.set_is_present(true);
  for (const auto& [key, series] : series_) {
    *message.add_series() = series;
    message.mutable_series()->rbegin()->set_key(key);
  }
  for (const auto& [key, end] : slice_ends_) *message.add_slice_ends() = end;
  if (next_restart.step() != 0) *message.mutable_next_restart() = next_restart;
  message.set_has_carried_files(has_carried_files);
  return message.SerializeAsString();
}

void RestartEvidence::add_comparison(std::span<const int64_t> restart_steps,
                                     std::span<const LaunchFile> outputs) {
  for (const auto& [key, content] : group_by_series(outputs, 0, 0)) {
    Series& series = series_[key];
    if (series.restart_divisor() == 0) {
      series.set_calendar_periods(calendar_.list_starting_periods(restart_steps.back()));
      series.set_compared_size(content.max_size);
    }
    if (series.compared_size() != content.max_size) series.set_has_varying_size(true);
    for (const int64_t step : restart_steps) {
      series.set_restart_divisor(std::gcd(series.restart_divisor(), step));
      if (series.calendar_periods() != 0)
        series.set_calendar_periods(series.calendar_periods() &
                                    calendar_.list_starting_periods(step));
    }
  }
}

Result<void> RestartEvidence::set_slice_end(int64_t end_step, std::span<const LaunchFile> outputs) {
  const auto boundary_outputs = find_boundary_outputs(outputs, SliceSide::kEnd, end_step);
  RETURN_IF_ERROR(boundary_outputs);
  std::erase_if(slice_ends_, [](const auto& entry) { return !entry.second.is_compared(); });
  for (const auto& [kind, output] : *boundary_outputs) {
    SliceEnd end;
    end.set_kind_key(compute_evidence_key(kind));
    end.set_position(compute_evidence_key(output.position));
    end.set_digest(compute_evidence_key(output.digest));
    slice_ends_.try_emplace(end.kind_key(), end);
  }
  return {};
}

// The comparison decides whether a difference matters, as that of a declared variable does not.
Result<std::string> RestartEvidence::compare_slice_start(int64_t start_step,
                                                         std::span<const LaunchFile> outputs) {
  const auto boundary_outputs = find_boundary_outputs(outputs, SliceSide::kStart, start_step);
  RETURN_IF_ERROR(boundary_outputs);
  std::string different_kind;
  for (const auto& [kind, output] : *boundary_outputs) {
    const auto entry = slice_ends_.find(compute_evidence_key(kind));
    if (entry == slice_ends_.end()) continue;
    SliceEnd& end = entry->second;
    if (end.is_compared() || end.position() != compute_evidence_key(output.position) ||
        end.digest() == compute_evidence_key(output.digest)) {
      continue;
    }
    end.set_is_compared(true);
    different_kind = kind;
  }
  return different_kind;
}

Result<std::string> RestartEvidence::add_slice(int64_t start_step, int64_t end_step,
                                               std::span<const LaunchFile> outputs) {
  const uint32_t periods = calendar_.list_starting_periods(start_step);
  const Result<std::string> kind = compare_slice_start(start_step, outputs);
  RETURN_IF_ERROR(kind);
  RETURN_IF_ERROR(set_slice_end(end_step, outputs));
  std::string gap;
  if (!kind->empty())
    gap = fmt::format("{} begins with other values than the preceding slice has ended with", *kind);
  for (const auto& [key, content] : group_by_series(outputs, start_step, end_step)) {
    Series& series = series_[key];
    const bool is_shifted = track_phase(series, end_step - start_step, content);
    if (series.restart_divisor() <= 0 ||
        (!series.has_varying_size() && content.max_size > series.compared_size())) {
      gap = fmt::format("{} has content that was never compared after a restart", content.name);
    } else if ((series.calendar_periods() & ~periods) != 0) {
      gap = fmt::format("{} was compared only after restarts on other days of the calendar than {}",
                        content.name, format_date(calendar_.compute_date(start_step)));
    } else if (is_shifted || start_step % series.restart_divisor() != 0) {
      gap = fmt::format("{} was compared only after restarts at other steps of its period",
                        content.name);
    }
  }
  return gap;
}

}  // namespace parareal::restart
