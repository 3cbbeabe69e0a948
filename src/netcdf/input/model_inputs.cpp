#include "netcdf/input/model_inputs.h"

#include <fmt/ranges.h>
#include <parareal/model.h>

#include <algorithm>
#include <numeric>

#include "common/limits.h"
#include "netcdf/file/text.h"
#include "netcdf/file/value_mask.h"
#include "netcdf/input/input_report.h"

namespace parareal::netcdf {
namespace {

using nlohmann::json;

constexpr int64_t kMaxValueCount = kMaxBlobSizeBytes / sizeof(double);

constexpr int64_t kBlockValueCount = int64_t{1} << 20;

InputResult<ValueSummary> stream_variable(const InputOptions& options, const Variable& variable,
                                          const std::vector<int64_t>& shape,
                                          const SeriesConsumer& series, bool has_missing_keys) {
  RecordStream stream{{shape.begin() + 1, shape.end()}, shape[0], {}, nullptr};
  RETURN_IF_ERROR(check_input_size(stream.record_shape));
  if (std::ranges::count(shape, 0) > 0)
    return make_error(ErrorCode::kInvalidArgument, "the variable has no values");
  const int64_t record_size =
      std::reduce(shape.begin() + 1, shape.end(), int64_t{1}, std::multiplies());
  const ValueMask mask(variable, options, kUnboundedInterval);
  std::vector<size_t> start(shape.size()), count(shape.begin(), shape.end());
  std::vector<double> block;
  std::span<const double> unread_values;
  ValueSummary summary;
  InputResult<void> status;
  stream.read_record = [&]() -> Result<std::vector<double>> {
    if (unread_values.empty()) {
      count[0] = std::clamp<size_t>(kBlockValueCount / record_size, 1, shape[0] - start[0]);
      Result<std::vector<double>> values = variable.read_values(start, count);
      RETURN_IF_ERROR(values);
      start[0] += count[0];
      unread_values = block = *std::move(values);
      status = mask.mask_values(block);
      if (!status) return Error{status.error().code, status.error().message};
      summary.add_record("", block, {});
    }
    const std::span record = unread_values.first(record_size);
    unread_values = unread_values.subspan(record_size);
    return std::vector(record.begin(), record.end());
  };
  const Result<void> consumed = series.consume({{options.name, stream}}, {}, has_missing_keys);
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(consumed);
  return summary;
}

InputResult<ValueSummary> read_variable(const InputOptions& options, const Variable& variable,
                                        const std::vector<int64_t>& shape, InputArrays& arrays) {
  RETURN_IF_ERROR(check_input_size(shape));
  Result<std::vector<double>> values = variable.read_all_values();
  RETURN_IF_ERROR(values);
  RETURN_IF_ERROR(ValueMask(variable, options, kUnboundedInterval).mask_values(*values));
  ValueSummary summary;
  summary.add_record("", *values, {});
  arrays[options.name] = {shape, *std::move(values)};
  return summary;
}

InputResult<void> add_plain_input(const InputOptions& options, const SeriesConsumer& series,
                                  bool has_missing_keys, ModelInputs& result) {
  for (const auto& [key, source] : options.key_sources) {
    if (is_one_of(key, {"path", "variable", "missing_value", "use_valid_range", "series"}))
      continue;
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
  const InputResult<ValueSummary> summary =
      series.consume && (options.is_series || !check_input_size(shape))
          ? stream_variable(options, *variable, shape, series, has_missing_keys)
          : read_variable(options, *variable, shape, result.arrays);
  RETURN_IF_ERROR(summary);
  result.report["inputs"][options.name] = describe_variable(
      options, {{"missing_values", describe_missing_values(*variable, options)}}, *summary);
  return {};
}

Result<void> add_plain_inputs(const SeriesConsumer& series, const json& tables, KeyResolver& keys,
                              ModelInputs& result) {
  for (const auto& entry : tables.items()) {
    RETURN_IF_ERROR(keys.run_step([&](bool) -> InputResult<void> {
      const Result<InputOptions> options = keys.get_options(entry.key());
      RETURN_IF_ERROR(options);
      const InputResult<void> status =
          add_plain_input(*options, series, !keys.get_missing_keys().empty(), result);
      return status ? status : add_input_context(*options, status.error());
    }));
  }
  return {};
}

}  // namespace

Result<void> check_input_size(std::span<const int64_t> shape) {
  double value_count = 1;
  for (const int64_t length : shape) value_count *= static_cast<double>(length);
  if (value_count <= kMaxValueCount) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the array has {} values; expected at most {} in total: select a smaller or "
                    "coarser model.region, or fewer records with time_index",
                    fmt::join(shape, " x "), kMaxValueCount);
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
  result.status = read(tables, keys, result);
  result.missing_keys = keys.get_missing_keys();
  if (result.missing_keys.empty()) RETURN_IF_ERROR(result.status);
  return result;
}

Result<ModelInputs> read_plain_inputs(json& model_table, const std::filesystem::path& job_directory,
                                      const SeriesConsumer& series) {
  return read_model_inputs(model_table, job_directory, std::bind_front(add_plain_inputs, series));
}

}  // namespace parareal::netcdf
