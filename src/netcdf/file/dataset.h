// Read access to a NetCDF file. Thread-safe.
#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal::netcdf {

struct Dimension {
  std::string name;
  size_t length;
  int id = -1;  // Unique in its file, unlike the name, which several groups may define.

  bool operator==(const Dimension&) const = default;
};

// Returns the decimal number that the author of a float wrote: 0.1 for 0.1f.
double widen_float(float value);

size_t count_values(std::span<const size_t> shape);

// Bounds the memory of one read to 1 GiB.
inline constexpr double kDefaultReadValueLimit = 0x1p27;

Result<void> check_read_size(std::span<const size_t> shape,
                             double max_value_count = kDefaultReadValueLimit);

// Valid while its Dataset is open.
class Variable {
 public:
  Variable(int file_id, int variable_id);

  const std::string& get_name() const { return name_; }
  const std::vector<Dimension>& get_dimensions() const { return dimensions_; }
  bool has_dimension(const Dimension& dimension) const;
  bool is_single_precision() const;

  // Both return an empty value if the attribute is absent or has another type.
  std::string get_text_attribute(const char* name) const;
  std::vector<double> get_numeric_attribute(const char* name) const;
  bool has_attribute(const char* name) const;
  // A text attribute after normalize_spelling.
  std::string get_normalized_attribute(const char* name) const;
  // A text attribute of the variable's group, or else of the nearest ancestor that has it.
  std::string get_global_attribute(const char* name) const;

  // `name` is a path, or is searched in the variable's group and then in that group's ancestors.
  std::optional<Variable> find_related_variable(const std::string& name) const;
  std::vector<Variable> list_other_variables() const;  // Of its group.
  // The other variables of its group that have one value, and no dimension that this one lacks.
  std::vector<Variable> list_related_scalars() const;
  // Returns the variable that the attribute names.
  std::optional<Variable> find_bounds_variable(const char* attribute_name) const;
  // Returns the values of such a variable as [point][2], whatever the order of its dimensions.
  // Fails unless it has two values for each point, which are constant along any further dimension.
  Result<std::vector<double>> read_bounds(const Variable& bounds) const;

  // Both are in unpacked values. The range is infinite where the variable declares none.
  std::array<double, 2> get_valid_range() const;
  double get_packing_error() const;
  // If the variable's integer type cannot hold its _FillValue, returns the unpacked values that a
  // conversion to that type leaves in its place.
  std::vector<double> list_converted_fill_values() const;

  // Reads a hyperslab and unpacks it. Fill values, missing values and infinite ones become NaN.
  // The valid range is not applied.
  Result<std::vector<double>> read_values(std::span<const size_t> start,
                                          std::span<const size_t> count,
                                          double max_value_count = kDefaultReadValueLimit) const;
  Result<std::vector<double>> read_all_values(
      double max_value_count = kDefaultReadValueLimit) const;

 private:
  bool is_packed_integer() const;
  int get_attribute_type(const char* name) const;
  std::vector<double> get_stored_values(const char* attribute_name) const;
  double convert_to_stored_value(double value) const;
  Result<void> check_attribute_types() const;
  void mask_missing_values(std::span<double> values) const;
  void unpack_values(std::span<double> values) const;

  int file_id_;
  int variable_id_;
  int type_ = 0;
  // 2^bits for a signed integer type whose _Unsigned attribute is "true", else 0.
  double unsigned_modulus_ = 0;
  std::string name_;
  std::vector<Dimension> dimensions_;
};

class Dataset {
 public:
  // Opens a local file. Fails if it is not NetCDF or is truncated.
  static Result<std::unique_ptr<Dataset>> open(const std::filesystem::path& path);
  Dataset(const Dataset&) = delete;
  Dataset& operator=(const Dataset&) = delete;
  ~Dataset();

  // `name` may be a path such as "/ocean/sst". Also accepts another letter case if only one
  // variable matches. The error lists the variables.
  Result<Variable> get_variable(const std::string& name) const;
  const std::filesystem::path& get_path() const { return path_; }

 private:
  Dataset(int file_id, std::filesystem::path path) : file_id_(file_id), path_(std::move(path)) {}

  int file_id_;
  std::filesystem::path path_;
};

}  // namespace parareal::netcdf
