#include "scheme/model/input_store.h"

#include <cstdlib>
#include <utility>

namespace parareal {

InputStore::InputStore(const pb::Problem& problem, InputReader reader)
    : reader_(std::move(reader)) {
  for (int index = 0; const pb::ModelInput& input : problem.model().inputs()) {
    int64_t value_count = 1;
    for (const int64_t extent : input.shape()) value_count *= extent;
    entries_.try_emplace(input.name(), index++, value_count);
  }
}

int64_t InputStore::read_input(const std::string& name, double* values) {
  const auto position = entries_.find(name);
  if (position == entries_.end()) return 0;
  Entry& entry = position->second;
  // A model may ask only for the size in `create`, and load the values when a solve needs them.
  entry.was_read = true;
  if (values == nullptr) return entry.value_count;
  if (const auto status = reader_(entry.input_index, std::span(values, entry.value_count));
      !status) {
    fmt::print(stderr, "cannot read model.inputs.{}: {}\n", name, status.error().message);
    std::_Exit(EXIT_FAILURE);
  }
  return entry.value_count;
}

}  // namespace parareal
