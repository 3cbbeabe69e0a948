// Currents whose inputs are split into parts. Memory holds one part of each input.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/result.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

// Each array is [nz][ny][nx], or empty if the job lacks its input.
struct CurrentRecord {
  std::span<const double> eastward_velocity;
  std::span<const double> northward_velocity;
  std::span<const double> velocity_potential;
};

inline constexpr double kMaxInputVelocityMS = 20;
inline constexpr double kMaxInputPotentialM2S = 1e12;

// Record `record_index` of `values`, or nothing if `values` is empty.
std::span<const double> select_record(std::span<const double> values, size_t record_index,
                                      size_t cell_count);

class CurrentParts {
 public:
  // Validates every part. Returns null if the velocity inputs of `config` are not split. Their
  // first parts have a valid shape, with `cell_count` values per record.
  static Result<std::shared_ptr<CurrentParts>> open(const PararealConfig& config,
                                                    size_t cell_count);

  size_t get_record_count() const { return first_record_indexes_.back(); }
  // The result is valid until the next call.
  CurrentRecord load_record(size_t record_index);

 private:
  CurrentParts(const PararealConfig& config, size_t cell_count)
      : input_store_(config.input_store), read_input_(config.read_input), cell_count_(cell_count) {}

  size_t count_values(size_t input_index, size_t part_index) const;
  size_t count_velocity_values(size_t part_index) const;
  void load_part(size_t part_index);
  Result<void> validate_part(size_t part_index, size_t record_count);

  void* input_store_;
  decltype(PararealConfig::read_input) read_input_;
  size_t cell_count_;
  std::vector<size_t> first_record_indexes_ = {0};  // Of each part, then the record count.
  std::optional<size_t> loaded_part_index_;
  std::array<std::vector<double>, 3> values_;  // In the order of CurrentRecord's members.
};

}  // namespace parareal::ocean_heat
