#include "netcdf/output/ensemble_file.h"

#include <fmt/ranges.h>
#include <netcdf.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <set>

#include "common/digest.h"
#include "netcdf/output/result_reader.h"

namespace parareal::netcdf {
namespace {

using nlohmann::json;
using Attributes = std::map<std::string, std::string>;

constexpr const char* kTimeBoundsName = "time_bounds";
// These describe one run. Those that are text become variables along `member`.
constexpr std::array kMemberTextAttributes{"problem_sha256", "job"};
constexpr std::array kRunAttributes{"title", "run_id", "result_status", "accepted_count"};

struct JoinedVariable {
  StoredVariable source;  // In the first member's file.
  Digest digest{};        // Of its values there, unless it has a time axis.
  bool has_member_axis = false;
  int id = -1;
};

Error make_mismatch_error(size_t first_index, size_t index, std::string_view subject) {
  return make_error(ErrorCode::kConflict,
                    "the members {} and {} differ in {}, so one data set cannot hold both; fetch "
                    "each member's run instead",
                    first_index, index, subject);
}

bool has_same_form(const StoredVariable& first, const StoredVariable& second) {
  const auto get_units = [](const StoredVariable& variable) {
    return variable.attributes.contains("units") ? variable.attributes.at("units") : "";
  };
  return first.type == second.type && first.has_time_axis == second.has_time_axis &&
         first.dimension_names == second.dimension_names && first.shape == second.shape &&
         get_units(first) == get_units(second);
}

// A time is a sum of a start time and a product, in which the step duration is rounded too.
double get_time_tolerance(double time) {
  return 4 * std::numeric_limits<double>::epsilon() * std::abs(time);
}

// Both are empty, or have two float64 values.
bool have_same_bounds(const std::string& first_bytes, const std::string& second_bytes) {
  std::array<double, 2> first{};
  std::array<double, 2> second{};
  std::memcpy(first.data(), first_bytes.data(), std::min(first_bytes.size(), sizeof(first)));
  std::memcpy(second.data(), second_bytes.data(), std::min(second_bytes.size(), sizeof(second)));
  const double tolerance = get_time_tolerance(std::max(std::abs(first[0]), std::abs(first[1])));
  return std::abs(first[0] - second[0]) <= tolerance && std::abs(first[1] - second[1]) <= tolerance;
}

void keep_common_attributes(Attributes& common, const Attributes& other) {
  std::erase_if(common, [&](const auto& entry) {
    const auto match = other.find(entry.first);
    return match == other.end() || match->second != entry.second;
  });
}

class EnsembleWriter {
 public:
  EnsembleWriter(std::span<const MemberResult> members, OutputFile& file)
      : members_(members),
        file_(file),
        first_index_(
            std::ranges::find_if(members, [](const auto& member) { return !member.path.empty(); }) -
            members.begin()) {}

  Result<void> write_file() {
    for (size_t index = 0; index < members_.size(); ++index) RETURN_IF_ERROR(inspect_member(index));
    RETURN_IF_ERROR(define_file());
    for (size_t index = 0; index < members_.size(); ++index) RETURN_IF_ERROR(copy_member(index));
    return file_.get_status();
  }

 private:
  Result<void> inspect_member(size_t index) {
    for (const auto& [name, value] : members_[index].coordinates.items())
      set_member_value(coordinates_[name], index, value);
    if (members_[index].path.empty()) return {};
    ResultReader reader(members_[index].path);
    const std::map<std::string, StoredVariable> variables = reader.list_variables();
    const Attributes attributes = reader.list_attributes(NC_GLOBAL);
    const std::vector<double> times = reader.read_times();
    RETURN_IF_ERROR(reader.get_status());
    if (index == first_index_) {
      global_attributes_ = attributes;
      for (const auto& [name, variable] : variables) variables_[name].source = variable;
    }
    keep_common_attributes(global_attributes_, attributes);
    for (const char* name : kMemberTextAttributes) {
      if (attributes.contains(name))
        set_member_value(provenance_[name], index, attributes.at(name));
    }
    if (variables.size() != variables_.size())
      return make_mismatch_error(first_index_, index, "their variables");
    for (const auto& [name, variable] : variables) {
      const auto joined = variables_.find(name);
      if (joined == variables_.end() || !has_same_form(joined->second.source, variable))
        return make_mismatch_error(first_index_, index, "the shape, type or units of " + name);
      RETURN_IF_ERROR(inspect_variable(index, reader, name, variable, joined->second));
    }
    for (size_t record_index = 0; record_index < times.size(); ++record_index) {
      const std::string bounds =
          variables.contains(kTimeBoundsName)
              ? reader.read_record(variables.at(kTimeBoundsName), record_index)
              : "";
      const double time = joined_times_[index].emplace_back(find_joined_time(times, record_index));
      if (!have_same_bounds(bounds_by_time_.try_emplace(time, bounds).first->second, bounds))
        return make_mismatch_error(first_index_, index, "the periods of their means");
    }
    record_count_ += times.size();
    return reader.get_status();
  }

