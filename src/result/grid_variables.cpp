#include "result/grid_variables.h"

#include <algorithm>

namespace parareal {
namespace {

// The CF axis of a coordinate, by its standard name.
std::string get_axis_letter(const std::string& standard_name) {
  if (standard_name == "longitude" || standard_name == "projection_x_coordinate") return "X";
  if (standard_name == "latitude" || standard_name == "projection_y_coordinate") return "Y";
  return standard_name == "depth" || standard_name == "height" ? "Z" : "";
}

std::string find_bounds_name(std::span<const ModelField> fields,
                             const std::string& coordinate_name) {
  const auto bounds = std::ranges::find_if(fields, [&](const ModelField& field) {
    return field.role == PARAREAL_FIELD_BOUNDS && field.dimension_names[0] == coordinate_name;
  });
  return bounds == fields.end() ? "" : bounds->name;
}

}  // namespace

std::vector<int> define_dimensions(ArrayFile& file, const ModelField& field) {
  std::vector<int> dimensions(field.shape.size());
  std::ranges::transform(
      field.dimension_names, field.shape, dimensions.begin(),
      [&](const std::string& name, int64_t length) { return file.define_dimension(name, length); });
  return dimensions;
}

int define_field(ArrayFile& file, const ModelField& field, ValueType type,
                 const std::vector<int>& dimensions) {
  std::string long_name = field.name;
  std::ranges::replace(long_name, '_', ' ');
  return file.define_variable(
      field.name, type, dimensions,
      {{"standard_name", field.standard_name}, {"long_name", long_name}, {"units", field.units}});
}

Result<void> write_grid_variables(ArrayFile& file, std::span<const ModelField> fields) {
  for (const ModelField& field : fields) {
    if (field.role == PARAREAL_FIELD_STATE || field.role == PARAREAL_FIELD_INTEGRAL ||
        field.role == PARAREAL_FIELD_START_TIME) {
      continue;
    }
    const std::vector<int> dimensions = define_dimensions(file, field);
    if (field.role == PARAREAL_FIELD_BOUNDS) {
      // CF 1.9 section 7.1: bounds inherit the attributes of their coordinate.
      file.write_values(file.define_variable(field.name, ValueType::kFloat64, dimensions, {}),
                        field.values);
      continue;
    }
    const bool is_mask = field.role == PARAREAL_FIELD_MASK;
    const int variable =
        define_field(file, field, is_mask ? ValueType::kInt8 : ValueType::kFloat64, dimensions);
    const std::string axis = get_axis_letter(field.standard_name);
    const char* direction = field.standard_name == "depth" ? "down" : "up";
    file.set_text_attributes(variable, {{"axis", axis},
                                        {"positive", axis == "Z" ? direction : ""},
                                        {"bounds", find_bounds_name(fields, field.name)}});
    if (field.read_values) {
      RETURN_IF_ERROR(file.write_stream(variable, std::nullopt, field.shape, field.read_values));
    } else {
      file.write_values(variable, field.values);
    }
  }
  return {};
}

}  // namespace parareal
