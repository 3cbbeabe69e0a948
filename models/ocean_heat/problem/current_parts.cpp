#include "ocean_heat/problem/current_parts.h"

#include <algorithm>
#include <cmath>

#include "common/input_parts.h"

namespace parareal::ocean_heat {
namespace {

struct SplitInput {
  const char* name;
  double max_magnitude;
  const char* units;
  bool allows_missing_values;
};

constexpr std::array<SplitInput, 3> kSplitInputs = {
    {{"eastward_velocity", kMaxInputVelocityMS, "m/s", true},
     {"northward_velocity", kMaxInputVelocityMS, "m/s", true},
     {"velocity_potential", kMaxInputPotentialM2S, "m^2/s", false}}};

}  // namespace

std::span<const double> select_record(std::span<const double> values, size_t record_index,
                                      size_t cell_count) {
  return values.empty() ? values : values.subspan(record_index * cell_count, cell_count);
}

Result<std::shared_ptr<CurrentParts>> CurrentParts::open(const PararealConfig& config,
                                                         size_t cell_count) {
  std::shared_ptr<CurrentParts> parts(new CurrentParts(config, cell_count));
  if (parts->count_velocity_values(0) == 0 || parts->count_velocity_values(1) == 0) {
    return std::shared_ptr<CurrentParts>();
  }
  for (size_t index = 0; parts->count_velocity_values(index) > 0; ++index) {
    const size_t record_count = (parts->count_velocity_values(index) + cell_count - 1) / cell_count;
    RETURN_IF_ERROR(parts->validate_part(index, record_count));
    parts->first_record_indexes_.push_back(parts->get_record_count() + record_count);
  }
  return parts;
}

CurrentRecord CurrentParts::load_record(size_t record_index) {
  const auto part = std::ranges::upper_bound(first_record_indexes_, record_index) - 1;
  load_part(part - first_record_indexes_.begin());
  const size_t index = record_index - *part;
  return {select_record(values_[0], index, cell_count_),
          select_record(values_[1], index, cell_count_),
          select_record(values_[2], index, cell_count_)};
}

size_t CurrentParts::count_values(size_t input_index, size_t part_index) const {
  return read_input_(input_store_,
                     format_part_name(kSplitInputs[input_index].name, part_index).c_str(), nullptr);
}

size_t CurrentParts::count_velocity_values(size_t part_index) const {
  return std::max(count_values(0, part_index), count_values(1, part_index));
}

void CurrentParts::load_part(size_t part_index) {
  if (loaded_part_index_ == part_index) return;
  for (size_t index = 0; index < kSplitInputs.size(); ++index) {
    values_[index].resize(count_values(index, part_index));
    read_input_(input_store_, format_part_name(kSplitInputs[index].name, part_index).c_str(),
                values_[index].data());
  }
  loaded_part_index_ = part_index;
}

Result<void> CurrentParts::validate_part(size_t part_index, size_t record_count) {
  load_part(part_index);
  for (size_t index = 0; index < kSplitInputs.size(); ++index) {
    const SplitInput& input = kSplitInputs[index];
    const std::string name = format_part_name(input.name, part_index);
    const size_t expected_count = count_values(index, 0) == 0 ? 0 : record_count * cell_count_;
    if (values_[index].size() != expected_count) {
      return make_error(ErrorCode::kInvalidArgument, "model.inputs.{} has {} values; expected {}",
                        name, values_[index].size(), expected_count);
    }
    for (const double value : values_[index]) {
      if (std::abs(value) <= input.max_magnitude) continue;
      if (std::isnan(value) && input.allows_missing_values) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "model.inputs.{} contains {}; expected {} to {} {}", name, value,
                        -input.max_magnitude, input.max_magnitude, input.units);
    }
  }
  return {};
}

}  // namespace parareal::ocean_heat
