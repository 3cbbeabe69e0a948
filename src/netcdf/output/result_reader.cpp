#include "netcdf/output/result_reader.h"

#include <netcdf.h>

#include <array>

#include "netcdf/file/dataset.h"

namespace parareal::netcdf {
namespace {

using Name = std::array<char, NC_MAX_NAME + 1>;

}  // namespace

ResultReader::ResultReader(std::filesystem::path path) : path_(std::move(path)) {
  if (!check_call(nc_open(path_.c_str(), NC_NOWRITE, &file_id_))) file_id_ = -1;
}

ResultReader::~ResultReader() {
  if (file_id_ != -1) nc_close(file_id_);
}

bool ResultReader::check_call(int status) {
  if (status != NC_NOERR && status_)
    status_ = make_error(ErrorCode::kIo, "cannot read {}: {}", path_.string(), nc_strerror(status));
  return static_cast<bool>(status_);
}

std::map<std::string, std::string> ResultReader::list_attributes(int variable_id) {
  std::map<std::string, std::string> attributes;
  int count = 0;
  check_call(nc_inq_varnatts(file_id_, variable_id, &count));
  for (int index = 0; index < count; ++index) {
    Name name{};
    nc_type type = NC_NAT;
    size_t length = 0;
    size_t value_size_bytes = 0;
    if (!check_call(nc_inq_attname(file_id_, variable_id, index, name.data())) ||
        !check_call(nc_inq_att(file_id_, variable_id, name.data(), &type, &length)) ||
        !check_call(nc_inq_type(file_id_, type, nullptr, &value_size_bytes))) {
      return {};
    }
    if (type == NC_STRING) continue;
    std::string& bytes = attributes[name.data()];
    bytes.resize(length * value_size_bytes);
    check_call(nc_get_att(file_id_, variable_id, name.data(), bytes.data()));
  }
  return attributes;
}

std::map<std::string, StoredVariable> ResultReader::list_variables() {
  std::map<std::string, StoredVariable> variables;
  int count = 0;
  check_call(nc_inq_nvars(file_id_, &count));
  for (int id = 0; id < count; ++id) {
    StoredVariable variable{.id = id};
    Name name{};
    int rank = 0;
    std::array<int, NC_MAX_VAR_DIMS> dimension_ids{};
    if (!check_call(nc_inq_var(file_id_, id, name.data(), &variable.type, &rank,
                               dimension_ids.data(), nullptr)) ||
        !check_call(nc_inq_type(file_id_, variable.type, nullptr, &variable.value_size_bytes))) {
      return {};
    }
    for (int axis = 0; axis < rank; ++axis) {
      Name dimension_name{};
      size_t length = 0;
      check_call(nc_inq_dim(file_id_, dimension_ids[axis], dimension_name.data(), &length));
      if (axis == 0 && std::string_view(dimension_name.data()) == kTimeName) {
        variable.has_time_axis = true;
        continue;
      }
      variable.dimension_names.emplace_back(dimension_name.data());
      variable.shape.push_back(length);
    }
    variable.attributes = list_attributes(id);
    variables.emplace(name.data(), std::move(variable));
  }
  return variables;
}

std::vector<double> ResultReader::read_times() {
  int dimension_id = 0;
  int variable_id = 0;
  size_t length = 0;
  if (!check_call(nc_inq_dimid(file_id_, kTimeName, &dimension_id)) ||
      !check_call(nc_inq_dimlen(file_id_, dimension_id, &length)) ||
      !check_call(nc_inq_varid(file_id_, kTimeName, &variable_id))) {
    return {};
  }
  std::vector<double> times(length);
  if (length > 0) check_call(nc_get_var_double(file_id_, variable_id, times.data()));
  return times;
}

std::string ResultReader::read_record(const StoredVariable& variable, size_t record_index) {
  std::string bytes(count_values(variable.shape) * variable.value_size_bytes, '\0');
  std::vector<size_t> count = variable.shape;
  std::vector<size_t> start(count.size());
  if (variable.has_time_axis) {
    count.insert(count.begin(), 1);
    start.insert(start.begin(), record_index);
  }
  check_call(nc_get_vara(file_id_, variable.id, start.data(), count.data(), bytes.data()));
  return bytes;
}

}  // namespace parareal::netcdf
