// Implements the functions of PararealConfig that read a job's inputs after `create`.
#pragma once

#include <concepts>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "scheme/model/series_reader.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Copies problem.model().inputs(input_index), which is no series, to `values`, which has its size.
using InputReader = std::function<Result<void>(int input_index, std::span<double> values)>;

// The values of a problem's inputs.
struct InputValues {
  InputValues() = default;
  template <std::convertible_to<std::span<const std::span<const double>>> Arrays>
  InputValues(const Arrays& input_arrays, PartReader part_reader = nullptr)
      : arrays(std::begin(input_arrays), std::end(input_arrays)),
        read_part(std::move(part_reader)) {}

  // Element i is problem.model().inputs(i). That of a series is ignored.
  std::vector<std::span<const double>> arrays;
  PartReader read_part;  // Required if there is a series.
};

// Thread-safe, because a model may read from several threads.
class InputStore {
 public:
  // `problem` has passed validate_problem.
  Result<void> open_inputs(const pb::Problem& problem, InputReader reader, PartReader read_part);

  // Returns the value count of input `name`, or 0 if it is absent, and fills `values` unless that
  // is null. Ends the process if the reader fails, as a mapping of a damaged file would: a solver
  // has no values to continue with, and the node verifies the inputs of every worker that fails.
  int64_t read_input(const std::string& name, double* values);
  // Copies an input that exists and is no series. Records the reader's error.
  void copy_input(const std::string& name, std::span<double> values);
  // Returns false, and records an error, if `name` is a series.
  bool check_whole_read(const std::string& name);
  // Empty if the input is absent.
  std::vector<int64_t> get_shape(const std::string& name);
  bool was_read(const std::string& name) const { return entries_.at(name).was_read; }

  // Both return whether they have succeeded, and otherwise record an error.
  bool read_range(const std::string& name, int64_t first_value_index, int64_t value_count,
                  double* values);
  bool declare_record_steps(const std::string& name, const int64_t* first_step_indexes,
                            const int64_t* end_step_indexes);

  // Ranges can be read only between these two calls.
  void start_solve(std::optional<StepRange> steps = std::nullopt);
  // Returns the first recorded error since the last call.
  Result<void> finish_call();
  // Announces the first parts that a solve of `steps` needs, and limits the later announcements.
  void expect_steps(StepRange steps);
  bool has_record_steps() const;
  // Describes the first read of a record outside its declared steps, or is empty.
  const std::string& get_undeclared_read() const { return undeclared_read_; }

 private:
  struct Entry {
    int input_index;
    std::vector<int64_t> shape;
    int64_t value_count;
    bool was_read = false;
    std::optional<SeriesReader> series = {};
    std::vector<double> values = {};  // Of another input, once a range of it was read.
    // By record; empty unless they are declared.
    std::vector<int64_t> first_step_indexes = {};
    std::vector<int64_t> end_step_indexes = {};

    // The half-open range of the records that are declared for `steps`.
    std::pair<int64_t, int64_t> find_records(StepRange steps) const;
  };

  Result<Entry*> find_entry(const std::string& name, std::string_view function_name);
  Result<void> copy_range(const std::string& name, int64_t first_value_index, int64_t value_count,
                          double* values);
  void check_declared_steps(const std::string& name, const Entry& entry, int64_t value_index);
  void add_upcoming_parts(pb::InputDemand& demand) const;
  bool record_status(const Result<void>& status);

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  InputReader reader_;
  PartReader read_part_;
  bool is_solving_ = false;
  std::optional<StepRange> solved_steps_;
  Result<void> status_;
  std::string undeclared_read_;
};

}  // namespace parareal
