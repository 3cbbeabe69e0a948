// Infers the cost of each column and the speed of each member from the busy times of tiles; see
// journal/tile-layout.md.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "protocol/core/gang_environment.h"
#include "scheme/tiling/tile_layout.h"

namespace parareal {

// Fits busy time = scale of the solve * cost of the tile / speed of the member to the most recent
// layouts. One layout cannot tell a costly tile from a slow member, so it keeps several hypotheses
// and uses the one that has predicted new layouts best.
class CostEstimator {
 public:
  // `tiling.column_costs` outlives it.
  explicit CostEstimator(const PararealTiling& tiling);

  // Member i has tile i in the functions below. A member's speed counts only if it is new.
  void set_members(std::span<const GangMemberAddress> members);

  // `busy_times` are positive, in any unit.
  void add_observation(std::span<const PararealTile> tiles, std::span<const double> busy_times);
  void replace_last_observation(std::span<const double> busy_times);
  void forget_earlier_observations();

  // For the first `member_count` members.
  TileLayout compute_layout(size_t member_count) const;
  // In a unit that changes with each observation.
  std::vector<double> predict_busy_times(std::span<const PararealTile> tiles) const;

 private:
  struct Overlap {
    int block_index;
    double declared_share;  // Of the state's cost.
    double block_fraction;  // Of the block's declared cost.
  };
  struct ObservedTile {
    GangMemberId member_id;
    std::vector<Overlap> overlaps{};
    double busy_time = 0;
  };
  using Observation = std::vector<ObservedTile>;
  struct Hypothesis {
    double speed_weight;           // The part of each residual that it attributes to the member.
    size_t max_observation_count;  // Small if it expects the costs to move.
    double prediction_error = 0;
    std::vector<double> cost_factors{};  // Of each block, over its declared cost.
    std::map<GangMemberId, double> speeds{};
  };

  Observation make_observation(std::span<const PararealTile> tiles) const;
  static double predict_busy_time(const Hypothesis& hypothesis, const ObservedTile& tile);
  // The logarithms of measured over predicted time, less their mean.
  static std::vector<double> compute_residuals(const Hypothesis& hypothesis,
                                               const Observation& observation);
  void fit_hypotheses();
  void fit_hypothesis(Hypothesis& hypothesis) const;
  void smooth_factors(std::vector<double>& factors) const;
  const Hypothesis& get_best_hypothesis() const;

  const PararealTiling tiling_;
  const CostTable declared_costs_;
  // The columns of one block share a cost factor. Both arrays are indexed by axis.
  int64_t block_size_[2];
  int64_t block_count_[2];
  std::vector<GangMemberId> member_ids_;
  std::vector<int> node_indexes_;                  // Of each member.
  std::map<GangMemberId, double> initial_speeds_;  // Also of former members in `observations_`.
  std::deque<Observation> observations_;           // Oldest first.
  std::vector<Hypothesis> hypotheses_;
};

}  // namespace parareal
