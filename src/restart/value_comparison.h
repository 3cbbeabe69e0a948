// Bitwise comparisons of values. A difference is described by a phrase such as "differs by up to
// 1.4", and equality by an empty string.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/digest.h"
#include "common/result.h"
#include "restart/launch_file.h"
#include "restart/netcdf_file.h"

namespace parareal::restart {

// Compares the concatenation of `parts` with `reference`.
Result<std::string> compare_bytes(std::span<const LaunchFile> parts, const LaunchFile& reference);

Result<std::string> compare_hyperslabs(const NetcdfVariable& variable, const Hyperslab& region,
                                       const NetcdfVariable& reference,
                                       const Hyperslab& reference_region);

struct AttributeValue {
  auto operator<=>(const AttributeValue&) const = default;

  bool is_numeric = false;
  std::string bytes;
};
// The keys are "VARIABLE:NAME", or ":NAME" for the attributes of that name of all groups.
using Attributes = std::map<std::string, AttributeValue>;

Attributes read_attributes(const NetcdfFile& file);
// Those that give the stored values their meaning, such as `add_offset` and `units`.
Attributes read_encoding_attributes(const NetcdfVariable& variable,
                                    std::span<const std::string> ignored_names);
std::vector<std::string> list_different_attributes(const Attributes& attributes,
                                                   const Attributes& reference_attributes);

// The values of the coordinate variable of `variable`'s records. Empty if there is none.
Result<std::vector<double>> read_record_times(const NetcdfFile& file,
                                              const NetcdfVariable& variable);
// Of the type, the shape and the values of `region`, and of `attributes`.
Result<Digest> compute_field_digest(NetcdfVariable variable, const Hyperslab& region,
                                    const Attributes& attributes);

// Joins phrases such as "'u' differs". Returns an empty string for none.
std::string describe_variables(const std::string& file_name, std::vector<std::string> phrases);

}  // namespace parareal::restart
