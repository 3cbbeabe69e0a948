// When a run's record may raise its thinned_slice_count.
#pragma once

#include <optional>
#include <span>

#include "protocol/membership/membership.h"

namespace parareal {

// The highest thinned_slice_count that `value` allows, if a majority of its holders has
// `saved_count` slices and any store has reported `delivered_count`.
int get_max_thinned_slice_count(const pb::Register& value, int saved_count, int delivered_count);

// That count, if it exceeds the register's and each blob that would stay has two copies.
std::optional<int> choose_thinned_slice_count(const Membership& membership,
                                              const pb::Register& value,
                                              std::span<const pb::SavedSlice> saved_slices,
                                              int delivered_count);

}  // namespace parareal
