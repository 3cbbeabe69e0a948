// Reads the NetCDF inputs of a batch of jobs, once for all jobs that select the same fields.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/jobs/loaded_job.h"
#include "netcdf/input/model_inputs.h"

namespace parareal::cli {

class InputCache {
 public:
  // Receives the keys name, inputs and region of a [model] table, and removes those that it reads.
  using Reader = std::function<Result<netcdf::ModelInputs>(nlohmann::json& selection)>;

  // Adds the arrays, the missing keys and the report to `job`, and replaces the file references in
  // `model_table`, its [model] table, by their digests. The result holds no arrays. `grid` has any
  // arrays on which `read` depends.
  Result<netcdf::ModelInputs> read_inputs(nlohmann::json& model_table,
                                          const std::filesystem::path& job_directory,
                                          const Reader& read, LoadedJob& job,
                                          const netcdf::InputArrays& grid = {});
  // Replaces each array of `job` by an equal one of an earlier job, which saves its memory.
  void share_arrays(LoadedJob& job);

 private:
  using Arrays = decltype(LoadedJob::arrays);

  struct Entry {
    nlohmann::json model_table;  // The selection, with its file references replaced.
    Arrays arrays;
    netcdf::ModelInputs inputs;  // Without its arrays.
  };

  // By job directory, grid and selection: the keys of the [model] table that determine the arrays.
  std::map<std::pair<std::filesystem::path, nlohmann::json>, Entry> entries_;
  Arrays shared_arrays_;
};

}  // namespace parareal::cli
