// The job key deliver_to, "STORE" or "STORE/PREFIX", and the keys that it gives a run.
#pragma once

#include <string>
#include <string_view>

#include "job/json_reader.h"

namespace parareal {

inline constexpr std::string_view kPortableNameExpectation =
    "1 to 64 letters, digits, '-', '_' or '.', not starting with '.'";
bool is_portable_name(std::string_view name);

// Empty if the key is absent. Removes a trailing slash.
std::string read_delivery_target(JsonReader& reader);

// PREFIX/NAME-RUN_ID.zarr, or .files for a command model, in which NAME is a portable form of
// `run_name`. No such key lies within another run's.
std::string format_delivery_key(std::string_view target, std::string_view run_name,
                                std::string_view run_id, bool is_command_model);

}  // namespace parareal
