#include "netcdf/file/dataset.h"

#include <fmt/ranges.h>
#include <netcdf.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "netcdf/file/text.h"
#include "netcdf_library/classic_format.h"
#include "netcdf_library/library_lock.h"

namespace parareal::netcdf {
namespace {

// The value of unwritten elements. Byte types have none: their whole range is data.
std::optional<double> get_default_fill_value(nc_type type) {
  switch (type) {
    case NC_SHORT:
      return NC_FILL_SHORT;
    case NC_USHORT:
      return NC_FILL_USHORT;
    case NC_INT:
      return NC_FILL_INT;
    case NC_UINT:
      return NC_FILL_UINT;
    case NC_INT64:
      return static_cast<double>(NC_FILL_INT64);
    case NC_UINT64:
      return static_cast<double>(NC_FILL_UINT64);
    case NC_FLOAT:
      return NC_FILL_FLOAT;
    case NC_DOUBLE:
      return NC_FILL_DOUBLE;
    default:
      return std::nullopt;
  }
}

double get_first_or(const std::vector<double>& values, double default_value) {
  return values.empty() ? default_value : values.front();
}

std::string read_text_attribute(int file_id, int variable_id, const char* name) {
  const auto lock = lock_netcdf_library();
  nc_type type = NC_NAT;
  size_t length = 0;
  nc_inq_att(file_id, variable_id, name, &type, &length);
  std::string text;
  if (type == NC_CHAR) {
    text.resize(length);
    nc_get_att_text(file_id, variable_id, name, text.data());
    std::erase(text, '\0');
  } else if (type == NC_STRING && length == 1) {
    char* value = nullptr;
    nc_get_att_string(file_id, variable_id, name, &value);
    if (value != nullptr) text = value;
    nc_free_string(1, &value);
  }
  return text;
}

struct VariablePath {
  std::string path;  // Without a leading slash.
  int group_id;
  int variable_id;
};

std::vector<VariablePath> list_variables(int file_id) {
  std::vector<VariablePath> variables;
  std::vector<std::pair<int, std::string>> groups = {{file_id, ""}};
  char name[NC_MAX_NAME + 1] = {};
  for (size_t index = 0; index < groups.size(); ++index) {
    const auto [group_id, prefix] = groups[index];
    for (int id = 0; nc_inq_varname(group_id, id, name) == NC_NOERR; ++id) {
      variables.push_back({prefix + name, group_id, id});
    }
    int child_count = 0;
    nc_inq_grps(group_id, &child_count, nullptr);
    std::vector<int> child_ids(child_count);
    nc_inq_grps(group_id, nullptr, child_ids.data());
    for (const int child_id : child_ids) {
      nc_inq_grpname(child_id, name);
      groups.emplace_back(child_id, prefix + name + "/");
    }
  }
  return variables;
}

}  // namespace

Variable::Variable(int file_id, int variable_id) : file_id_(file_id), variable_id_(variable_id) {
  const auto lock = lock_netcdf_library();
  char name[NC_MAX_NAME + 1] = {};
  int rank = 0;
  nc_inq_var(file_id, variable_id, name, &type_, &rank, nullptr, nullptr);
  name_ = name;
  std::vector<int> dimension_ids(rank);
  nc_inq_vardimid(file_id, variable_id, dimension_ids.data());
  for (const int dimension_id : dimension_ids) {
    size_t length = 0;
    nc_inq_dim(file_id, dimension_id, name, &length);
    dimensions_.push_back({name, length, dimension_id});
  }
  if (boost::iequals(get_text_attribute("_Unsigned"), "true")) {
    if (type_ == NC_BYTE) unsigned_modulus_ = 0x1p8;
    if (type_ == NC_SHORT) unsigned_modulus_ = 0x1p16;
    if (type_ == NC_INT) unsigned_modulus_ = 0x1p32;
  }
}

bool Variable::has_dimension(const Dimension& dimension) const {
  return std::ranges::find(dimensions_, dimension) != dimensions_.end();
}

bool Variable::is_single_precision() const { return type_ == NC_FLOAT; }

int Variable::get_attribute_type(const char* name) const {
  const auto lock = lock_netcdf_library();
  nc_type type = NC_NAT;
  nc_inq_atttype(file_id_, variable_id_, name, &type);
  return type;
}

bool Variable::has_attribute(const char* name) const { return get_attribute_type(name) != NC_NAT; }

std::string Variable::get_text_attribute(const char* name) const {
  return read_text_attribute(file_id_, variable_id_, name);
}

std::string Variable::get_normalized_attribute(const char* name) const {
  return normalize_spelling(get_text_attribute(name));
}

std::string Variable::get_global_attribute(const char* name) const {
  const auto lock = lock_netcdf_library();
  for (int group_id = file_id_;;) {
    std::string text = read_text_attribute(group_id, NC_GLOBAL, name);
    if (!text.empty() || nc_inq_grp_parent(group_id, &group_id) != NC_NOERR) return text;
  }
}

std::vector<double> Variable::get_numeric_attribute(const char* name) const {
  const auto lock = lock_netcdf_library();
  size_t length = 0;
  nc_inq_attlen(file_id_, variable_id_, name, &length);
  std::vector<double> values(length);
  if (nc_get_att_double(file_id_, variable_id_, name, values.data()) != NC_NOERR) return {};
  return values;
}

// Files often give a float variable a double attribute, such as missing_value = 1e20.
double Variable::convert_to_stored_value(double value) const {
  if (type_ == NC_FLOAT) return static_cast<float>(value);
  return value < 0 ? value + unsigned_modulus_ : value;
}

std::vector<double> Variable::get_stored_values(const char* attribute_name) const {
  std::vector<double> values = get_numeric_attribute(attribute_name);
  for (double& value : values) value = convert_to_stored_value(value);
  return values;
}

std::optional<Variable> Variable::find_related_variable(const std::string& name) const {
  const auto lock = lock_netcdf_library();
  int group_id = file_id_;
  if (name.find('/') != std::string::npos) {  // CF 1.9 section 2.7.
    size_t length = 0;
    nc_inq_grpname_len(group_id, &length);
    std::vector<char> group_path(length + 1);
    nc_inq_grpname_full(group_id, nullptr, group_path.data());
    const auto path = (std::filesystem::path(group_path.data()) / name).lexically_normal();
    while (nc_inq_grp_parent(group_id, &group_id) == NC_NOERR) {
    }
    for (const VariablePath& candidate : list_variables(group_id)) {
      if (path == "/" + candidate.path) return Variable(candidate.group_id, candidate.variable_id);
    }
    return std::nullopt;
  }
  int variable_id = 0;
  while (nc_inq_varid(group_id, name.c_str(), &variable_id) != NC_NOERR) {
    if (nc_inq_grp_parent(group_id, &group_id) != NC_NOERR) return std::nullopt;
  }
  return Variable(group_id, variable_id);
}

std::vector<Variable> Variable::list_other_variables() const {
  const auto lock = lock_netcdf_library();
  int variable_count = 0;
  nc_inq_nvars(file_id_, &variable_count);
  std::vector<Variable> variables;
  for (int id = 0; id < variable_count; ++id) {
    if (id != variable_id_) variables.emplace_back(file_id_, id);
  }
  return variables;
}

std::vector<Variable> Variable::list_related_scalars() const {
  const auto is_scalar_dimension = [&](const Dimension& dimension) {
    return dimension.length == 1 && has_dimension(dimension);
  };
  std::vector<Variable> scalars = list_other_variables();
  std::erase_if(scalars, [&](const Variable& other) {
    return !std::ranges::all_of(other.dimensions_, is_scalar_dimension);
  });
  return scalars;
}

std::optional<Variable> Variable::find_bounds_variable(const char* attribute_name) const {
  return find_related_variable(get_text_attribute(attribute_name));
}

Result<std::vector<double>> Variable::read_bounds(const Variable& bounds) const {
  // xarray.concat prepends its dimension, which may also have the length 2 but has a coordinate.
  const auto is_time = [&](const Dimension& dimension) {
    const std::optional<Variable> coordinate = bounds.find_related_variable(dimension.name);
    return coordinate && contains_any(coordinate->get_normalized_attribute("units"), {"since"});
  };
  size_t point_count = 1;
  for (const Dimension& dimension : dimensions_) point_count *= dimension.length;
  size_t stride = 1, point_stride = point_count == 1 ? 1 : 0, vertex_stride = 0;
  for (const Dimension& dimension : std::views::reverse(bounds.dimensions_)) {
    const bool is_shared = has_dimension(dimension);
    if (!is_shared && dimension.length == 2 && vertex_stride == 0 && !is_time(dimension)) {
      vertex_stride = stride;
    } else if (dimension.length == point_count && (is_shared || point_stride == 0)) {
      point_stride = stride;
    }
    stride *= dimension.length;
  }
  if (stride == 0 || point_stride == 0 || vertex_stride == 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the dimensions of \"{}\" do not match those of \"{}\"; expected {} x 2 values",
        bounds.name_, name_, point_count);
  }
  const Result<std::vector<double>> values = bounds.read_all_values();
  RETURN_IF_ERROR(values);
  std::vector<double> pairs(2 * point_count, std::numeric_limits<double>::quiet_NaN());
  for (size_t index = 0; index < values->size(); ++index) {
    double& bound = pairs[2 * (index / point_stride % point_count) + index / vertex_stride % 2];
    if (std::isnan(bound)) bound = (*values)[index];
    if (!(std::abs(bound - (*values)[index]) > 0)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "\"{}\" has both {:g} and {:g} for one point; expected constant bounds",
                      bounds.name_, bound, (*values)[index]);
  }
  return pairs;
}

