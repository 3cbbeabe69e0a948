// Encodes the streamed inputs of ocean-heat as the series that the model reads.
#pragma once

#include "cli/jobs/series_writer.h"
#include "ocean_heat/series/record_encoder.h"

namespace parareal::cli {

// The keys and inputs of a [model] table that determine the grid, its floor and its open edges. The
// first record of boundary_temperature has the name kFirstBoundaryRecordName.
struct OceanBasin {
  nlohmann::json keys = nlohmann::json::object();
  netcdf::InputArrays arrays{};
  bool ignores_depth_bounds = false;  // Of the job's files. Earlier releases did.
};

bool is_basin_input(std::string_view name);
// Adds those of `arrays` that satisfy is_basin_input, in place of any with their names.
void add_basin_arrays(const netcdf::InputArrays& arrays, netcdf::InputArrays& basin_arrays);

class OceanSeriesEncoder {
 public:
  // The job's own files take precedence over `basin`. Both arguments must outlive the encoder.
  OceanSeriesEncoder(const OceanBasin& basin, SeriesWriter& writer)
      : basin_(basin), writer_(writer) {}

  // As SeriesWriter::Encoder.
  Result<void> encode_streams(const netcdf::RecordStreams& streams,
                              const netcdf::InputArrays& arrays);
  // Of each record of the currents, if they were streamed.
  const std::vector<ocean_heat::AdjustmentSize>& get_adjustment_sizes() const {
    return adjustment_sizes_;
  }

 private:
  Result<ocean_heat::CurrentEncoder> create_current_encoder(
      const netcdf::InputArrays& arrays) const;
  Result<void> encode_currents(const netcdf::RecordStreams& streams,
                               const netcdf::InputArrays& arrays);
  Result<void> add_series(const std::string& name, const netcdf::RecordStream& stream,
                          const SeriesWriter::RecordReader& read_record);

  const OceanBasin& basin_;
  SeriesWriter& writer_;
  netcdf::InputArrays first_records_;
  std::vector<ocean_heat::AdjustmentSize> adjustment_sizes_;
};

}  // namespace parareal::cli
