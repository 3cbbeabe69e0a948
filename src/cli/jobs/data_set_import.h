// Stores the inputs of a job file as a data set.
#pragma once

#include <filesystem>
#include <optional>

#include "cli/client/connection.h"

namespace parareal::cli {

// Returns the data set's status, with uploaded_bytes.
Result<nlohmann::json> import_data_set(Connection& connection, const std::filesystem::path& path,
                                       const std::optional<std::string>& name,
                                       std::optional<int> copy_count);

}  // namespace parareal::cli
