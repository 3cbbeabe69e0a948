// Decides when a gang changes its layout; see journal/tile-layout.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "gang_runtime/core/cost_estimator.h"

namespace parareal {

using LayoutPointer = std::shared_ptr<const TileLayout>;

// A new layout that proves far from balanced is replaced at once. Otherwise a candidate comes from
// earlier solves and is judged on later ones, so that noise shows no gain.
class TileBalancer {
 public:
  explicit TileBalancer(const PararealTiling& tiling) : estimator_(tiling) {}

  // Call it first. Each member gets a tile. The costs and speeds measured so far are kept.
  void set_members(std::span<const GangMemberAddress> members);

  // The pointer changes whenever the layout or its members do.
  const LayoutPointer& get_layout() const { return layout_; }
  // For all members but the last.
  LayoutPointer compute_smaller_layout() const;
  // Whether the next solve is likely to change the layout.
  bool is_converging() const { return is_converging_; }

  // Both take each tile's busy time on get_layout(). `change_time_s` is the time that the members
  // would lose through a change of the layout.
  void record_solve(std::span<const double> busy_times_s, double change_time_s);
  // For a solve of a few steps, which shows only a large imbalance.
  void record_probe(std::span<const double> busy_times_s, double change_time_s);

 private:
  struct Candidate {
    TileLayout layout;
    std::vector<double> time_ratios;  // Each member's predicted time over that on `layout_`.
  };
  // Covers the solves on `layout_`, with more weight on recent ones.
  struct Measurements {
    int solve_count = 0;
    std::vector<double> loads{};  // Busy times over their mean.
    std::vector<double> last_loads{};
    std::optional<Candidate> candidate{};
    std::vector<double> candidate_loads{};  // From which it was computed.
    double candidate_age_s = 0;
    // The cumulative sum of the candidates' gains above kMinRelativeGain, never below 0.
    double missed_gain = 0;
  };

  void set_layout(TileLayout layout);
  bool has_improved(std::span<const double> loads) const;
  double get_min_immediate_gain() const;
  void update_candidate(std::span<const double> measured_loads);
  // The fraction of a solve with `loads` that the candidate would have saved.
  double compute_gain(std::span<const double> loads) const;

  CostEstimator estimator_;
  std::vector<GangMemberId> member_ids_;
  LayoutPointer layout_;
  Measurements measurements_;
  // The mean of the largest rise of a load from one solve to the next.
  double noise_ = 0;
  double last_solve_time_s_ = 0;  // Summed over the members.
  double previous_load_ = 0;      // The largest on the previous layout.
  // After this many solves on one unbalanced layout, the earlier layouts are forgotten.
  int reset_solve_count_ = 8;
  bool is_converging_ = false;
};

}  // namespace parareal
