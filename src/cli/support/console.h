// Results go to standard output; progress, warnings and errors go to standard error.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace parareal::cli {

void enable_json_output();
// From now on, whatever a model prints goes to standard error. A closed stream becomes /dev/null.
void reserve_standard_output();
// Fails if a result could not be printed.
Result<void> check_standard_output();

// Prints `value` on one line and flushes it.
void print_json_line(const nlohmann::json& value);
// Prints `value` with --json and `text` otherwise.
void print_result(const nlohmann::json& value, std::string_view text);
// As print_result, but adds no newline to `text`, and prints no null `value`.
void print_result_part(const nlohmann::json& value, std::string_view text);
void print_note(std::string_view text);
void print_warnings(std::string_view source, const std::vector<std::string>& warnings);
void print_error(const Error& error);

// Replaces control characters, so that a user's text cannot act on the terminal.
std::string escape_control_characters(std::string_view text);
// Aligns the columns. The first row is the header.
std::string format_table(const std::vector<std::vector<std::string>>& rows);
std::string format_duration(double duration_s);
std::string format_size(double size_bytes);
// In the local time zone.
std::string format_time(int64_t unix_time_ms);
// The deadline and the slack of a run's status or a planned job, which has deadline_at_ms.
std::string format_deadline_slack(const nlohmann::json& run);

}  // namespace parareal::cli
