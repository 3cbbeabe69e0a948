// Where the steps of a job with a start date lie in its calendar. Months and years have no constant
// number of steps, so a restart at one multiple of a step count says little about another.
#pragma once

#include <cstdint>
#include <optional>

#include "common/calendar.h"

namespace parareal::restart {

struct StepCalendar {
  // The bit of list_starting_periods for a month. The others have no names.
  static constexpr uint32_t kMonth = 1;

  // Requires `origin`.
  Date compute_date(int64_t step) const;
  // Returns a bit for each usual averaging period that begins at `step`. None does without
  // `origin`.
  uint32_t list_starting_periods(int64_t step) const;

  std::optional<Date> origin{};  // Of step 0.
  Calendar calendar{Calendar::kStandard};
  double step_duration_s = 0;
};

}  // namespace parareal::restart
