#include "restart/canonical_file.h"

#include <algorithm>
#include <cstdio>
#include <map>

#include "common/file.h"
#include "netcdf_library/lazy_library.h"
#include "restart/chunk_copy.h"
#include "restart/copy_verification.h"
#include "restart/hdf5_copy.h"
#include "restart/hdf5_file.h"
#include "restart/netcdf_file.h"

namespace parareal::restart {
namespace {

// Those of CF, ACDD, CMIP and XIOS. A change would change the results of stored jobs.
constexpr std::string_view kStampAttributes[] = {"creation_date", "date_created", "date_modified",
                                                 "history",       "timeStamp",    "tracking_id",
                                                 "uuid"};

// Writes a copy by a sequence of library calls that depends only on the source's content.
class FileCopier {
 public:
  FileCopier(const LaunchFile& file, const NetcdfFile& source,
             std::span<const std::string> volatile_attributes)
      : file_(file), source_(source), volatile_attributes_(volatile_attributes) {
    nc_inq_format(source_.get_id(), &format_);
  }

  // HDF5 also stores times in its own structures, depending on the version that wrote the file.
  bool is_copy_needed() const {
    const auto has_stamp = [this](int group_id, int variable_id) {
      return std::ranges::any_of(list_attribute_names(group_id, variable_id),
                                 [this](const std::string& name) { return is_volatile(name); });
    };
    return is_hdf5() || has_stamp(source_.get_id(), NC_GLOBAL) ||
           std::ranges::any_of(source_.get_variables(), [&](const NetcdfVariable& variable) {
             return has_stamp(variable.group_id, variable.id);
           });
  }

  // Returns whether the copy has all objects of the source.
  Result<bool> write_copy(const std::filesystem::path& path) {
    if (!is_hdf5() || file_.uses_library_encoder || file_.converts_hdf5) {
      RETURN_IF_ERROR(write_library_copy(path));
      return is_copy_complete(path);
    }
    const NamePredicate is_omitted = [this](const std::string& name) { return is_volatile(name); };
    Result<bool> is_valid = write_hdf5_copy(file_, path, is_omitted);
    if (is_valid && *is_valid) is_valid = is_copy_complete(path);
    if (!is_valid || !*is_valid) return is_valid;
    return has_equal_content(file_, source_, {file_.name, path}, is_omitted);
  }

 private:
  // Compression takes 15 times as long as a plain copy, so stored chunks are reused if possible.
  Result<void> write_library_copy(const std::filesystem::path& path) {
    std::vector<std::string> chunked_names;
    for (const NetcdfVariable& variable : source_.get_variables()) {
      if (variable.type != NC_STRING && !variable.chunk_shape.empty())
        chunked_names.push_back(variable.name);
    }
    RETURN_IF_ERROR(create_file(path, chunked_names));
    if (chunked_names.empty()) return {};
    errno = 0;
    const ChunkCopyStatus status = copy_stored_chunks(file_.path, path, chunked_names);
    if (status != ChunkCopyStatus::kIncompatible)
      return check_status(status == ChunkCopyStatus::kCopied ? NC_NOERR : NC_EHDFERR);
    std::error_code error;
    std::filesystem::remove(path, error);
    return create_file(path, {});
  }

  // NetCDF hides some objects, such as an attribute with a name that it reserves.
  Result<bool> is_copy_complete(const std::filesystem::path& path) const {
    if (!is_hdf5() || file_.drops_hdf5_objects) return true;
    const Result<std::optional<Hdf5Objects>> objects =
        list_netcdf_objects(file_, file_.converts_hdf5);
    RETURN_IF_ERROR(objects);
    const Result<std::optional<Hdf5Objects>> copies =
        list_netcdf_objects({file_.name, path}, file_.converts_hdf5);
    RETURN_IF_ERROR(copies);
    return *objects && *copies && std::ranges::all_of(**objects, [&](const std::string& name) {
      const size_t offset = name.rfind(':');
      return (*copies)->contains(name) ||
             (offset != std::string::npos && is_volatile(name.substr(offset + 1)));
    });
  }

  static std::vector<unsigned> list_filter_ids(const NetcdfVariable& variable) {
    size_t count = 0;
    nc_inq_var_filter_ids(variable.group_id, variable.id, &count, nullptr);
    std::vector<unsigned> ids(count);
    nc_inq_var_filter_ids(variable.group_id, variable.id, &count, ids.data());
    return ids;
  }

