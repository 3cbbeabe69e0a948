#include "cli/jobs/ocean/ocean_series.h"

#include <deque>
#include <future>
#include <numeric>

#include "common/parallel_loop.h"
#include "job/job_json.h"
#include "netcdf/ocean/ocean_inputs.h"
#include "scheme/model/model_instance.h"

namespace parareal::cli {
namespace {

using nlohmann::json;
using ocean_heat::kFirstBoundaryRecordName;

// Bounds the memory of the records that are being adjusted, about 40 bytes per cell.
constexpr int64_t kMaxPendingCellCount = 6'000'000;
constexpr int kMaxThreadCount = 32;  // Each needs about 200 bytes per column.

int64_t count_values(std::span<const int64_t> shape) {
  return std::reduce(shape.begin(), shape.end(), int64_t{1}, std::multiplies());
}

// Returns no values if the job lacks the component.
Result<std::vector<double>> read_component(const netcdf::RecordStreams& streams, const char* name) {
  return streams.contains(name) ? streams.at(name).read_record() : std::vector<double>();
}

}  // namespace

void add_basin_arrays(const netcdf::InputArrays& arrays, netcdf::InputArrays& basin_arrays) {
  for (const auto& [name, array] : arrays) {
    if (name == "boundary_temperature") {
      const std::vector<int64_t> shape(array.shape.end() - 2, array.shape.end());
      basin_arrays[kFirstBoundaryRecordName] = {
          shape, {array.values.begin(), array.values.begin() + count_values(shape)}};
    } else if (is_basin_input(name)) {
      basin_arrays[name] = array;
    }
  }
}

bool is_basin_input(std::string_view name) {
  constexpr std::array<std::string_view, 9> kNames{"longitude",
                                                   "latitude",
                                                   "depth",
                                                   "depth_bounds",
                                                   "bathymetry",
                                                   netcdf::kWetFractionName,
                                                   "initial_temperature",
                                                   "boundary_temperature",
                                                   kFirstBoundaryRecordName};
  return std::ranges::count(kNames, name) > 0;
}

Result<void> OceanSeriesEncoder::encode_streams(const netcdf::RecordStreams& streams,
                                                const netcdf::InputArrays& arrays) {
  const std::string& name = streams.begin()->first;
  if (name.ends_with("velocity")) return encode_currents(streams, arrays);
  const netcdf::RecordStream& stream = streams.begin()->second;
  bool needs_first_record = name == "boundary_temperature";
  return add_series(name, stream, [&]() -> Result<SeriesRecord> {
    Result<std::vector<double>> values = stream.read_record();
    RETURN_IF_ERROR(values);
    if (std::exchange(needs_first_record, false)) {
      first_records_[kFirstBoundaryRecordName] = {stream.record_shape, *values};
      writer_.add_array(kFirstBoundaryRecordName, stream.record_shape, *values);
    }
    std::vector<double> summary = ocean_heat::summarize_values(*values);
    return SeriesRecord{*std::move(values), std::move(summary)};
  });
}

Result<void> OceanSeriesEncoder::add_series(const std::string& name,
                                            const netcdf::RecordStream& stream,
                                            const SeriesWriter::RecordReader& read_record) {
  const Result<std::vector<double>> summary = writer_.add_series(
      name, stream, read_record, std::bind_front(ocean_heat::merge_summaries, name));
  RETURN_IF_ERROR(summary);
  writer_.add_array(name + ocean_heat::kSummarySuffix, {std::ssize(*summary)}, *summary);
  writer_.add_array(name + "_times", {std::ssize(stream.times)}, stream.times);
  return {};
}

Result<ocean_heat::CurrentEncoder> OceanSeriesEncoder::create_current_encoder(
    const netcdf::InputArrays& arrays) const {
  netcdf::InputArrays basin_arrays = basin_.arrays;
  add_basin_arrays(arrays, basin_arrays);
  add_basin_arrays(first_records_, basin_arrays);
  if (basin_.ignores_depth_bounds) basin_arrays.erase("depth_bounds");
  LoadedJob job;
  json table = basin_.keys;
  for (auto& [name, array] : basin_arrays) {
    table["inputs"][name == kFirstBoundaryRecordName ? "boundary_temperature" : name] =
        job.add_array(array.shape, std::move(array.values));
  }
  Result<pb::Job> parsed_job = parse_job({{"steps", 1}, {"slices", 1}, {"model", table}});
  RETURN_IF_ERROR(parsed_job);
  job.job = *std::move(parsed_job);
  std::optional<Result<ocean_heat::CurrentEncoder>> encoder;
  RETURN_IF_ERROR(visit_model_config(job.get_problem(), job.get_inputs(),
                                     [&](const PararealConfig& config) -> Result<void> {
                                       encoder.emplace(ocean_heat::CurrentEncoder::create(config));
                                       return {};
                                     }));
  return *std::move(encoder);
}

Result<void> OceanSeriesEncoder::encode_currents(const netcdf::RecordStreams& streams,
                                                 const netcdf::InputArrays& arrays) {
  const netcdf::RecordStream& stream = streams.begin()->second;
  if (stream.times != streams.rbegin()->second.times) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.eastward_velocity and model.inputs.northward_velocity differ "
                      "in their records; expected the same number of records at the same times");
  }
  const Result<ocean_heat::CurrentEncoder> encoder = create_current_encoder(arrays);
  RETURN_IF_ERROR(encoder);
  const int64_t max_pending_count = std::clamp<int64_t>(
      kMaxPendingCellCount / count_values(stream.record_shape), 1, get_core_count());
  const int level_thread_count =
      static_cast<int>((std::min(get_core_count(), kMaxThreadCount) - 1) / max_pending_count + 1);
  std::deque<std::future<Result<ocean_heat::EncodedCurrents>>> pending_records;
  int64_t started_count = 0;
  adjustment_sizes_.clear();
  return add_series(ocean_heat::kFaceVelocitiesName, stream, [&]() -> Result<SeriesRecord> {
    for (; started_count < stream.record_count && std::ssize(pending_records) < max_pending_count;
         ++started_count) {
      Result<std::vector<double>> eastward = read_component(streams, "eastward_velocity");
      RETURN_IF_ERROR(eastward);
      Result<std::vector<double>> northward = read_component(streams, "northward_velocity");
      RETURN_IF_ERROR(northward);
      pending_records.push_back(
          std::async(std::launch::async, &ocean_heat::CurrentEncoder::encode_record, &*encoder,
                     *std::move(eastward), *std::move(northward), level_thread_count));
    }
    Result<ocean_heat::EncodedCurrents> record = pending_records.front().get();
    pending_records.pop_front();
    RETURN_IF_ERROR(record);
    adjustment_sizes_.push_back(record->adjustment_size);
    return SeriesRecord{std::move(record->values), std::move(record->summary)};
  });
}

}  // namespace parareal::cli