bool Variable::is_packed_integer() const {
  return type_ != NC_FLOAT && type_ != NC_DOUBLE && get_attribute_type("scale_factor") != NC_NAT;
}

std::array<double, 2> Variable::get_valid_range() const {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const bool has_range = get_numeric_attribute("valid_range").size() == 2;
  const bool is_reversed = get_first_or(get_numeric_attribute("scale_factor"), 1) < 0;
  std::array<double, 2> range = {-kInfinity, kInfinity};
  for (const int side : {0, 1}) {
    const char* name = has_range ? "valid_range" : side == 0 ? "valid_min" : "valid_max";
    // The valid range of a packed variable is in packed values only if it has an integer type.
    const nc_type type = get_attribute_type(name);
    const bool is_unpacked = is_packed_integer() && (type == NC_FLOAT || type == NC_DOUBLE);
    std::vector<double> limits =
        is_unpacked ? get_numeric_attribute(name) : get_stored_values(name);
    if (limits.empty()) continue;
    if (is_unpacked) {
      range[side] = limits[has_range ? side : 0] + (side == 0 ? -2 : 2) * get_packing_error();
    } else {
      unpack_values(limits);
      range[is_reversed ? 1 - side : side] = limits[has_range ? side : 0];
    }
  }
  return range;
}