  // Writes no values of the variables that `skipped_names` has.
  Result<void> create_file(const std::filesystem::path& path,
                           std::span<const std::string> skipped_names) {
    static const std::map<int, int> kCreationModes = {
        {NC_FORMAT_CLASSIC, 0},
        {NC_FORMAT_64BIT_OFFSET, NC_64BIT_OFFSET},
        {NC_FORMAT_CDF5, NC_CDF5},
        {NC_FORMAT_NETCDF4, NC_NETCDF4},
        {NC_FORMAT_NETCDF4_CLASSIC, NC_NETCDF4 | NC_CLASSIC_MODEL}};
    const ChunkCacheLimit cache_limit;
    int target_id = 0;
    size_t buffer_size_bytes = kClassicBufferSizeBytes;
    errno = 0;
    RETURN_IF_ERROR(check_status(nc__create(path.c_str(), NC_NOCLOBBER | kCreationModes.at(format_),
                                            0, &buffer_size_bytes, &target_id)));
    const Result<void> status = copy_content(target_id, skipped_names);
    const int close_status = nc_close(target_id);
    RETURN_IF_ERROR(status);
    return check_status(close_status);
  }

  bool is_hdf5() const {
    return format_ == NC_FORMAT_NETCDF4 || format_ == NC_FORMAT_NETCDF4_CLASSIC;
  }
  bool is_volatile(const std::string& name) const {
    return std::ranges::count(kStampAttributes, name) > 0 ||
           std::ranges::count(volatile_attributes_, name) > 0;
  }

  Result<void> check_status(int status) const {
    if (status == NC_NOERR) return {};
    // The library reports every I/O failure of NetCDF-4 as "HDF error".
    if (errno == ENOSPC || errno == EDQUOT) return make_errno_error("copy", file_.path);
    return make_error(ErrorCode::kIo, "cannot copy {} without model.volatile_attributes: {}",
                      file_.name, nc_strerror(status));
  }

  Result<void> copy_content(int target_id, std::span<const std::string> skipped_names) {
    if (!is_hdf5()) RETURN_IF_ERROR(check_status(nc_set_fill(target_id, NC_NOFILL, nullptr)));
    group_ids_[source_.get_id()] = target_id;
    for (const int group_id : source_.get_group_ids()) RETURN_IF_ERROR(define_group(group_id));
    for (const NetcdfVariable& variable : source_.get_variables()) {
      RETURN_IF_ERROR(define_variable(variable));
    }
    RETURN_IF_ERROR(check_status(nc_enddef(target_id)));
    for (const NetcdfVariable& variable : source_.get_variables()) {
      if (std::ranges::count(skipped_names, variable.name) > 0) continue;
      RETURN_IF_ERROR(variable.visit_blocks(variable.get_extent(), [&](const Hyperslab& block) {
        return copy_block(variable, block);
      }));
    }
    return {};
  }

  Result<void> define_group(int group_id) {
    char name[NC_MAX_NAME + 1] = "";
    if (int parent_id = 0; nc_inq_grp_parent(group_id, &parent_id) == NC_NOERR) {
      nc_inq_grpname(group_id, name);
      RETURN_IF_ERROR(
          check_status(nc_def_grp(group_ids_.at(parent_id), name, &group_ids_[group_id])));
    }
    const std::vector<int> unlimited_ids = list_ids(std::bind_front(nc_inq_unlimdims, group_id));
    for (const int dimension_id :
         list_ids([&](int* count, int* ids) { nc_inq_dimids(group_id, count, ids, 0); })) {
      size_t length = 0;
      nc_inq_dim(group_id, dimension_id, name, &length);
      if (std::ranges::count(unlimited_ids, dimension_id) > 0) length = NC_UNLIMITED;
      RETURN_IF_ERROR(check_status(
          nc_def_dim(group_ids_.at(group_id), name, length, &dimension_ids_[dimension_id])));
    }
    return copy_attributes(group_id, NC_GLOBAL);
  }

