// Implements PararealConfig::read_input, which reads a job's inputs during and after `create`.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <span>
#include <string>

#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Copies problem.model().inputs(input_index) to `values`, which has its size.
using InputReader = std::function<Result<void>(int input_index, std::span<double> values)>;

class InputStore {
 public:
  InputStore() = default;
  // `problem` has passed validate_problem.
  InputStore(const pb::Problem& problem, InputReader reader);

  // Returns the value count of input `name`, or 0 if it is absent, and fills `values` unless that
  // is null. Ends the process if the reader fails, as a mapping of a damaged file would: a solver
  // has no values to continue with, and the node verifies the inputs of every worker that fails.
  int64_t read_input(const std::string& name, double* values);
  bool was_read(const std::string& name) const { return entries_.at(name).was_read; }

 private:
  struct Entry {
    int input_index;
    int64_t value_count;
    std::atomic<bool> was_read = false;  // A model may read from several threads.
  };

  std::map<std::string, Entry> entries_;
  InputReader reader_;
};

}  // namespace parareal
