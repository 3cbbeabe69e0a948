#pragma once

#include <parareal/model.h>

#include <cstdint>
#include <functional>
#include <numeric>
#include <string>
#include <vector>

namespace parareal {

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

  int64_t count_values() const {
    return std::reduce(shape.begin(), shape.end(), int64_t{1}, std::multiplies());
  }
};

}  // namespace parareal