double Variable::get_packing_error() const {
  if (is_packed_integer())
    return std::abs(get_first_or(get_numeric_attribute("scale_factor"), 0)) / 2;
  // The Python client sets it for values that xarray has unpacked.
  return get_first_or(get_numeric_attribute("parareal_packing_error"), 0);
}

std::vector<double> Variable::list_converted_fill_values() const {
  const auto lock = lock_netcdf_library();
  const std::vector<double> fill_values = get_numeric_attribute("_FillValue");
  size_t size_bytes = 0;
  nc_inq_type(file_id_, type_, nullptr, &size_bytes);
  if (fill_values.empty() || type_ == NC_FLOAT || size_bytes > 4 ||
      get_attribute_type("_FillValue") == type_) {
    return {};
  }
  const double modulus = std::ldexp(1, 8 * static_cast<int>(size_bytes));
  const bool is_unsigned =
      unsigned_modulus_ > 0 || type_ == NC_UBYTE || type_ == NC_USHORT || type_ == NC_UINT;
  const double minimum = is_unsigned ? 0 : -modulus / 2;
  const double fill_value = convert_to_stored_value(fill_values.front());
  const double rounded_value = std::round(fill_value);
  const double wrapped_value =
      rounded_value - modulus * std::floor((rounded_value - minimum) / modulus);
  if (wrapped_value == fill_value) return {};
  std::vector<double> values = {wrapped_value};
  // A conversion that overflows 32 bits gives the smallest integer, whose lower bits are 0.
  if (!(std::abs(fill_value) < 0x1p31)) values.insert(values.end(), {0, minimum});
  unpack_values(values);
  return values;
}

void Variable::mask_missing_values(std::span<double> values) const {
  std::vector<double> missing_values = get_stored_values("_FillValue");
  if (const auto fill_value = get_default_fill_value(type_);
      missing_values.empty() && fill_value && unsigned_modulus_ == 0) {
    missing_values.push_back(*fill_value);
  }
  std::ranges::copy(get_stored_values("missing_value"), std::back_inserter(missing_values));
  // A double variable may have a float attribute, or values that were converted from float.
  for (size_t index = missing_values.size(); type_ == NC_DOUBLE && index-- > 0;) {
    const auto rounded_value = static_cast<float>(missing_values[index]);
    if (!std::isnormal(rounded_value)) continue;
    missing_values.push_back(rounded_value == missing_values[index] ? widen_float(rounded_value)
                                                                    : rounded_value);
  }
  for (double& value : values) {
    value = convert_to_stored_value(value);
    const bool is_valid =
        std::isfinite(value) && std::ranges::find(missing_values, value) == missing_values.end();
    if (!is_valid) value = std::numeric_limits<double>::quiet_NaN();
  }
}

// The library does not convert text to a number, and ignoring such an attribute would change
// values.
Result<void> Variable::check_attribute_types() const {
  for (const char* name : {"scale_factor", "add_offset", "missing_value"}) {
    const std::string text = get_text_attribute(name);
    if (text.empty() || boost::iequals(text, "nan")) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "variable \"{}\" has the text attribute {}=\"{}\"; expected a number", name_,
                      name, text);
  }
  return {};
}

