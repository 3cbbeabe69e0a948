#include "scheme/problem/ocean_defaults.h"

#include <utility>

#include "common/calendar.h"

namespace parareal {
namespace {

std::string normalize_date(const std::string& text) {
  constexpr Calendar kCalendar(Calendar::kNoLeap);
  const std::optional<Date> date = parse_date(text);
  if (!date || !kCalendar.has_date(*date) || date->year < 0 || date->year > 10'000) return text;
  const std::string utc_text = format_date(kCalendar.get_date(kCalendar.get_day_number(*date)));
  return utc_text.substr(0, utc_text.find(" 00:00:00"));
}

}  // namespace

void normalize_ocean_keys(pb::Problem& problem) {
  if (problem.model().name() != "ocean-heat") return;
  if (problem.slots_per_solve() == 1) problem.clear_slots_per_solve();
  pb::ModelSpecification& model = *problem.mutable_model();
  for (pb::ModelParameter& parameter : std::exchange(*model.mutable_parameters(), {})) {
    if (parameter.key() == "time_offset_s" && parameter.has_number() && parameter.number() == 0)
      continue;
    if (parameter.key() == "start_date" && parameter.has_text()) {
      parameter.set_text(normalize_date(parameter.text()));
      if (parameter.text() == "0001-01-01") continue;
    }
    *model.add_parameters() = std::move(parameter);
  }
}

}  // namespace parareal
