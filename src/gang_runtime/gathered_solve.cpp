#include "gang_runtime/gathered_solve.h"

#include "common/digest.h"
#include "scheme/output/packing.h"
#include "scheme/output/sampling.h"
#include "scheme/tiling/tile.h"

namespace parareal {

GatheredSolve::GatheredSolve(const pb::Problem& problem, const PararealTiling& tiling,
                             std::shared_ptr<const TileLayout> layout, std::vector<double> buffer,
                             int64_t diagnostic_value_count)
    : problem_(&problem),
      tiling_(tiling),
      layout_(std::move(layout)),
      state_(std::move(buffer)),
      diagnostics_(diagnostic_value_count),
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
  if (advance_progress(member_index, Progress::kAwaitingDiagnostics, Progress::kGathered)) {
    return add_diagnostics(member_index, values);
  }
  const Progress next = diagnostics_.empty() ? Progress::kGathered : Progress::kAwaitingDiagnostics;
  RETURN_IF_ERROR(advance_progress(member_index, Progress::kReported, next));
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
  if (next == Progress::kGathered) --missing_tile_count_;
  return {};
}

Result<void> GatheredSolve::add_diagnostics(int member_index, std::span<const double> values) {
  if (layout_) {
    RETURN_IF_ERROR(insert_tile_diagnostics(*problem_, tiling_, layout_->tiles[member_index],
                                            values, diagnostics_));
    if (missing_tile_count_ == 1)
      diagnostics_ = pack_diagnostics(*problem_, std::move(diagnostics_));
  } else if (values.size() == diagnostics_.size()) {
    diagnostics_.assign(values.begin(), values.end());
  } else {
    return make_error(ErrorCode::kDataLoss, "its diagnostics have value_count={}; expected {}",
                      values.size(), diagnostics_.size());
  }
  --missing_tile_count_;
  return {};
}

pb::TaskResult GatheredSolve::compute_result(std::span<const double> state) const {
  pb::TaskResult result;
  result.set_work(first_report_->work());
  for (const std::span values : {state, std::span<const double>(diagnostics_)}) {
    if (values.empty()) continue;
    const int index = result.outputs_size();
    pb::Blob& output = *result.add_outputs();
    const bool is_hashed = !layout_ && index < first_report_->output_digests_size();
    output.set_digest(is_hashed ? first_report_->output_digests(index) : compute_digest(values));
    output.set_size_bytes(static_cast<int64_t>(values.size_bytes()));
  }
  return result;
}

}  // namespace parareal
