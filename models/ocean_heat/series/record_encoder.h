// Converts time-dependent inputs, a record at a time, to what the model reads as a series.
// docs/internals/input-series.md lists the inputs of a job with series.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "ocean_heat/problem/current_adjustment.h"
#include "ocean_heat/problem/inputs.h"

namespace parareal::ocean_heat {

struct EncodedCurrents {
  std::vector<double> values;  // A record [nz][ny][nx] of the input kFaceVelocitiesName.
  std::vector<double> summary;
  AdjustmentSize adjustment_size;
};

class CurrentEncoder {
 public:
  // `config` has the inputs that define the grid and, if the job has any, one record of
  // boundary_temperature. The encoder does not refer to it afterwards.
  static Result<CurrentEncoder> create(const PararealConfig& config);

  // Moves velocities from the cell centres to the faces, and removes their divergence. Each
  // component has the record's shape, or is empty if the job lacks it. Thread-safe.
  Result<EncodedCurrents> encode_record(std::span<const double> eastward_velocity,
                                        std::span<const double> northward_velocity,
                                        int thread_count = 1) const;

 private:
  CurrentEncoder(Grid grid, OpenBoundary boundary);

  Grid grid_;
  OpenBoundary boundary_;  // Without records.
};

// Returns the summary of a record of a temperature or heat flux: its minimum and maximum, which
// are NaN if all values are missing.
std::vector<double> summarize_values(std::span<const double> values);
// Returns the summary of the records of two summaries of `input_name`. `first` may be empty.
std::vector<double> merge_summaries(std::string_view input_name, std::span<const double> first,
                                    std::span<const double> second);

}  // namespace parareal::ocean_heat
