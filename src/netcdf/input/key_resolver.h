// Finds all missing keys of a job. After each, it assumes that key's first choice and repeats the
// step that needed it, so the first choices are known to work together.
#pragma once

#include <nlohmann/json.hpp>

#include "netcdf/file/input_options.h"

namespace parareal::netcdf {

class KeyResolver {
 public:
  // `model_table` has the table `inputs`, and may have `region`.
  KeyResolver(nlohmann::json model_table, std::filesystem::path job_directory)
      : table_(std::move(model_table)), job_directory_(std::move(job_directory)) {}

  // Both include the assumed keys.
  Result<InputOptions> get_options(const std::string& name) const;
  Result<Region> get_region() const;
  const std::vector<InputError>& get_missing_keys() const { return missing_keys_; }

  // Calls `step` until it needs no further key. Its argument says whether a key was just assumed.
  Result<void> run_step(const std::function<InputResult<void>(bool has_new_key)>& step);

 private:
  bool is_assumed(const std::string& table_name, const std::string& key) const;

  nlohmann::json table_;
  std::filesystem::path job_directory_;
  std::vector<InputError> missing_keys_;
};

}  // namespace parareal::netcdf
