#pragma once

#include <parareal/model.h>

#include <cstdint>
#include <functional>
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal {

// Fills `values` from `first_index` of an array. For one thread at a time.
using ValueReader = std::function<Result<void>(int64_t first_index, std::span<double> values)>;

// An owning copy of a PararealField.
struct ModelField {
  PararealFieldRole role;
  std::string name;
  std::string units;
  std::string standard_name;
  std::vector<std::string> dimension_names;
  std::vector<int64_t> shape;
  std::vector<double> values;
  // The variable of a mask or an integral. Empty if the state has only one.
  std::string variable_name{};
  // Described as DERIVED_STATE, and held with the role STATE.
  bool is_derived = false;
  // Set instead of `values` for a large mask or integral of open_model_description.
  ValueReader read_values{};

  int64_t count_values() const {
    return std::reduce(shape.begin(), shape.end(), int64_t{1}, std::multiplies());
  }
};

}  // namespace parareal
