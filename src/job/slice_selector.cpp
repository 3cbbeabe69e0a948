#include "job/slice_selector.h"

#include <boost/algorithm/string/predicate.hpp>

#include "common/limits.h"

namespace parareal {

std::optional<int> read_slice_selector(JsonReader& reader, const std::string& key) {
  const nlohmann::json* value = reader.get_value(key);
  if (value == nullptr) return std::nullopt;
  if (value->is_string() && boost::iequals(value->get<std::string>(), "last"))
    return kLastSavedSlice;
  if (const auto index = convert_to_integer(*value, 0, kMaxSliceCount - 1))
    return static_cast<int>(*index);
  reader.refuse_value(key,
                      fmt::format("a slice index from 0 to {}, or \"last\"", kMaxSliceCount - 1));
  return std::nullopt;
}

Result<int> select_saved_slice(int selector, const std::string& run_id, int saved_count,
                               bool is_active) {
  if (saved_count == 0)
    return make_error(ErrorCode::kConflict, "run {} has no saved slice", run_id);
  if (selector >= saved_count) {
    return make_error(ErrorCode::kConflict,
                      "slice={} of run {} is not saved; expected an index from 0 to {}", selector,
                      run_id, saved_count - 1);
  }
  if (selector != kLastSavedSlice) return selector;
  if (!is_active) return saved_count - 1;
  return make_error(ErrorCode::kConflict,
                    "slice=\"last\" is ambiguous while run {} is active; expected an index from 0 "
                    "to {}, or a run that has ended",
                    run_id, saved_count - 1);
}

}  // namespace parareal
