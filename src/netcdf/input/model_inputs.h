// The arrays that a job's [model.inputs] table refers to, read from NetCDF files.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "netcdf/input/key_resolver.h"
#include "netcdf/input/record_stream.h"

namespace parareal::netcdf {

// A row-major array in which NaN marks a missing value.
struct InputArray {
  std::vector<int64_t> shape;
  std::vector<double> values;
};

using InputArrays = std::map<std::string, InputArray>;

struct ModelInputs {
  InputArrays arrays;
  // If there are any, the job must be refused: everything else assumes the first choice of each.
  std::vector<InputError> missing_keys;
  // The error that remains with those choices. The following members are then incomplete.
  Result<void> status;
  // The date of the initial state, if an input gives one. An error applies only to a job that uses
  // the date.
  InputResult<Decision> initial_date = Decision();
  nlohmann::json report = nlohmann::json::object();  // See input_report.h.
};

// Fails if an array of this shape exceeds the size limit of a blob.
Result<void> check_input_size(std::span<const int64_t> shape);

// Receives the inputs that are streamed, in place of ModelInputs::arrays: those that exceed a blob.
struct SeriesConsumer {
  // `arrays` has the inputs that were read before. It is called again for the same inputs after a
  // missing key. If it is null, nothing is streamed.
  std::function<Result<void>(const RecordStreams& streams, const InputArrays& arrays,
                             bool has_missing_keys)>
      consume;
  bool is_import = false;  // Currents and dated inputs of any size are then streamed too.
};

using InputReader = std::function<Result<void>(const nlohmann::json& tables, KeyResolver& keys,
                                               ModelInputs& result)>;

// Removes the key `inputs` from `model_table`, a job's [model] table, and calls `read` with it.
// Paths are relative to `job_directory`. An error after a missing key is ModelInputs::status.
Result<ModelInputs> read_model_inputs(nlohmann::json& model_table,
                                      const std::filesystem::path& job_directory,
                                      const InputReader& read);

// As read_model_inputs, with each variable unpacked, in the file's axis order and units.
Result<ModelInputs> read_plain_inputs(nlohmann::json& model_table,
                                      const std::filesystem::path& job_directory,
                                      const SeriesConsumer& series = {});

}  // namespace parareal::netcdf
