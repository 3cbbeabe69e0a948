#include "restart/value_comparison.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "netcdf_library/lazy_library.h"
#include "restart/binary_file.h"

namespace parareal::restart {
namespace {

constexpr std::string_view kEncodingAttributes[] = {
    "_FillValue", "_Unsigned", "add_offset", "calendar", "missing_value", "scale_factor", "units"};

class DifferenceSummary {
 public:
  void add_values(std::span<const double> values, std::span<const double> reference_values) {
    for (size_t index = 0; index < std::min(values.size(), reference_values.size()); ++index) {
      max_difference_ =
          std::fmax(max_difference_, std::abs(values[index] - reference_values[index]));
    }
  }
  std::string describe() const {
    return max_difference_ > 0 ? fmt::format("differs by up to {:.2g}", max_difference_)
                               : "differs";
  }

 private:
  double max_difference_ = 0;
};

int64_t get_size_bytes(const LaunchFile& file) {
  std::error_code error;
  return static_cast<int64_t>(std::filesystem::file_size(file.path, error));
}

AttributeValue read_attribute(int group_id, int variable_id, const char* name) {
  nc_type type = NC_NAT;
  size_t length = 0;
  nc_inq_att(group_id, variable_id, name, &type, &length);
  std::string bytes;
  if (type == NC_STRING) {
    std::vector<char*> strings(length);
    nc_get_att_string(group_id, variable_id, name, strings.data());
    for (const char* text : strings) bytes.append(text == nullptr ? "" : text).push_back('\0');
    nc_free_string(length, strings.data());
  } else {
    size_t value_size_bytes = 0;
    nc_inq_type(group_id, type, nullptr, &value_size_bytes);
    bytes.resize(length * value_size_bytes);
    nc_get_att(group_id, variable_id, name, bytes.data());
  }
  return {type != NC_STRING && type != NC_CHAR, bytes};
}

}  // namespace

Attributes read_attributes(const NetcdfFile& file) {
  Attributes attributes;
  const auto add_attributes = [&](int group_id, int variable_id, const std::string& owner_name) {
    for (const std::string& name : list_attribute_names(group_id, variable_id)) {
      const AttributeValue value = read_attribute(group_id, variable_id, name.c_str());
      AttributeValue& entry = attributes[fmt::format("{}:{}", owner_name, name)];
      entry.is_numeric |= value.is_numeric;
      entry.bytes += value.bytes;
    }
  };
  for (const int group_id : file.get_group_ids()) add_attributes(group_id, NC_GLOBAL, "");
  for (const NetcdfVariable& variable : file.get_variables()) {
    add_attributes(variable.group_id, variable.id, variable.name);
  }
  return attributes;
}

Attributes read_encoding_attributes(const NetcdfVariable& variable,
                                    std::span<const std::string> ignored_names) {
  Attributes attributes;
  for (const std::string& name : list_attribute_names(variable.group_id, variable.id)) {
    const std::string full_name = fmt::format("{}:{}", variable.name, name);
    if (std::ranges::count(kEncodingAttributes, name) > 0 &&
        std::ranges::count(ignored_names, full_name) == 0) {
      attributes[full_name] = read_attribute(variable.group_id, variable.id, name.c_str());
    }
  }
  return attributes;
}

Result<std::string> compare_bytes(std::span<const LaunchFile> parts, const LaunchFile& reference) {
  std::optional<int64_t> first_offset;
  DifferenceSummary summary;
  int64_t part_offset = 0;
  for (const LaunchFile& part : parts) {
    RETURN_IF_ERROR(
        visit_file_blocks(part, [&](std::string_view bytes, int64_t offset) -> Result<void> {
          const Result<std::string> reference_bytes =
              read_file_range(reference, part_offset + offset, bytes.size());
          RETURN_IF_ERROR(reference_bytes);
          if (bytes == *reference_bytes) return {};
          const auto* position = std::ranges::mismatch(bytes, *reference_bytes).in1;
          first_offset = first_offset.value_or(part_offset + offset + (position - bytes.begin()));
          if (reference.type.empty()) return {};
          summary.add_values(decode_values(bytes, reference.type),
                             decode_values(*reference_bytes, reference.type));
          return {};
        }));
    part_offset += get_size_bytes(part);
  }
  if (const int64_t size_bytes = get_size_bytes(reference); part_offset != size_bytes) {
    return fmt::format("has {} bytes instead of {}", part_offset, size_bytes);
  }
  if (!first_offset) return std::string();
  return fmt::format("{}, from byte {} on", summary.describe(), *first_offset);
}

Result<std::string> compare_hyperslabs(const NetcdfVariable& variable, const Hyperslab& region,
                                       const NetcdfVariable& reference,
                                       const Hyperslab& reference_region) {
  if (variable.type != reference.type) return std::string("has another type");
  if (region.count != reference_region.count) {
    return fmt::format("has the shape {} instead of {}", region.count, reference_region.count);
  }
  bool is_different = false;
  DifferenceSummary summary;
  RETURN_IF_ERROR(variable.visit_blocks(region, [&](const Hyperslab& block) -> Result<void> {
    Hyperslab reference_block = block;
    for (size_t axis = 0; axis < block.start.size(); ++axis) {
      reference_block.start[axis] += reference_region.start[axis] - region.start[axis];
    }
    const Result<std::string> bytes = variable.read_bytes(block);
    RETURN_IF_ERROR(bytes);
    const Result<std::string> reference_bytes = reference.read_bytes(reference_block);
    RETURN_IF_ERROR(reference_bytes);
    if (*bytes == *reference_bytes) return {};
    is_different = true;
    if (!variable.is_numeric()) return {};
    const Result<std::vector<double>> values = variable.read_numbers(block);
    RETURN_IF_ERROR(values);
    const Result<std::vector<double>> reference_values = reference.read_numbers(reference_block);
    RETURN_IF_ERROR(reference_values);
    summary.add_values(*values, *reference_values);
    return {};
  }));
  return is_different ? summary.describe() : std::string();
}

std::vector<std::string> list_different_attributes(const Attributes& attributes,
                                                   const Attributes& reference_attributes) {
  Attributes differences;
  std::ranges::set_symmetric_difference(attributes, reference_attributes,
                                        std::inserter(differences, differences.end()));
  const auto names = std::views::keys(differences);
  return {names.begin(), names.end()};
}

Result<std::vector<double>> read_record_times(const NetcdfFile& file,
                                              const NetcdfVariable& variable) {
  std::string name = variable.name;
  name.replace(name.rfind('/') + 1, std::string::npos, variable.first_dimension_name);
  const NetcdfVariable* time = file.find_variable(name);
  if (time == nullptr) time = file.find_variable(variable.first_dimension_name);
  if (!variable.has_records || time == nullptr || !time->is_numeric() ||
      time->shape != std::vector{variable.shape[0]}) {
    return std::vector<double>();
  }
  return time->read_numbers(time->get_extent());
}

Result<Digest> compute_field_digest(NetcdfVariable variable, const Hyperslab& region,
                                    const Attributes& attributes) {
  std::string header = fmt::format("{}", variable.type);
  for (const size_t length : region.count) header += fmt::format(" {}", length);
  for (const auto& [name, value] : attributes) header += fmt::format(" {}={}", name, value.bytes);
  DigestBuilder digest;
  digest.append(std::as_bytes(std::span(header)));
  // The order of a record's values must not depend on the number of records in a chunk.
  if (variable.has_records && !variable.chunk_shape.empty()) variable.chunk_shape[0] = 1;
  RETURN_IF_ERROR(variable.visit_blocks(region, [&](const Hyperslab& block) -> Result<void> {
    const Result<std::string> bytes = variable.read_bytes(block);
    RETURN_IF_ERROR(bytes);
    digest.append(std::as_bytes(std::span(*bytes)));
    return {};
  }));
  return digest.finish();
}

std::string describe_variables(const std::string& file_name, std::vector<std::string> phrases) {
  // A refusal names several variables, so that one edit of the job can list them all.
  constexpr size_t kMaxNamedVariableCount = 16;
  if (phrases.empty()) return "";
  if (const size_t count = phrases.size(); count > kMaxNamedVariableCount) {
    phrases.resize(kMaxNamedVariableCount);
    phrases.push_back(fmt::format("and {} more differ", count - kMaxNamedVariableCount));
  }
  return fmt::format("in {}, variable {}", file_name, fmt::join(phrases, ", "));
}

}  // namespace parareal::restart
