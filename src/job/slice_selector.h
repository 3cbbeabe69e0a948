// The saved slice that a continuation or a restart file starts from. Clients and nodes select
// alike.
#pragma once

#include <optional>
#include <string>

#include "common/result.h"
#include "job/json_reader.h"

namespace parareal {

// A selector is a slice index or this value, which users write as "last".
inline constexpr int kLastSavedSlice = -1;

// Empty if `key` is absent.
std::optional<int> read_slice_selector(JsonReader& reader, const std::string& key);

// The index of the selected slice, if it is saved. kLastSavedSlice requires a run that has ended,
// so that a job means the same at any time.
Result<int> select_saved_slice(int selector, const std::string& run_id, int saved_count,
                               bool is_active);

}  // namespace parareal
