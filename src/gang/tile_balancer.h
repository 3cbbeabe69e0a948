// Adapts a gang's layout to its members' measured speeds; see journal/gang-data-plane.md.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "scheme/tiling/tile_layout.h"

namespace parareal {

// Replaces `speeds` by the `measured_speeds` that are not 0, converted to the unit of `speeds`.
void apply_measured_speeds(std::span<const double> measured_speeds, std::span<double> speeds);

// A candidate layout comes from earlier solves and is judged on later ones, so that noise shows no
// gain.
class TileBalancer {
 public:
  // `tiling.column_costs` outlives it.
  TileBalancer(const PararealTiling& tiling, std::span<const double> speeds);

  // The pointer changes if and only if the layout does.
  const std::shared_ptr<const TileLayout>& get_layout() const { return layout_; }

  // Takes each tile's busy time in one solve on get_layout(). `scatter_time_s` is the time for
  // which a change of the layout would leave the members idle.
  void record_solve(std::span<const double> busy_times_s, double scatter_time_s);

 private:
  void set_layout(TileLayout layout);

  const PararealTiling tiling_;
  std::shared_ptr<const TileLayout> layout_;
  // All of these cover the solves on `layout_`, with more weight on recent ones.
  int solve_count_ = 0;
  std::vector<double> times_per_share_;
  TileLayout candidate_;
  double elapsed_time_s_ = 0;
  double missed_gain_s_ = 0;
};

}  // namespace parareal
