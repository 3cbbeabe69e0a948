// An input that is read a record at a time, so that memory does not grow with its length.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal::netcdf {

struct RecordStream {
  std::vector<int64_t> record_shape;
  int64_t record_count = 0;
  std::vector<double> times;  // As in make_record_axis. Only the inputs of ocean-heat have them.
  // Returns the next record. It must be called `record_count` times, unless something fails.
  std::function<Result<std::vector<double>>()> read_record;
};

// By the names of the inputs: one, or both components of the currents.
using RecordStreams = std::map<std::string, RecordStream>;

}  // namespace parareal::netcdf
