// Joins the result files of an ensemble's members along a new first dimension, `member`.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <span>

#include "netcdf/output/output_file.h"

namespace parareal::netcdf {

struct MemberResult {
  std::filesystem::path path;  // Empty if the member has no data.
  // The member's value of each auxiliary coordinate, by name. One whose values are all numbers is
  // numeric, and any other is text.
  nlohmann::json coordinates = nlohmann::json::object();
};

// Writes `file` up to its close_file, one record at a time, and removes each member's file once it
// is copied. At least one member has a path.
//
// The time axis is the union of the members', and a record that a member lacks has fill values. A
// variable without time gets the dimension `member` only if its values differ. Fails with kConflict
// if the members have different variables, units or grid coordinates.
Result<void> write_ensemble_file(std::span<const MemberResult> members, OutputFile& file);

}  // namespace parareal::netcdf
