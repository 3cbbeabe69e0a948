#include "netcdf_library/classic_format.h"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <optional>
#include <vector>

#include "netcdf_library/lazy_library.h"

namespace parareal::netcdf {
namespace {

struct StoredVariable {
  uint64_t size_bytes;  // Of one record, if it has records.
  std::optional<uint64_t> record_count = {};
  uint64_t offset = 0;
  uint64_t header_end_offset = 0;
};

// Follows the grammar of the NetCDF "File Format Specifications".
struct ClassicLayout {
  static constexpr uint64_t kTagBytes = 4;

  static uint64_t pad_to_word(uint64_t size_bytes) { return (size_bytes + 3) / 4 * 4; }

  uint64_t get_list_header_size() const { return kTagBytes + count_bytes; }
  uint64_t get_name_size(const char* name) const {
    return count_bytes + pad_to_word(std::strlen(name));
  }

  uint64_t get_type_size(nc_type type) const {
    size_t size_bytes = 0;
    nc_inq_type(file_id, type, nullptr, &size_bytes);
    return size_bytes;
  }

  uint64_t compute_attribute_list_size(int variable_id) const {
    uint64_t size_bytes = get_list_header_size();
    char name[NC_MAX_NAME + 1];
    for (int index = 0; nc_inq_attname(file_id, variable_id, index, name) == NC_NOERR; ++index) {
      nc_type type = NC_NAT;
      size_t length = 0;
      nc_inq_att(file_id, variable_id, name, &type, &length);
      size_bytes +=
          get_name_size(name) + kTagBytes + count_bytes + pad_to_word(length * get_type_size(type));
    }
    return size_bytes;
  }

  uint64_t compute_dimension_list_size() const {
    uint64_t size_bytes = get_list_header_size();
    char name[NC_MAX_NAME + 1];
    for (int id = 0; nc_inq_dimname(file_id, id, name) == NC_NOERR; ++id) {
      size_bytes += get_name_size(name) + count_bytes;
    }
    return size_bytes;
  }

  uint64_t compute_variable_list_offset() const {
    return kTagBytes + count_bytes + compute_dimension_list_size() +
           compute_attribute_list_size(NC_GLOBAL) + get_list_header_size();
  }

  // The library does not report the offsets of the values, which depend on optional padding.
  std::vector<StoredVariable> read_variables(std::istream& file) const {
    uint64_t offset = compute_variable_list_offset();
    int record_dimension_id = -1;
    nc_inq_unlimdim(file_id, &record_dimension_id);
    std::vector<StoredVariable> variables;
    char name[NC_MAX_NAME + 1];
    nc_type type = NC_NAT;
    int rank = 0;
    for (int id = 0; nc_inq_var(file_id, id, name, &type, &rank, nullptr, nullptr) == NC_NOERR;
         ++id) {
      std::vector<int> dimension_ids(rank);
      nc_inq_vardimid(file_id, id, dimension_ids.data());
      StoredVariable variable{.size_bytes = get_type_size(type)};
      for (const int dimension_id : dimension_ids) {
        size_t length = 0;
        nc_inq_dimlen(file_id, dimension_id, &length);
        if (dimension_id == record_dimension_id) {
          variable.record_count = length;
        } else {
          variable.size_bytes *= length;
        }
      }
      offset += get_name_size(name) + (1 + rank) * count_bytes + compute_attribute_list_size(id) +
                kTagBytes + count_bytes;
      file.seekg(static_cast<std::streamoff>(offset));
      for (uint64_t index = 0; index < offset_bytes; ++index) {
        variable.offset = variable.offset << 8 | std::max(file.get(), 0);
      }
      offset += offset_bytes;
      variable.offset = std::max(variable.offset, offset);  // The header may be truncated too.
      variable.header_end_offset = offset;
      variables.push_back(variable);
    }
    return variables;
  }

  int file_id;
  uint64_t count_bytes;
  uint64_t offset_bytes;
};

}  // namespace

uint64_t compute_minimum_classic_size_bytes(int file_id, const std::filesystem::path& path) {
  int format = 0;
  nc_inq_format(file_id, &format);
  if (format == NC_FORMAT_NETCDF4 || format == NC_FORMAT_NETCDF4_CLASSIC) return 0;
  const ClassicLayout layout{.file_id = file_id,
                             .count_bytes = format == NC_FORMAT_CDF5 ? 8U : 4U,
                             .offset_bytes = format == NC_FORMAT_CLASSIC ? 4U : 8U};
  std::ifstream file(path, std::ios::binary);
  const std::vector<StoredVariable> variables = layout.read_variables(file);
  // The records of a single record variable have no padding.
  const bool has_padding = std::ranges::count_if(variables, [](const StoredVariable& variable) {
                             return variable.record_count.has_value();
                           }) > 1;
  uint64_t record_bytes = 0;
  for (const StoredVariable& variable : variables) {
    if (!variable.record_count) continue;
    record_bytes +=
        has_padding ? ClassicLayout::pad_to_word(variable.size_bytes) : variable.size_bytes;
  }
  uint64_t end_offset = layout.compute_variable_list_offset();
  for (const StoredVariable& variable : variables) {
    end_offset = std::max(end_offset, variable.header_end_offset);
    if (variable.record_count == 0) continue;
    end_offset = std::max(end_offset, variable.offset + variable.size_bytes +
                                          (variable.record_count.value_or(1) - 1) * record_bytes);
  }
  return end_offset;
}

}  // namespace parareal::netcdf
