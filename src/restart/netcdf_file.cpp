#include "restart/netcdf_file.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>

#include "netcdf_library/classic_format.h"
#include "netcdf_library/lazy_library.h"
#include "restart/binary_file.h"
#include "restart/hdf5_file.h"

namespace parareal::restart {
namespace {

constexpr size_t kBlockValueCount = size_t{1} << 19;
constexpr size_t kChunkCacheSizeBytes = size_t{64} << 10;

constexpr std::string_view kClassicSignatures[] = {"CDF\x01", "CDF\x02", "CDF\x05"};

enum class Format { kOther, kClassic, kHdf5 };

Result<Format> identify_format(const LaunchFile& file) {
  if (!file.type.empty()) return Format::kOther;
  constexpr std::string_view kHdf5Signature = "\x89HDF\r\n\x1a\n";
  const Result<std::string> bytes = read_file_range(file, 0, kHdf5Signature.size());
  RETURN_IF_ERROR(bytes);
  const bool is_classic = std::ranges::count(kClassicSignatures, bytes->substr(0, 4)) > 0;
  if (bytes->size() == kHdf5Signature.size())
    return is_classic                 ? Format::kClassic
           : *bytes == kHdf5Signature ? Format::kHdf5
                                      : Format::kOther;
  const bool has_netcdf_name =
      file.name.ends_with(".nc") || file.name.ends_with(".nc4") || file.name.ends_with(".cdf");
  if (is_classic || bytes->starts_with(kHdf5Signature.substr(0, 4)) ||
      (has_netcdf_name &&
       (kHdf5Signature.starts_with(*bytes) || kClassicSignatures[0].starts_with(*bytes)))) {
    return make_error(ErrorCode::kModelFailure,
                      "{} is truncated: it has {} bytes; expected at least a NetCDF header",
                      file.name, bytes->size());
  }
  return Format::kOther;
}

template <typename Value>
std::vector<double> convert_values(std::string_view bytes) {
  std::vector<double> values(bytes.size() / sizeof(Value));
  for (size_t index = 0; index < values.size(); ++index) {
    Value value{};
    std::memcpy(&value, bytes.data() + index * sizeof(Value), sizeof(Value));
    values[index] = static_cast<double>(value);
  }
  return values;
}

NetcdfVariable inquire_variable(int group_id, int variable_id, const std::string& prefix,
                                std::span<const int> unlimited_ids) {
  char name[NC_MAX_NAME + 1] = "";
  nc_inq_varname(group_id, variable_id, name);
  NetcdfVariable variable{.group_id = group_id, .id = variable_id, .name = prefix + name};
  nc_inq_vartype(group_id, variable_id, &variable.type);
  for (const int dimension_id : list_ids([&](int* count, int* ids) {
         nc_inq_var(group_id, variable_id, nullptr, nullptr, count, ids, nullptr);
       })) {
    size_t length = 0;
    nc_inq_dim(group_id, dimension_id, name, &length);
    if (variable.shape.empty()) {
      variable.has_records = std::ranges::count(unlimited_ids, dimension_id) > 0;
      variable.first_dimension_name = name;
    }
    variable.shape.push_back(length);
  }
  int storage = NC_CONTIGUOUS;
  std::vector<size_t> chunk_shape(variable.shape.size());
  nc_inq_var_chunking(group_id, variable_id, &storage, chunk_shape.data());
  if (storage == NC_CHUNKED) variable.chunk_shape = chunk_shape;
  return variable;
}

}  // namespace

ChunkCacheLimit::ChunkCacheLimit() {
  nc_get_chunk_cache(&size_bytes_, &slot_count_, &preemption_);
  nc_set_chunk_cache(kChunkCacheSizeBytes, slot_count_, preemption_);
}

ChunkCacheLimit::~ChunkCacheLimit() { nc_set_chunk_cache(size_bytes_, slot_count_, preemption_); }

Result<void> check_read_status(int status, std::string_view subject) {
  if (status == NC_NOERR) return {};
  return make_error(ErrorCode::kModelFailure, "cannot read {}: {}", subject, nc_strerror(status));
}

size_t Hyperslab::count_values() const {
  return std::accumulate(count.begin(), count.end(), size_t{1}, std::multiplies());
}

Hyperslab NetcdfVariable::get_extent() const { return {std::vector<size_t>(shape.size()), shape}; }

Hyperslab NetcdfVariable::get_record(size_t record_index) const {
  Hyperslab record = get_extent();
  record.start[0] = record_index;
  record.count[0] = 1;
  return record;
}

bool NetcdfVariable::is_numeric() const { return type != NC_CHAR && type != NC_STRING; }

Result<void> NetcdfVariable::visit_blocks(
    const Hyperslab& region, const std::function<Result<void>(const Hyperslab&)>& visit) const {
  if (region.count_values() == 0) return {};
  const size_t rank = shape.size();
  Hyperslab block{region.start, chunk_shape.empty() ? std::vector<size_t>(rank, 1) : chunk_shape};
  for (size_t axis = rank; axis-- > 0;) {
    const size_t factor = std::max<size_t>(1, kBlockValueCount / block.count_values());
    block.count[axis] = std::min(region.count[axis], block.count[axis] * factor);
  }
  const std::vector<size_t> block_shape = block.count;
  const auto get_end = [&region](size_t axis) { return region.start[axis] + region.count[axis]; };
  while (true) {
    for (size_t axis = 0; axis < rank; ++axis) {
      block.count[axis] = std::min(block_shape[axis], get_end(axis) - block.start[axis]);
    }
    RETURN_IF_ERROR(visit(block));
    size_t axis = rank;
    while (axis > 0 && (block.start[axis - 1] += block_shape[axis - 1]) >= get_end(axis - 1)) {
      --axis;
      block.start[axis] = region.start[axis];
    }
    if (axis == 0) return {};
  }
}

// The buffers start as zeros, which the library leaves in place of unwritten values without fill.
Result<std::string> NetcdfVariable::read_bytes(const Hyperslab& block) const {
  const auto read_into = [&](void* values) {
    return check_read_status(
        nc_get_vara(group_id, id, block.start.data(), block.count.data(), values), name);
  };
  std::string bytes;
  if (type == NC_STRING) {
    std::vector<char*> strings(block.count_values());
    RETURN_IF_ERROR(read_into(static_cast<void*>(strings.data())));
    for (const char* text : strings) bytes.append(text == nullptr ? "" : text).push_back('\0');
    nc_free_string(strings.size(), strings.data());
    return bytes;
  }
  size_t value_size_bytes = 0;
  nc_inq_type(group_id, type, nullptr, &value_size_bytes);
  bytes.resize(block.count_values() * value_size_bytes);
  RETURN_IF_ERROR(read_into(bytes.data()));
  return bytes;
}

// The library's own conversion has a buffer that it does not initialize.
Result<std::vector<double>> NetcdfVariable::read_numbers(const Hyperslab& block) const {
  static const std::map<int, std::vector<double> (*)(std::string_view)> kConverters = {
      {NC_BYTE, convert_values<int8_t>},   {NC_UBYTE, convert_values<uint8_t>},
      {NC_SHORT, convert_values<int16_t>}, {NC_USHORT, convert_values<uint16_t>},
      {NC_INT, convert_values<int32_t>},   {NC_UINT, convert_values<uint32_t>},
      {NC_INT64, convert_values<int64_t>}, {NC_UINT64, convert_values<uint64_t>},
      {NC_FLOAT, convert_values<float>},   {NC_DOUBLE, convert_values<double>}};
  const Result<std::string> bytes = read_bytes(block);
  RETURN_IF_ERROR(bytes);
  return kConverters.at(type)(*bytes);
}

Result<bool> needs_netcdf_library(const LaunchFile& file) {
  const Result<Format> format = identify_format(file);
  RETURN_IF_ERROR(format);
  return *format != Format::kOther;
}

Result<std::unique_ptr<NetcdfFile>> NetcdfFile::open(const LaunchFile& file,
                                                     bool allows_foreign_objects) {
  std::unique_ptr<NetcdfFile> netcdf;
  const Result<Format> format = identify_format(file);
  RETURN_IF_ERROR(format);
  if (*format == Format::kOther) return netcdf;
  RETURN_IF_ERROR(load_netcdf_library());
  const auto lock = lock_netcdf_library();
  if (*format == Format::kHdf5) {
    const Result<std::optional<Hdf5Objects>> objects =
        list_netcdf_objects(file, allows_foreign_objects);
    RETURN_IF_ERROR(objects);
    if (!*objects) return netcdf;
  }
  // nc_open takes a name with "://" for a URL, and a canonical path has no empty component.
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(file.path, error);
  const ChunkCacheLimit cache_limit;
  int id = 0;
  size_t buffer_size_bytes = kClassicBufferSizeBytes;
  RETURN_IF_ERROR(
      check_read_status(nc__open(path.c_str(), NC_NOWRITE, &buffer_size_bytes, &id), file.name));
  netcdf.reset(new NetcdfFile(id));
  const uintmax_t size_bytes = std::filesystem::file_size(path, error);
  if (const uint64_t expected_size_bytes = netcdf::compute_minimum_classic_size_bytes(id, path);
      size_bytes < expected_size_bytes) {
    return make_error(ErrorCode::kModelFailure,
                      "{} is truncated: it has {} bytes; expected at least {}", file.name,
                      size_bytes, expected_size_bytes);
  }
  netcdf->add_group(id, "", {});
  if (*format == Format::kClassic || !allows_foreign_objects) return netcdf;
  int is_netcdf = 1;
  // Version 4.9.0 computes _IsNetcdf4=0 for some of its own files.
  if (nc_inq_attlen(id, NC_GLOBAL, "_NCProperties", nullptr) != NC_NOERR)
    nc_get_att_int(id, NC_GLOBAL, "_IsNetcdf4", &is_netcdf);
  const auto has_user_types = [](int group_id) {
    return !list_ids(std::bind_front(nc_inq_typeids, group_id)).empty();
  };
  if (is_netcdf == 0 || std::ranges::any_of(netcdf->group_ids_, has_user_types)) netcdf.reset();
  return netcdf;
}

NetcdfFile::~NetcdfFile() { nc_close(id_); }

void NetcdfFile::add_group(int group_id, const std::string& prefix,
                           std::vector<int> unlimited_ids) {
  group_ids_.push_back(group_id);
  std::ranges::copy(list_ids(std::bind_front(nc_inq_unlimdims, group_id)),
                    std::back_inserter(unlimited_ids));
  for (const int variable_id : list_ids(std::bind_front(nc_inq_varids, group_id))) {
    variables_.push_back(inquire_variable(group_id, variable_id, prefix, unlimited_ids));
  }
  for (const int child_id : list_ids(std::bind_front(nc_inq_grps, group_id))) {
    char name[NC_MAX_NAME + 1] = "";
    nc_inq_grpname(child_id, name);
    add_group(child_id, prefix + name + "/", unlimited_ids);
  }
}

const NetcdfVariable* NetcdfFile::find_variable(std::string_view name) const {
  const auto variable = std::ranges::find(variables_, name, &NetcdfVariable::name);
  return variable == variables_.end() ? nullptr : &*variable;
}

std::vector<std::string> list_attribute_names(int group_id, int variable_id) {
  std::vector<std::string> names;
  char name[NC_MAX_NAME + 1];
  while (nc_inq_attname(group_id, variable_id, static_cast<int>(names.size()), name) == NC_NOERR) {
    names.emplace_back(name);
  }
  return names;
}

}  // namespace parareal::restart