  // An earlier member's time that differs from this record's only by rounding, or else its own.
  double find_joined_time(const std::vector<double>& times, size_t record_index) const {
    const double time = times[record_index];
    const double tolerance = get_time_tolerance(time);
    // Two records of one member must stay apart.
    if ((record_index > 0 && time - times[record_index - 1] <= 4 * tolerance) ||
        (record_index + 1 < times.size() && times[record_index + 1] - time <= 4 * tolerance)) {
      return time;
    }
    const auto match = bounds_by_time_.lower_bound(time - tolerance);
    return match != bounds_by_time_.end() && match->first <= time + tolerance ? match->first : time;
  }

  Result<void> inspect_variable(size_t index, ResultReader& reader, const std::string& name,
                                const StoredVariable& variable, JoinedVariable& joined) const {
    keep_common_attributes(joined.source.attributes, variable.attributes);
    if (variable.has_time_axis) {
      joined.has_member_axis = name != kTimeName && name != kTimeBoundsName;
      return {};
    }
    const Digest digest = compute_digest(reader.read_record(variable, 0));
    RETURN_IF_ERROR(reader.get_status());
    if (index == first_index_) joined.digest = digest;
    if (digest == joined.digest) return {};
    if (variable.dimension_names == std::vector{name})
      return make_mismatch_error(first_index_, index, "the coordinate " + name);
    joined.has_member_axis = true;
    return {};
  }

  void set_member_value(std::vector<json>& values, size_t index, const json& value) const {
    values.resize(members_.size());
    values[index] = value;
  }

  // A model may have a variable or a dimension of any name.
  std::string reserve_name(std::string name) {
    while (!used_names_.insert(name).second) name += '_';
    return name;
  }