  // A group's variables are numbered in the order of their definition, so the copy keeps the IDs.
  Result<void> define_variable(const NetcdfVariable& variable) {
    char name[NC_MAX_NAME + 1] = "";
    std::vector<int> dimension_ids(variable.shape.size());
    nc_inq_var(variable.group_id, variable.id, name, nullptr, nullptr, dimension_ids.data(),
               nullptr);
    for (int& dimension_id : dimension_ids) dimension_id = dimension_ids_.at(dimension_id);
    int copy_id = 0;
    RETURN_IF_ERROR(check_status(nc_def_var(group_ids_.at(variable.group_id), name, variable.type,
                                            static_cast<int>(dimension_ids.size()),
                                            dimension_ids.data(), &copy_id)));
    if (is_hdf5()) RETURN_IF_ERROR(copy_storage_settings(variable));
    return copy_attributes(variable.group_id, variable.id);
  }

  Result<void> copy_storage_settings(const NetcdfVariable& variable) const {
    const int group_id = group_ids_.at(variable.group_id);
    if (int byte_order = NC_ENDIAN_NATIVE;
        variable.is_numeric() &&
        nc_inq_var_endian(variable.group_id, variable.id, &byte_order) == NC_NOERR) {
      RETURN_IF_ERROR(check_status(nc_def_var_endian(group_id, variable.id, byte_order)));
    }
    if (int has_no_fill = 0;
        variable.type != NC_STRING &&
        nc_inq_var_fill(variable.group_id, variable.id, &has_no_fill, nullptr) == NC_NOERR) {
      RETURN_IF_ERROR(check_status(nc_def_var_fill(group_id, variable.id, has_no_fill, nullptr)));
    }
    if (variable.chunk_shape.empty()) return {};
    RETURN_IF_ERROR(check_status(
        nc_def_var_chunking(group_id, variable.id, NC_CHUNKED, variable.chunk_shape.data())));
    for (const unsigned filter_id : list_filter_ids(variable)) {
      size_t count = 0;
      nc_inq_var_filter_info(variable.group_id, variable.id, filter_id, &count, nullptr);
      std::vector<unsigned> parameters(count);
      nc_inq_var_filter_info(variable.group_id, variable.id, filter_id, &count, parameters.data());
      RETURN_IF_ERROR(check_status(
          nc_def_var_filter(group_id, variable.id, filter_id, count, parameters.data())));
    }
    return {};
  }

  Result<void> copy_attributes(int group_id, int variable_id) const {
    for (const std::string& name : list_attribute_names(group_id, variable_id)) {
      if (is_volatile(name)) continue;
      RETURN_IF_ERROR(check_status(
          nc_copy_att(group_id, variable_id, name.c_str(), group_ids_.at(group_id), variable_id)));
    }
    return {};
  }

  Result<void> copy_block(const NetcdfVariable& variable, const Hyperslab& block) const {
    const Result<std::string> bytes = variable.read_bytes(block);
    RETURN_IF_ERROR(bytes);
    const void* values = bytes->data();
    std::vector<const char*> strings;
    if (variable.type == NC_STRING) {
      for (size_t offset = 0; offset < bytes->size(); offset = bytes->find('\0', offset) + 1) {
        strings.push_back(bytes->data() + offset);
      }
      values = static_cast<const void*>(strings.data());
    }
    return check_status(nc_put_vara(group_ids_.at(variable.group_id), variable.id,
                                    block.start.data(), block.count.data(), values));
  }

  const LaunchFile& file_;
  const NetcdfFile& source_;
  const std::span<const std::string> volatile_attributes_;
  int format_ = NC_FORMAT_CLASSIC;
  // From the source's IDs to the copy's.
  std::map<int, int> group_ids_;
  std::map<int, int> dimension_ids_;
};

}  // namespace

Result<void> canonicalize_file(const LaunchFile& file,
                               std::span<const std::string> volatile_attributes) {
  const Result<std::unique_ptr<NetcdfFile>> source = NetcdfFile::open(file, file.converts_hdf5);
  RETURN_IF_ERROR(source);
  if (*source == nullptr) return {};
  FileCopier copier(file, **source, volatile_attributes);
  if (!copier.is_copy_needed()) return {};
  std::error_code error;
  const std::filesystem::path copy_path =
      add_temporary_suffix(std::filesystem::canonical(file.path, error));
  const Result<void> status = [&]() -> Result<void> {
    const Result<bool> is_complete = copier.write_copy(copy_path);
    RETURN_IF_ERROR(is_complete);
    if (!*is_complete || std::rename(copy_path.c_str(), file.path.c_str()) == 0) return {};
    return make_errno_error("replace", file.path);
  }();
  std::filesystem::remove(copy_path, error);
  return status;
}

}  // namespace parareal::restart
