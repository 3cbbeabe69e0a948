// The order of computation between two halo exchanges.
//
// A cycle takes n steps of a five-point stencil with one exchange of depth n. Step i, counted from
// 0, covers the columns within n - 1 - i moves of the tile. Its interior, the columns more than
// i + 1 moves away from every other tile, needs no halo and can be computed during the exchange.
// The interior of an unsplit grid is the whole grid. Steps may alternate between two buffers.
#pragma once

#include <algorithm>
#include <span>

#include "ocean_heat/tiling/gang.h"
#include "ocean_heat/tiling/halo.h"
#include "ocean_heat/tiling/subdomain.h"
#include "ocean_heat/tiling/time_skewing.h"

namespace parareal::ocean_heat {

// One part of every step of a cycle.
class CyclePhase {
 public:
  enum class Part { kInterior, kRim, kAll };

  CyclePhase(const Subdomain& subdomain, int step_count, Part part)
      : tile_(subdomain.get_tile()),
        bounds_(subdomain.get_bounds()),
        step_count_(step_count),
        part_(part) {}

  // Whether the cycle's steps are complete after this phase.
  bool is_last() const { return part_ != Part::kInterior; }

  // Calls visit(step_index, span) in an order that respects the dependencies between the steps.
  template <typename Visitor>
  void visit_spans(const BlockLayout& layout, const Visitor& visit) const {
    for (int first_index = 0; first_index < step_count_; first_index += kMaxSkewedStepCount) {
      visit_skewed_spans(
          layout, std::min(kMaxSkewedStepCount, step_count_ - first_index),
          [&](int lag, RowSpan span) { visit_part(first_index + lag, span, visit); });
    }
  }

 private:
  template <typename Visitor>
  void visit_part(int step_index, RowSpan span, const Visitor& visit) const {
    const int y_distance =
        std::max({0, tile_.y_begin - span.y_index, span.y_index + 1 - tile_.y_end});
    const int x_distance = step_count_ - 1 - step_index - y_distance;
    if (x_distance < 0) return;
    const Region outer = expand_region(tile_, x_distance, bounds_);
    const Region interior = expand_region(tile_, -1 - step_index, bounds_);
    const auto visit_range = [&](int x_begin, int x_end) {
      x_begin = std::max(x_begin, span.x_begin);
      x_end = std::min(x_end, span.x_end);
      if (x_begin < x_end) visit(step_index, RowSpan{span.y_index, x_begin, x_end});
    };
    if (part_ != Part::kInterior) {
      visit_row_difference(span.y_index, outer, part_ == Part::kRim ? interior : Region{},
                           visit_range);
    } else if (interior.has_row(span.y_index)) {
      visit_range(interior.x_begin, interior.x_end);
    }
  }

  Region tile_;
  Region bounds_;
  int step_count_;
  Part part_;
};

struct ExchangeCycle {
  // At most the subdomain's halo depth, unless the gang has one member.
  int step_count = 1;
  // Whether the interior is computed during the exchange. Members may differ in it.
  bool overlaps_exchange = true;
  // Whether run_shifted_sweeps should replace these cycles.
  bool prefers_shifts = false;
};

// Exchanges the halos of `fields`, the inputs of the cycle's first step, and calls
// compute_phase(phase) for each phase. That returns its cost in physics cell updates.
template <typename Function>
void run_exchange_cycle(Gang& gang, const Subdomain& subdomain, ExchangeCycle cycle,
                        std::span<const HaloField> fields, const Function& compute_phase) {
  const auto run_phase = [&](CyclePhase::Part part) {
    if (gang.is_abandoned()) return;
    gang.report_work(compute_phase(CyclePhase(subdomain, cycle.step_count, part)));
  };
  HaloFields halo_fields{subdomain, fields};
  const PararealHalo halo = describe_halo(halo_fields, cycle.step_count);
  const bool has_two_phases = cycle.overlaps_exchange && gang.is_split();
  gang.start_exchange(halo);
  if (has_two_phases) run_phase(CyclePhase::Part::kInterior);
  gang.finish_exchange(halo);
  run_phase(has_two_phases ? CyclePhase::Part::kRim : CyclePhase::Part::kAll);
}

}  // namespace parareal::ocean_heat
