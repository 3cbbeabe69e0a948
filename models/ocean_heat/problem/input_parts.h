// Reads records of series, and of inputs that are split into parts NAME.partN. Memory holds one
// record or part of each input.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

struct ValueRange {
  double minimum;
  double maximum;
  const char* units;
  bool allows_missing_values = true;

  Result<void> check_values(std::string_view input_name, std::span<const double> values) const;
};

class InputParts {
 public:
  explicit InputParts(const PararealConfig& config)
      : input_store_(config.input_store),
        read_input_(config.read_input),
        read_input_range_(config.read_input_range) {}

  // Checks the sizes of the parts, and reads no values. An unsplit input has one part.
  Result<void> add_input(const std::string& name, size_t record_value_count, ValueRange range);
  // Reads no values. Returns a record of zeros, which is valid until `load_record` is called.
  std::span<const double> add_series(const std::string& name, size_t record_count,
                                     size_t record_value_count, std::optional<ValueRange> range);
  bool is_series(const std::string& name) const {
    return inputs_.contains(name) && inputs_.at(name).is_series;
  }
  // Also true for a series.
  bool is_split(const std::string& name) const;
  // Returns 0 for an input that was not added.
  size_t count_records(const std::string& name) const;

  // The result is valid until the next call for `name`. A part with a value outside its range sets
  // the status and gives zeros, so that the solver can finish before it reports the failure.
  std::span<const double> load_record(const std::string& name, size_t record_index);
  void report_error(const Error& error);
  // The first error. A solve is valid only if there is none at its end.
  const Result<void>& get_status() const { return status_; }

 private:
  struct Input {
    size_t record_value_count;
    std::optional<ValueRange> range;
    std::vector<size_t> first_record_indexes = {0};  // Of each part, then the record count.
    std::optional<size_t> loaded_part_index = {};
    std::vector<double> values = {};
    bool is_series = false;
  };

  void check_loaded_values(const std::string& name, Input& input);
  size_t count_values(const std::string& name, size_t part_index) const;

  void* input_store_;
  decltype(PararealConfig::read_input) read_input_;
  decltype(PararealConfig::read_input_range) read_input_range_;
  std::map<std::string, Input> inputs_;
  Result<void> status_;
};

}  // namespace parareal::ocean_heat