  Result<void> define_file() {
    for (const auto& [name, variable] : variables_) {
      used_names_.insert(name);
      used_names_.insert(variable.source.dimension_names.begin(),
                         variable.source.dimension_names.end());
    }
    const std::string member_name = reserve_name("member");
    member_dimension_ = file_.define_dimension(member_name, members_.size());
    time_dimension_ = file_.define_dimension(kTimeName, bounds_by_time_.size());
    std::vector<double> indexes(members_.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    file_.write_values(
        file_.define_variable(member_name, ValueType::kInt64, {member_dimension_},
                              {{"standard_name", "realization"}, {"long_name", "ensemble member"}}),
        indexes);
    std::vector<std::string> coordinate_names;
    coordinate_names.reserve(coordinates_.size() + provenance_.size());
    for (const auto& [key, values] : coordinates_)
      coordinate_names.push_back(write_member_values(key, values));
    for (const auto& [key, values] : provenance_)
      coordinate_names.push_back(write_member_values(key, values));

    ResultReader reader(members_[first_index_].path);
    RETURN_IF_ERROR(reader.get_status());
    for (const char* name : kRunAttributes) global_attributes_.erase(name);
    for (const char* name : kMemberTextAttributes) global_attributes_.erase(name);
    std::erase_if(global_attributes_, [](const auto& entry) {
      return entry.first.starts_with("slice_") && entry.first != "slice_count";
    });
    global_attributes_.erase("certificate");
    copy_attributes(reader, NC_GLOBAL, global_attributes_, NC_GLOBAL);
    for (auto& [name, variable] : variables_) {
      define_variable(reader, name, variable);
      if (!variable.has_member_axis) continue;
      file_.set_text_attributes(
          variable.id, {{"coordinates", fmt::to_string(fmt::join(coordinate_names, " "))}});
    }
    for (const auto& [time, bounds] : bounds_by_time_) times_.push_back(time);
    return file_.get_status();
  }

  // Returns the name of the new variable.
  std::string write_member_values(const std::string& key, const std::vector<json>& values) {
    std::string base_name = key;
    std::ranges::replace_if(
        base_name, [](unsigned char byte) { return std::isalnum(byte) == 0; }, '_');
    std::string name = reserve_name(base_name);
    int id = -1;
    if (std::ranges::all_of(
            values, [](const json& value) { return value.is_null() || value.is_number(); })) {
      const bool is_integer = std::ranges::all_of(values, &json::is_number_integer);
      id = file_.define_variable(name, is_integer ? ValueType::kInt64 : ValueType::kFloat64,
                                 {member_dimension_}, {{"long_name", key}});
      for (size_t index = 0; index < values.size(); ++index) {
        const json& value = values[index];
        file_.call_with_file_id(name, [&](int file_id) {
          const auto integer = is_integer ? value.get<long long>() : 0;
          const double number = value.is_null() ? NAN : value.get<double>();
          return is_integer ? nc_put_var1_longlong(file_id, id, &index, &integer)
                            : nc_put_var1_double(file_id, id, &index, &number);
        });
      }
      return name;
    }
    file_.call_with_file_id(name, [&](int file_id) {
      return nc_def_var(file_id, name.c_str(), NC_STRING, 1, &member_dimension_, &id);
    });
    file_.set_text_attributes(id, {{"long_name", key}});
    for (size_t index = 0; index < values.size(); ++index) {
      const json& value = values[index];
      const std::string text = value.is_null()     ? ""
                               : value.is_string() ? value.get<std::string>()
                                                   : value.dump();
      const char* characters = text.c_str();
      file_.call_with_file_id(
          name, [&](int file_id) { return nc_put_var1_string(file_id, id, &index, &characters); });
    }
    return name;
  }

  void copy_attributes(const ResultReader& reader, int source_id, const Attributes& attributes,
                       int id) {
    for (const auto& entry : attributes) {
      file_.call_with_file_id(entry.first, [&](int file_id) {
        return nc_copy_att(reader.get_file_id(), source_id, entry.first.c_str(), file_id, id);
      });
    }
  }

  void define_variable(const ResultReader& reader, const std::string& name,
                       JoinedVariable& variable) {
    const StoredVariable& source = variable.source;
    std::vector<int> dimensions;
    if (variable.has_member_axis) dimensions.push_back(member_dimension_);
    if (source.has_time_axis) dimensions.push_back(time_dimension_);
    std::vector<size_t> chunk_shape(dimensions.size(), 1);
    chunk_shape.insert(chunk_shape.end(), source.shape.begin(), source.shape.end());
    for (size_t axis = 0; axis < source.shape.size(); ++axis)
      dimensions.push_back(
          file_.define_dimension(source.dimension_names[axis], source.shape[axis]));
    file_.call_with_file_id(name, [&](int file_id) {
      return nc_def_var(file_id, name.c_str(), source.type, static_cast<int>(dimensions.size()),
                        dimensions.data(), &variable.id);
    });
    copy_attributes(reader, source.id, source.attributes, variable.id);
    if (!variable.has_member_axis) return;
    const bool has_gaps = record_count_ < members_.size() * bounds_by_time_.size();
    if (has_gaps && !source.attributes.contains("_FillValue")) {
      const bool is_integer = source.type == NC_INT64 || source.type == NC_BYTE;
      file_.set_fill_value(variable.id, is_integer ? NC_FILL_BYTE : NC_FILL_DOUBLE);
    }
    if (source.shape.empty()) return;
    file_.call_with_file_id(name, [&](int file_id) {
      return nc_def_var_chunking(file_id, variable.id, NC_CHUNKED, chunk_shape.data());
    });
    int is_compressed = 0;
    nc_inq_var_deflate(reader.get_file_id(), source.id, nullptr, &is_compressed, nullptr);
    if (is_compressed != 0) file_.enable_compression(variable.id);
  }

  Result<void> copy_member(size_t index) {
    if (members_[index].path.empty()) return {};
    RETURN_IF_ERROR(copy_records(index));
    std::error_code error;  // The caller removes any file that remains.
    std::filesystem::remove(members_[index].path, error);
    return file_.get_status();
  }

  Result<void> copy_records(size_t index) {
    ResultReader reader(members_[index].path);
    const std::vector<double>& times = joined_times_[index];
    for (const auto& [name, source] : reader.list_variables()) {
      const JoinedVariable& variable = variables_.at(name);
      if (!variable.has_member_axis && !source.has_time_axis && index != first_index_) continue;
      for (size_t record_index = 0; record_index < (source.has_time_axis ? times.size() : 1);
           ++record_index) {
        std::vector<size_t> start;
        if (variable.has_member_axis) start.push_back(index);
        if (source.has_time_axis)
          start.push_back(std::ranges::lower_bound(times_, times[record_index]) - times_.begin());
        std::vector<size_t> count(start.size(), 1);
        count.insert(count.end(), source.shape.begin(), source.shape.end());
        start.resize(count.size());
        const std::string bytes = reader.read_record(source, record_index);
        RETURN_IF_ERROR(reader.get_status());
        file_.call_with_file_id(name, [&](int file_id) {
          return nc_put_vara(file_id, variable.id, start.data(), count.data(), bytes.data());
        });
      }
    }
    return reader.get_status();
  }

  std::span<const MemberResult> members_;
  OutputFile& file_;
  size_t first_index_;  // Of the first member with data.
  std::map<std::string, JoinedVariable> variables_;
  Attributes global_attributes_;  // Those that all members share.
  // Each has one value per member, which may be null.
  std::map<std::string, std::vector<json>> coordinates_;
  std::map<std::string, std::vector<json>> provenance_;
  std::map<double, std::string> bounds_by_time_;
  std::map<size_t, std::vector<double>> joined_times_;  // Of each member's records.
  std::vector<double> times_;
  size_t record_count_ = 0;  // Of all members.
  std::set<std::string> used_names_;
  int member_dimension_ = -1;
  int time_dimension_ = -1;
};

}  // namespace

Result<void> write_ensemble_file(std::span<const MemberResult> members, OutputFile& file) {
  return EnsembleWriter(members, file).write_file();
}

}  // namespace parareal::netcdf
