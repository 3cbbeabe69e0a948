#include "restart/state_validation.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "netcdf_library/lazy_library.h"
#include "restart/binary_file.h"
#include "restart/netcdf_file.h"

namespace parareal::restart {
namespace {

Result<void> validate_typed_file(const LaunchFile& file) {
  const size_t value_size_bytes = get_value_size_bytes(file.type);
  int64_t size_bytes = 0;
  RETURN_IF_ERROR(
      visit_file_blocks(file, [&](std::string_view bytes, int64_t offset) -> Result<void> {
        size_bytes += std::ssize(bytes);
        const std::vector<double> values = decode_values(bytes, file.type);
        const auto value = std::ranges::find_if(values, [](double x) { return !std::isfinite(x); });
        if (value == values.end()) return {};
        return make_error(ErrorCode::kModelFailure,
                          "{} has the non-finite value {} at index {}, read as type=\"{}\"",
                          file.name, *value, offset / value_size_bytes + (value - values.begin()),
                          file.type);
      }));
  if (size_bytes > 0 && size_bytes % value_size_bytes == 0) return {};
  return make_error(ErrorCode::kModelFailure,
                    "{} has {} bytes; expected a positive multiple of {} for type=\"{}\"",
                    file.name, size_bytes, value_size_bytes, file.type);
}

bool is_nan_declared_missing(const NetcdfVariable& variable) {
  return std::ranges::any_of(std::array{"_FillValue", "missing_value"}, [&](const char* name) {
    size_t length = 0;
    double value = 0;
    return nc_inq_attlen(variable.group_id, variable.id, name, &length) == NC_NOERR &&
           length == 1 &&
           nc_get_att_double(variable.group_id, variable.id, name, &value) == NC_NOERR &&
           std::isnan(value);
  });
}

Result<void> check_finite_values(const LaunchFile& file, const NetcdfVariable& variable) {
  if (variable.type != NC_FLOAT && variable.type != NC_DOUBLE) return {};
  const bool is_nan_valid = is_nan_declared_missing(variable);
  return variable.visit_blocks(variable.get_extent(), [&](const Hyperslab& block) -> Result<void> {
    const Result<std::vector<double>> values = variable.read_numbers(block);
    RETURN_IF_ERROR(values);
    const auto value = std::ranges::find_if(*values, [is_nan_valid](double x) {
      return is_nan_valid ? std::isinf(x) : !std::isfinite(x);
    });
    if (value == values->end()) return {};
    return make_error(ErrorCode::kModelFailure, "{} has the non-finite value {} in variable '{}'",
                      file.name, *value, variable.name);
  });
}

Result<void> check_last_value(const LaunchFile& file, const NetcdfVariable* variable,
                              const std::string& name, double expected_value) {
  if (variable == nullptr || !variable->is_numeric() ||
      variable->get_extent().count_values() == 0) {
    return make_error(ErrorCode::kModelFailure,
                      "{} has no numeric value of variable '{}'; expected {}", file.name, name,
                      expected_value);
  }
  Hyperslab last{variable->shape, std::vector<size_t>(variable->shape.size(), 1)};
  for (size_t& index : last.start) --index;
  const Result<std::vector<double>> values = variable->read_numbers(last);
  RETURN_IF_ERROR(values);
  // A clock that adds up its time steps has rounding errors.
  const double relative_tolerance =
      variable->type == NC_FLOAT ? std::numeric_limits<float>::epsilon() : 1e-10;
  if (std::abs(values->front() - expected_value) <= relative_tolerance * std::abs(expected_value)) {
    return {};
  }
  return make_error(ErrorCode::kModelFailure,
                    "{} has {}={}; expected {}. The model wrote it at another step than the end "
                    "of the launch: check the templates of its step count and restart interval",
                    file.name, name, values->front(), expected_value);
}

}  // namespace

Result<void> validate_state_file(const LaunchFile& file, const ExpectedValues& expected_values) {
  const Result<std::unique_ptr<NetcdfFile>> netcdf = NetcdfFile::open(file);
  RETURN_IF_ERROR(netcdf);
  if (*netcdf == nullptr) {
    if (!expected_values.empty()) {
      return make_error(ErrorCode::kModelFailure,
                        "{} is not NetCDF, but its entry of model.state has expected.{}", file.name,
                        expected_values.begin()->first);
    }
    return file.type.empty() ? Result<void>() : validate_typed_file(file);
  }
  for (const NetcdfVariable& variable : (*netcdf)->get_variables()) {
    RETURN_IF_ERROR(check_finite_values(file, variable));
  }
  for (const auto& [name, value] : expected_values) {
    RETURN_IF_ERROR(check_last_value(file, (*netcdf)->find_variable(name), name, value));
  }
  return {};
}

}  // namespace parareal::restart
