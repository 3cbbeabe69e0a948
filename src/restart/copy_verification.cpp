#include "restart/copy_verification.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "restart/chunk_copy.h"

namespace parareal::restart {
namespace {

// Everything but the values of the variables.
class MetadataReader {
 public:
  explicit MetadataReader(const NamePredicate& is_volatile) : is_volatile_(is_volatile) {}

  Result<std::vector<std::string>> read_metadata(const LaunchFile& file, const NetcdfFile& netcdf) {
    int format = 0;
    record_status(nc_inq_format(netcdf.get_id(), &format));
    entries_.push_back(std::to_string(format));
    for (const int group_id : netcdf.get_group_ids()) add_group(group_id);
    for (const NetcdfVariable& variable : netcdf.get_variables()) add_variable(variable);
    RETURN_IF_ERROR(check_read_status(status_, file.name));
    return std::move(entries_);
  }

 private:
  void record_status(int status) { status_ = status_ == NC_NOERR ? status : status_; }

  void add_dimensions(int group_id, const std::vector<int>& dimension_ids) {
    for (const int dimension_id : dimension_ids) {
      char name[NC_MAX_NAME + 1] = "";
      size_t length = 0;
      record_status(nc_inq_dim(group_id, dimension_id, name, &length));
      entries_.push_back(fmt::format("dimension {} {} {}", dimension_id, name, length));
    }
  }

  void add_group(int group_id) {
    char name[NC_MAX_NAME + 1] = "";
    record_status(nc_inq_grpname(group_id, name));
    entries_.push_back(
        fmt::format("group {} {}", name, list_ids(std::bind_front(nc_inq_unlimdims, group_id))));
    add_dimensions(group_id,
                   list_ids([&](int* count, int* ids) { nc_inq_dimids(group_id, count, ids, 0); }));
    add_attributes(group_id, NC_GLOBAL);
  }

  void add_variable(const NetcdfVariable& variable) {
    entries_.push_back(fmt::format("variable {} {} {} {}", variable.name, variable.type,
                                   variable.shape, variable.chunk_shape));
    std::vector<int> dimension_ids(variable.shape.size());
    record_status(nc_inq_vardimid(variable.group_id, variable.id, dimension_ids.data()));
    add_dimensions(variable.group_id, dimension_ids);
    add_values(variable.group_id, variable.type, 1, [&](void* value) {
      int has_no_fill = 0;
      return nc_inq_var_fill(variable.group_id, variable.id, &has_no_fill, value);
    });
    add_attributes(variable.group_id, variable.id);
  }

  // Their order is that of the library's index if the source tracks no creation order.
  void add_attributes(int group_id, int variable_id) {
    std::vector<std::string> names = list_attribute_names(group_id, variable_id);
    std::erase_if(names, is_volatile_);
    std::ranges::sort(names);
    for (const std::string& name : names) {
      int type = 0;
      size_t count = 0;
      record_status(nc_inq_att(group_id, variable_id, name.c_str(), &type, &count));
      entries_.push_back(fmt::format("attribute {} {} {}", name, type, count));
      add_values(group_id, type, count, [&](void* values) {
        return nc_get_att(group_id, variable_id, name.c_str(), values);
      });
    }
  }

  void add_values(int group_id, int type, size_t count, const std::function<int(void*)>& read) {
    if (type != NC_STRING) {
      size_t value_size_bytes = 0;
      record_status(nc_inq_type(group_id, type, nullptr, &value_size_bytes));
      return record_status(read(entries_.emplace_back(count * value_size_bytes, '\0').data()));
    }
    std::vector<char*> texts(count);
    record_status(read(static_cast<void*>(texts.data())));
    for (const char* text : texts) entries_.emplace_back(text == nullptr ? "" : text);
    nc_free_string(count, texts.data());
  }

  const NamePredicate& is_volatile_;
  std::vector<std::string> entries_;
  int status_ = NC_NOERR;
};

Result<bool> has_equal_values(const NetcdfVariable& variable, const NetcdfVariable& copy) {
  bool is_equal = true;
  RETURN_IF_ERROR(
      variable.visit_blocks(variable.get_extent(), [&](const Hyperslab& block) -> Result<void> {
        const Result<std::string> bytes = variable.read_bytes(block);
        RETURN_IF_ERROR(bytes);
        const Result<std::string> copied_bytes = copy.read_bytes(block);
        RETURN_IF_ERROR(copied_bytes);
        is_equal = is_equal && *bytes == *copied_bytes;
        return {};
      }));
  return is_equal;
}

}  // namespace

Result<bool> has_equal_content(const LaunchFile& file, const NetcdfFile& source,
                               const LaunchFile& copy, const NamePredicate& is_volatile) {
  const Result<std::unique_ptr<NetcdfFile>> target = NetcdfFile::open(copy);
  RETURN_IF_ERROR(target);
  if (*target == nullptr) return false;
  const auto metadata = MetadataReader(is_volatile).read_metadata(file, source);
  RETURN_IF_ERROR(metadata);
  const auto copied_metadata = MetadataReader(is_volatile).read_metadata(copy, **target);
  RETURN_IF_ERROR(copied_metadata);
  if (*metadata != *copied_metadata) return false;

  std::vector<std::string> chunked_names;
  for (size_t index = 0; index < source.get_variables().size(); ++index) {
    const NetcdfVariable& variable = source.get_variables()[index];
    if (variable.type != NC_STRING && !variable.chunk_shape.empty()) {
      chunked_names.push_back(variable.name);
      continue;
    }
    Result<bool> is_equal = has_equal_values(variable, (*target)->get_variables()[index]);
    if (!is_equal || !*is_equal) return is_equal;
  }
  const std::optional<bool> is_equal = has_equal_chunks(file.path, copy.path, chunked_names);
  if (is_equal) return *is_equal;
  return make_error(ErrorCode::kIo, "cannot compare {} with its copy: HDF error", file.name);
}

}  // namespace parareal::restart
