// Output files are of one kind if their names differ only in numbers that their patterns declare as
// varying (docs/restart-checks.md). A pattern such as "*.nc" can match a kind that first appears
// after the split check, such as an annual mean.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// Returns the text of a placeholder such as "{{end_step}}" in the files' launch.
using PlaceholderRenderer = std::function<std::string(const std::string& placeholder)>;

// Sets each file's kind to its name, with "*" for each number that one of its patterns declares as
// varying. The functions below require that.
void assign_output_kinds(std::span<LaunchFile> outputs,
                         const PlaceholderRenderer& render_placeholder);

// The varying numbers of its name, without dates.
std::vector<int64_t> list_varying_integers(const LaunchFile& file);

// Ascending hashes.
using OutputKinds = std::vector<uint32_t>;

// Fails with kInvalidArgument if there are more kinds than a slice's message should carry.
Result<OutputKinds> list_output_kinds(std::span<const LaunchFile> outputs);

// Fails with kInvalidArgument unless each file's kind is in `checked_kinds`, or that is empty.
Result<void> check_output_kinds(std::span<const LaunchFile> outputs,
                                const OutputKinds& checked_kinds);

// Returns `name` with "#" in place of each run of digits.
std::string mask_numbers(const std::string& name);

}  // namespace parareal::restart
