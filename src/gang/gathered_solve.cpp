#include "gang/gathered_solve.h"

#include "scheme/problem/state_algebra.h"
#include "scheme/tiling/tile.h"

namespace parareal {

GatheredSolve::GatheredSolve(const PararealTiling& tiling, std::shared_ptr<const TileLayout> layout,
                             std::vector<double> buffer)
    : tiling_(tiling),
      layout_(std::move(layout)),
      state_(std::move(buffer)),
      missing_tile_count_(layout_ ? layout_->tiles.size() : 1),
      progress_(missing_tile_count_, Progress::kSolving),
      measurements_(missing_tile_count_) {}

Result<void> GatheredSolve::advance_progress(int member_index, Progress expected, Progress next) {
  if (member_index >= std::ssize(progress_) || progress_[member_index] != expected) {
    return make_error(ErrorCode::kDataLoss, "it sent a report or a tile out of order");
  }
  progress_[member_index] = next;
  return {};
}

Result<void> GatheredSolve::add_report(int member_index, const pb::GangControl::Report& report) {
  RETURN_IF_ERROR(advance_progress(member_index, Progress::kSolving, Progress::kReported));
  measurements_[member_index] = report.measurement();
  if (!first_report_) first_report_ = report;
  if (report.work() != first_report_->work()) has_consistent_work_ = false;
  return {};
}

Result<void> GatheredSolve::add_tile(int member_index, std::span<const double> values) {
  RETURN_IF_ERROR(advance_progress(member_index, Progress::kReported, Progress::kGathered));
  const int64_t expected_count =
      layout_ ? get_tile_value_count(tiling_, layout_->tiles[member_index]) : std::ssize(state_);
  if (std::ssize(values) != expected_count) {
    return make_error(ErrorCode::kDataLoss, "its tile has value_count={}; expected {}",
                      values.size(), expected_count);
  }
  if (layout_) {
    insert_tile(tiling_, layout_->tiles[member_index], values, state_);
  } else {
    state_.assign(values.begin(), values.end());
  }
  --missing_tile_count_;
  return {};
}

pb::TaskResult GatheredSolve::compute_result(std::span<const double> state) const {
  pb::TaskResult result;
  result.set_work(first_report_->work());
  pb::Blob& output = *result.add_outputs();
  if (layout_) {
    output = describe_blob(state);
  } else {
    output.set_digest(first_report_->output_digest());
    output.set_size_bytes(static_cast<int64_t>(state.size_bytes()));
  }
  return result;
}

}  // namespace parareal