// The unpacked type is that of the attributes (CF 1.8 section 8.1).
void Variable::unpack_values(std::span<double> values) const {
  const double scale = get_first_or(get_numeric_attribute("scale_factor"), 1);
  const double offset = get_first_or(get_numeric_attribute("add_offset"), 0);
  if (scale == 1 && offset == 0) return;
  const std::array types{type_, get_attribute_type("scale_factor"),
                         get_attribute_type("add_offset")};
  const auto is_exact = [](double number) { return static_cast<float>(number) == number; };
  // Float would round an integer of over 24 bits.
  const bool is_float = std::ranges::count(types, NC_FLOAT) > 0 &&
                        std::ranges::count(types, NC_DOUBLE) == 0 && is_exact(scale) &&
                        is_exact(offset);
  for (double& value : values) {
    value = is_float && is_exact(value)
                ? static_cast<float>(value) * static_cast<float>(scale) + static_cast<float>(offset)
                : value * scale + offset;
  }
}

Result<std::vector<double>> Variable::read_values(std::span<const size_t> start,
                                                  std::span<const size_t> count,
                                                  double max_value_count) const {
  RETURN_IF_ERROR(check_read_size(count, max_value_count));
  RETURN_IF_ERROR(check_attribute_types());
  std::vector<double> values(count_values(count));
  auto lock = lock_netcdf_library();
  const int status =
      nc_get_vara_double(file_id_, variable_id_, start.data(), count.data(), values.data());
  lock.unlock();
  if (status != NC_NOERR) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read variable \"{}\": {}", name_,
                      nc_strerror(status));
  }
  mask_missing_values(values);
  unpack_values(values);
  return values;
}

Result<std::vector<double>> Variable::read_all_values(double max_value_count) const {
  std::vector<size_t> count;
  count.reserve(dimensions_.size());
  for (const Dimension& dimension : dimensions_) count.push_back(dimension.length);
  return read_values(std::vector<size_t>(count.size()), count, max_value_count);
}

double widen_float(float value) { return std::stod(fmt::to_string(value)); }

size_t count_values(std::span<const size_t> shape) {
  return std::reduce(shape.begin(), shape.end(), size_t{1}, std::multiplies());
}

Result<void> check_read_size(std::span<const size_t> shape, double max_value_count) {
  double value_count = 1;
  for (const size_t length : shape) value_count *= static_cast<double>(length);
  if (value_count <= max_value_count) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the job needs {} values of the file; expected at most {:.0f} in total: select "
                    "a smaller model.region or use a coarser file",
                    fmt::join(shape, " x "), max_value_count);
}

Result<std::unique_ptr<Dataset>> Dataset::open(const std::filesystem::path& path) {
  const auto lock = lock_netcdf_library();
  // The canonical path of an existing file cannot be mistaken for a URL, which nc_open would fetch.
  std::error_code error;
  const std::filesystem::path local_path = std::filesystem::canonical(path, error);
  const uintmax_t size_bytes = error ? 0 : std::filesystem::file_size(local_path, error);
  if (error && path.string().find_first_of("*?[{") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot open the file: {}; expected a path that matches a file, in which "
                      "only * and ? are wildcards",
                      error.message());
  }
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot open the file: {}", error.message());
  }
  int file_id = 0;
  if (const int status = nc_open(local_path.c_str(), NC_NOWRITE, &file_id); status != NC_NOERR) {
    return make_error(ErrorCode::kInvalidArgument, "cannot open the file: {}", nc_strerror(status));
  }
  std::unique_ptr<Dataset> dataset(new Dataset(file_id, local_path));
  if (const uint64_t expected_bytes = compute_minimum_classic_size_bytes(file_id, local_path);
      size_bytes < expected_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file is truncated: it has {} bytes; expected at least {}", size_bytes,
                      expected_bytes);
  }
  return dataset;
}

Dataset::~Dataset() {
  const auto lock = lock_netcdf_library();
  nc_close(file_id_);
}

Result<Variable> Dataset::get_variable(const std::string& name) const {
  const auto lock = lock_netcdf_library();
  const std::string path = name.substr(name.starts_with('/') ? 1 : 0);
  std::vector<std::string> paths;
  std::vector<Variable> matches;
  for (const VariablePath& candidate : list_variables(file_id_)) {
    if (candidate.path == path) return Variable(candidate.group_id, candidate.variable_id);
    if (boost::iequals(candidate.path, path)) {
      matches.emplace_back(candidate.group_id, candidate.variable_id);
    }
    paths.push_back(candidate.path);
  }
  if (matches.size() == 1) return matches.front();
  return make_error(ErrorCode::kInvalidArgument, "no such variable; expected one of: {}",
                    fmt::join(paths, ", "));
}

}  // namespace parareal::netcdf
