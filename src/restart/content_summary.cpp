#include "restart/content_summary.h"

#include <algorithm>

#include "common/digest.h"
#include "netcdf_library/lazy_library.h"
#include "restart/binary_file.h"
#include "restart/netcdf_file.h"
#include "restart/value_comparison.h"

namespace parareal::restart {
namespace {

// The errors of these visitors only end the iteration.
const Error kEndOfSearch{ErrorCode::kConflict, ""};

Result<ContentSummary> summarize_raw_content(const LaunchFile& file) {
  int64_t line_count = 0;
  const Result<void> outcome =
      visit_file_blocks(file, [&](std::string_view bytes, int64_t) -> Result<void> {
        line_count += std::ranges::count(bytes, '\n');
        return bytes.find('\0') == std::string_view::npos ? Result<void>() : kEndOfSearch;
      });
  if (outcome) return ContentSummary{"", line_count};
  if (outcome.error().code != kEndOfSearch.code) return outcome.error();
  std::error_code error;
  return ContentSummary{"", static_cast<int64_t>(std::filesystem::file_size(file.path, error))};
}

Result<bool> has_written_value(const NetcdfVariable& variable) {
  if (variable.type == NC_STRING) return variable.get_extent().count_values() > 0;
  size_t value_size_bytes = 0;
  nc_inq_type(variable.group_id, variable.type, nullptr, &value_size_bytes);
  std::string fill_value(value_size_bytes, '\0');
  nc_inq_var_fill(variable.group_id, variable.id, nullptr, static_cast<void*>(fill_value.data()));
  const Result<void> outcome =
      variable.visit_blocks(variable.get_extent(), [&](const Hyperslab& block) -> Result<void> {
        const Result<std::string> bytes = variable.read_bytes(block);
        RETURN_IF_ERROR(bytes);
        for (size_t offset = 0; offset < bytes->size(); offset += value_size_bytes) {
          if (bytes->compare(offset, value_size_bytes, fill_value) != 0) return kEndOfSearch;
        }
        return {};
      });
  if (!outcome && outcome.error().code != kEndOfSearch.code) return outcome.error();
  return !outcome;
}

Result<RecordSummary> summarize_record(const NetcdfFile& file, bool is_last) {
  RecordSummary summary;
  for (const NetcdfVariable& variable : file.get_variables()) {
    const Result<std::vector<double>> times = read_record_times(file, variable);
    RETURN_IF_ERROR(times);
    if (times->empty()) continue;
    const size_t index = is_last ? times->size() - 1 : 0;
    const double time = (*times)[index];
    if (summary.digest.empty() || (is_last ? time > summary.time : time < summary.time))
      summary = {time, ""};
    if (time != summary.time) continue;
    const Result<Digest> digest = compute_field_digest(variable, variable.get_record(index),
                                                       read_encoding_attributes(variable, {}));
    RETURN_IF_ERROR(digest);
    summary.digest = compute_digest(summary.digest + *digest);
  }
  return summary;
}

}  // namespace

Result<ContentSummary> summarize_content(const LaunchFile& file) {
  const Result<std::unique_ptr<NetcdfFile>> netcdf = NetcdfFile::open(file);
  RETURN_IF_ERROR(netcdf);
  if (*netcdf == nullptr) return summarize_raw_content(file);
  std::string layout;
  int64_t record_count = 0;
  for (const auto& [name, attribute] : read_attributes(**netcdf)) layout += name + '\n';
  for (const NetcdfVariable& variable : (*netcdf)->get_variables()) {
    const Result<bool> has_value = has_written_value(variable);
    RETURN_IF_ERROR(has_value);
    if (*has_value) layout += variable.name + '\n';
    if (variable.has_records) record_count += static_cast<int64_t>(variable.shape[0]);
  }
  const Result<RecordSummary> first_record = summarize_record(**netcdf, /*is_last=*/false);
  RETURN_IF_ERROR(first_record);
  const Result<RecordSummary> last_record = summarize_record(**netcdf, /*is_last=*/true);
  RETURN_IF_ERROR(last_record);
  return ContentSummary{compute_digest(layout), record_count, *first_record, *last_record};
}

}  // namespace parareal::restart
