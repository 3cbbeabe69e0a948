#include "netcdf/input/model_inputs.h"

#include <fmt/ranges.h>
#include <parareal/model.h>

#include <algorithm>

#include "common/input_parts.h"
#include "common/limits.h"
#include "netcdf/file/text.h"
#include "netcdf/file/value_mask.h"
#include "netcdf/input/input_report.h"

namespace parareal::netcdf {
namespace {

using nlohmann::json;

constexpr int64_t kMaxValueCount = kMaxBlobSizeBytes / sizeof(double);

InputResult<void> add_plain_input(const InputOptions& options, ModelInputs& result) {
  for (const auto& [key, source] : options.key_sources) {
    if (is_one_of(key, {"path", "variable", "missing_value", "use_valid_range"})) continue;
    return make_error(ErrorCode::kInvalidArgument, "the key {} applies only to ocean-heat", key);
  }
  if (options.matched_paths.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the path matches {} files; only ocean-heat reads more than 1",
                      options.matched_paths.size());
  }
  const Result<std::unique_ptr<Dataset>> dataset = Dataset::open(options.matched_paths.front());
  RETURN_IF_ERROR(dataset);
  const Result<Variable> variable = (*dataset)->get_variable(options.variable);
  RETURN_IF_ERROR(variable);
  std::vector<int64_t> shape;
  std::ranges::transform(variable->get_dimensions(), std::back_inserter(shape), &Dimension::length);
  if (shape.empty() || shape.size() > PARAREAL_MAX_RANK) {
    return make_error(ErrorCode::kInvalidArgument, "{} dimensions; expected 1 to {}", shape.size(),
                      PARAREAL_MAX_RANK);
  }
  RETURN_IF_ERROR(check_input_size(shape));
  Result<std::vector<double>> values = variable->read_all_values();
  RETURN_IF_ERROR(values);
  RETURN_IF_ERROR(ValueMask(*variable, options, kUnboundedInterval).mask_values(*values));
  ValueSummary summary;
  summary.add_record("", *values, {});
  result.report["inputs"][options.name] = describe_variable(
      options, {{"missing_values", describe_missing_values(*variable, options)}}, summary);
  result.arrays[options.name] = {shape, *std::move(values)};
  return {};
}

Result<void> add_plain_inputs(const json& tables, KeyResolver& keys, ModelInputs& result) {
  for (const auto& entry : tables.items()) {
    RETURN_IF_ERROR(keys.run_step([&](bool) -> InputResult<void> {
      const Result<InputOptions> options = keys.get_options(entry.key());
      RETURN_IF_ERROR(options);
      const InputResult<void> status = add_plain_input(*options, result);
      return status ? status : add_input_context(*options, status.error());
    }));
  }
  return {};
}

}  // namespace

Result<void> check_input_size(std::span<const int64_t> shape, bool can_split) {
  const int64_t max_value_count = can_split ? kMaxSplitValueCount : kMaxValueCount;
  double value_count = 1;
  for (const int64_t length : shape) value_count *= static_cast<double>(length);
  if (value_count <= max_value_count) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the array has {} values; expected at most {} in total: select a smaller or "
                    "coarser model.region, or fewer records with time_index",
                    fmt::join(shape, " x "), max_value_count);
}

Result<ModelInputs> read_model_inputs(json& model_table, const std::filesystem::path& job_directory,
                                      const InputReader& read) {
  const json tables = model_table.value("inputs", json::object());
  if (!tables.is_object())
    return make_error(ErrorCode::kInvalidArgument, "model.inputs={}; expected a table",
                      tables.dump());
  KeyResolver keys(model_table, job_directory);
  model_table.erase("inputs");
  ModelInputs result;
  const Result<void> status = read(tables, keys, result);
  result.missing_keys = keys.get_missing_keys();
  if (status) return result;
  return result.missing_keys.empty() ? status.error()
                                     : refuse_missing_keys(result.missing_keys, status);
}

Result<ModelInputs> read_plain_inputs(json& model_table,
                                      const std::filesystem::path& job_directory) {
  return read_model_inputs(model_table, job_directory, add_plain_inputs);
}

}  // namespace parareal::netcdf
