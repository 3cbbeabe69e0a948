#include "result/field_names.h"

#include <algorithm>
#include <cctype>
#include <set>

namespace parareal {
namespace {

using Names = std::set<std::string>;

// A Zarr array is a directory, whose name has at most 255 bytes with the suffix "_error_bound".
constexpr size_t kMaxNameSizeBytes = 243;
// Leaves room for suffixes.
constexpr size_t kTruncatedNameSizeBytes = 128;

// A name has no slash, backslash, control character or trailing space, and starts with no
// punctuation but "_".
std::string replace_invalid_characters(std::string name) {
  const bool is_truncated = name.size() > kMaxNameSizeBytes;
  if (is_truncated) name.resize(kTruncatedNameSizeBytes);
  const auto is_invalid = [&](unsigned char byte) {
    return byte == '/' || byte == '\\' || std::iscntrl(byte) != 0 || (is_truncated && byte >= 0x80);
  };
  std::ranges::replace_if(name, is_invalid, '_');
  if (name.ends_with(' ')) name.back() = '_';
  const unsigned char first_byte = name.empty() ? ' ' : name.front();
  return std::isalnum(first_byte) != 0 || first_byte == '_' || first_byte >= 0x80 ? name
                                                                                  : '_' + name;
}

std::string claim_unused_name(const std::string& model_name, Names& used_names) {
  std::string name = replace_invalid_characters(model_name);
  while (!used_names.insert(name).second) name = replace_invalid_characters(name.append("_"));
  return name;
}

// Returns the names of all dimensions, and `used_names`.
Names escape_dimension_names(ResultDescription& description, Names used_names) {
  std::map<std::pair<std::string, int64_t>, std::string> names;  // By the model's name and extent.
  if (description.series == ResultSeries::kMeans)
    names[{"bound", 2}] = claim_unused_name("bound", used_names);
  for (ModelField& field : description.fields) {
    if (field.role == PARAREAL_FIELD_INTEGRAL || field.role == PARAREAL_FIELD_START_TIME) continue;
    for (size_t axis = 0; axis < field.shape.size(); ++axis) {
      std::string& name = names[{field.dimension_names[axis], field.shape[axis]}];
      if (name.empty()) name = claim_unused_name(field.dimension_names[axis], used_names);
      field.dimension_names[axis] = name;
    }
  }
  return used_names;
}

// The variables that ResultWriter adds.
Names list_reserved_names(const ResultDescription& description) {
  Names names{"time", "step", "error_bound"};
  if (description.series == ResultSeries::kMeans) names.insert({"time_bounds", "sample_count"});
  for (const ModelField& field : description.fields) {
    if (field.role == PARAREAL_FIELD_STATE ? !description.problem.state_variables().empty()
                                           : field.role == PARAREAL_FIELD_INTEGRAL &&
                                                 description.series != ResultSeries::kStates) {
      names.insert(replace_invalid_characters(field.name) + "_error_bound");
    }
  }
  return names;
}

}  // namespace

std::map<std::string, std::string> escape_field_names(ResultDescription& description) {
  Names used_names = list_reserved_names(description);
  const Names dimension_names = escape_dimension_names(description, used_names);
  const std::vector<std::string> selected_names = std::exchange(description.variable_names, {});
  std::map<std::string, std::string> model_names;
  std::map<std::string, std::string> escaped_names;
  for (ModelField& field : description.fields) {  // The state variables come first.
    if (field.role == PARAREAL_FIELD_START_TIME) continue;
    const std::string model_name =
        std::exchange(field.name, claim_unused_name(field.name, used_names));
    // Only its coordinate may have the name of a dimension.
    const bool has_time_dimension =
        field.role == PARAREAL_FIELD_STATE || field.role == PARAREAL_FIELD_INTEGRAL;
    while (dimension_names.contains(field.name) &&
           (has_time_dimension || field.dimension_names != std::vector{field.name}))
      field.name = claim_unused_name(field.name, used_names);
    if (std::ranges::count(selected_names, model_name) > 0)
      description.variable_names.push_back(field.name);
    if (!field.variable_name.empty()) field.variable_name = escaped_names[field.variable_name];
    if (field.role != PARAREAL_FIELD_STATE) continue;
    model_names[field.name] = model_name;
    escaped_names[model_name] = field.name;
  }
  return model_names;
}

}  // namespace parareal
