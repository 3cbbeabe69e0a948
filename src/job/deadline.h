// The job key `deadline`, and the options of that name.
#pragma once

#include <cstdint>
#include <ctime>
#include <string>

#include "common/result.h"
#include "job/json_reader.h"

namespace parareal {

// For a client. Accepts a time of day (07:00, its next occurrence after `now`), a date and time
// (2030-01-31T07:00, optionally with seconds and a UTC offset), or a duration from `now` (90s, 45m,
// 6.5h). A time without an offset is local. An error calls the value `key`.
Result<std::time_t> parse_deadline(const std::string& text, std::time_t now,
                                   std::string_view key = "--deadline");

// Reads the key `deadline`, a time stamp with a UTC offset, as Unix time. Returns 0 if it is
// absent.
int64_t read_deadline_at_ms(JsonReader& reader);

// The inverse of read_deadline_at_ms, in UTC and whole seconds.
std::string format_deadline(int64_t deadline_at_ms);

}  // namespace parareal
