// The output of one solve, as it arrives from the members.
#pragma once

#include <memory>
#include <vector>

#include "gang_runtime/mesh/gang_frame.h"
#include "scheme/tiling/tile_layout.h"

namespace parareal {

// Accepts one report, one tile and, if the solve has them, its diagnostics from each member that
// has a tile.
class GatheredSolve {
 public:
  // `layout` is null for an unsplit solve. `buffer` has the size of a state. `problem`
  // outlives this object.
  GatheredSolve(const pb::Problem& problem, const PararealTiling& tiling,
                std::shared_ptr<const TileLayout> layout, std::vector<double> buffer,
                int64_t diagnostic_value_count);

  Result<void> add_report(int member_index, const pb::GangControl::Report& report);
  Result<void> add_tile(int member_index, std::span<const double> values);
  bool awaits_member(int member_index) const {
    return member_index < std::ssize(progress_) && progress_[member_index] != Progress::kGathered;
  }
  bool is_complete() const { return missing_tile_count_ == 0; }

  const std::shared_ptr<const TileLayout>& get_layout() const { return layout_; }
  // These require is_complete().
  const std::vector<pb::TileMeasurement>& get_measurements() const { return measurements_; }
  bool has_consistent_work() const { return has_consistent_work_; }
  std::vector<double> take_state() { return std::move(state_); }
  const std::vector<double>& get_diagnostics() const { return diagnostics_; }
  // `state` is that of take_state().
  pb::TaskResult compute_result(std::span<const double> state) const;

 private:
  enum class Progress { kSolving, kReported, kAwaitingDiagnostics, kGathered };

  Result<void> advance_progress(int member_index, Progress expected, Progress next);
  Result<void> add_diagnostics(int member_index, std::span<const double> values);

  const pb::Problem* problem_;
  PararealTiling tiling_;
  std::shared_ptr<const TileLayout> layout_;
  std::vector<double> state_;
  std::vector<double> diagnostics_;
  size_t missing_tile_count_;
  std::vector<Progress> progress_;
  std::vector<pb::TileMeasurement> measurements_;
  std::optional<pb::GangControl::Report> first_report_;
  bool has_consistent_work_ = true;
};

}  // namespace parareal
