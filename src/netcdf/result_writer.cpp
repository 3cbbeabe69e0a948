#include "netcdf/result_writer.h"

#include <netcdf.h>

#include <algorithm>
#include <numeric>

#include "netcdf/output_file.h"
#include "netcdf/result_metadata.h"

namespace parareal::netcdf {
namespace {

constexpr double kFillValue = NC_FILL_DOUBLE;

// The CF axis of a coordinate, by its standard name.
std::string get_axis_letter(const std::string& standard_name) {
  if (standard_name == "longitude" || standard_name == "projection_x_coordinate") return "X";
  if (standard_name == "latitude" || standard_name == "projection_y_coordinate") return "Y";
  return standard_name == "depth" || standard_name == "height" ? "Z" : "";
}

int64_t count_field_values(const ModelField& field) {
  return std::reduce(field.shape.begin(), field.shape.end(), int64_t{1}, std::multiplies());
}

}  // namespace

struct ResultWriter::State {
  struct Integral {
    int variable;
    std::span<const double> weights;
  };

  State(const std::filesystem::path& path, ResultDescription result_description)
      : description(std::move(result_description)), file(path) {}

  const ModelField& get_state_field() const { return description.fields.front(); }

  int define_field(const ModelField& field, ValueType type, const std::vector<int>& dimensions) {
    std::string long_name = field.name;
    std::ranges::replace(long_name, '_', ' ');
    return file.define_variable(
        field.name, type, dimensions,
        {{"standard_name", field.standard_name}, {"long_name", long_name}, {"units", field.units}});
  }

  std::vector<int> define_dimensions(const ModelField& field) {
    std::vector<int> dimensions(field.shape.size());
    std::ranges::transform(field.dimension_names, field.shape, dimensions.begin(),
                           [&](const std::string& name, int64_t length) {
                             return file.define_dimension(name, length);
                           });
    return dimensions;
  }

  void define_time_axis() {
    time_dimension = file.define_dimension("time", kUnlimitedLength);
    time_variable =
        file.define_variable("time", ValueType::kFloat64, {time_dimension}, {{"axis", "T"}});
    if (description.step_duration_s > 0) {
      file.set_text_attributes(time_variable, {{"standard_name", "time"},
                                               {"units", "seconds since 0001-01-01 00:00:00"},
                                               {"calendar", "noleap"}});
    } else {
      file.set_text_attributes(time_variable, {{"long_name", "step index"}, {"units", "1"}});
    }
  }

  void define_state() {
    std::vector<int> dimensions = define_dimensions(get_state_field());
    dimensions.insert(dimensions.begin(), time_dimension);
    state_variable = define_field(get_state_field(), ValueType::kFloat64, dimensions);
    file.define_record_storage(state_variable, get_state_field().shape);
    file.set_float_attribute(state_variable, "_FillValue", kFillValue);
    file.set_text_attributes(state_variable, {{"ancillary_variables", "error_bound"}});
    step_variable = file.define_variable("step", ValueType::kInt64, {time_dimension},
                                         {{"long_name", "fine steps since the start"}});
    error_bound_variable = file.define_variable(
        "error_bound", ValueType::kFloat64, {time_dimension},
        {{"long_name", "bound on the max-norm difference from the serial fine solve"},
         {"units", get_state_field().units}});
  }

  void add_bounds(const ModelField& field) {
    // CF 1.9 section 7.1: bounds inherit the attributes of their coordinate.
    file.write_values(
        file.define_variable(field.name, ValueType::kFloat64, define_dimensions(field), {}),
        field.values);
  }

  std::string find_bounds_name(const std::string& coordinate_name) const {
    const auto bounds = std::ranges::find_if(description.fields, [&](const ModelField& field) {
      return field.role == PARAREAL_FIELD_BOUNDS && field.dimension_names[0] == coordinate_name;
    });
    return bounds == description.fields.end() ? "" : bounds->name;
  }

  void set_start_time(const ModelField& field) {
    if (description.step_duration_s <= 0 || field.values.empty()) return;
    start_time_s = field.values.front();
    file.set_text_attributes(time_variable, {{"units", field.units}});
  }

  void add_field(const ModelField& field) {
    if (field.role == PARAREAL_FIELD_BOUNDS) return add_bounds(field);
    if (field.role == PARAREAL_FIELD_START_TIME) return set_start_time(field);
    if (field.role == PARAREAL_FIELD_INTEGRAL) {
      integrals.push_back(
          {define_field(field, ValueType::kFloat64, {time_dimension}), field.values});
      return;
    }
    const bool is_mask = field.role == PARAREAL_FIELD_MASK;
    const int variable = define_field(field, is_mask ? ValueType::kInt8 : ValueType::kFloat64,
                                      define_dimensions(field));
    const std::string axis = get_axis_letter(field.standard_name);
    const char* direction = field.standard_name == "depth" ? "down" : "up";
    file.set_text_attributes(variable, {{"axis", axis},
                                        {"positive", axis == "Z" ? direction : ""},
                                        {"bounds", find_bounds_name(field.name)}});
    file.write_values(variable, field.values);
    if (is_mask) mask = field.values;
    if (field.role == PARAREAL_FIELD_CELL_AREA) {
      file.set_text_attributes(state_variable, {{"cell_measures", "area: " + field.name}});
    }
  }

  void write_scalar(int variable, size_t record_index, double value) {
    file.write_record(variable, record_index, {}, std::span(&value, 1));
  }

  // A step at the boundary of two slices is the output of the earlier one.
  Result<void> write_error_bounds(std::span<const pb::Certificate> certificates) {
    auto certificate = certificates.begin();
    for (size_t record_index = 0; record_index < step_indexes.size(); ++record_index) {
      const int64_t step_index = step_indexes[record_index];
      certificate = std::find_if(certificate, certificates.end(), [&](const auto& candidate) {
        return step_index <= get_end_step_index(description.problem, candidate.slice_index());
      });
      const bool is_serial = description.run_id.empty();
      if (!is_serial && certificate == certificates.end()) {
        return make_error(ErrorCode::kInvalidArgument, "step_index={} has no certificate",
                          step_index);
      }
      write_scalar(error_bound_variable, record_index, is_serial ? 0 : certificate->error_bound());
    }
    return {};
  }

  const ResultDescription description;
  OutputFile file;
  double start_time_s = 0;
  int time_dimension = -1;
  int time_variable = -1;
  int step_variable = -1;
  int state_variable = -1;
  int error_bound_variable = -1;
  std::vector<Integral> integrals;
  std::span<const double> mask;
  std::vector<int64_t> step_indexes;
};

ResultWriter::ResultWriter(std::unique_ptr<State> state) : state_(std::move(state)) {}
ResultWriter::~ResultWriter() = default;

Result<std::unique_ptr<ResultWriter>> ResultWriter::create(const std::filesystem::path& path,
                                                           ResultDescription description) {
  auto state = std::make_unique<State>(path, std::move(description));
  write_provenance(state->file, state->description);
  state->define_time_axis();
  state->define_state();
  for (const ModelField& field : std::span(state->description.fields).subspan(1)) {
    state->add_field(field);
  }
  RETURN_IF_ERROR(state->file.get_status());
  return std::unique_ptr<ResultWriter>(new ResultWriter(std::move(state)));
}

Record ResultWriter::prepare_record(int64_t step_index, std::vector<double> state) const {
  Record record{step_index, std::move(state), {}};
  std::vector<double>& values = record.values;
  // append_record refuses such a state.
  if (std::ssize(values) != count_field_values(state_->get_state_field())) return record;
  for (const State::Integral& integral : state_->integrals) {
    record.integrals.push_back(
        std::transform_reduce(values.begin(), values.end(), integral.weights.begin(), 0.0));
  }
  if (state_->mask.empty()) return record;
  std::ranges::transform(values, state_->mask, values.begin(), [](double value, double is_defined) {
    return is_defined != 0 ? value : kFillValue;
  });
  return record;
}

Result<void> ResultWriter::append_record(const Record& record) {
  const ModelField& field = state_->get_state_field();
  if (std::ssize(record.values) != count_field_values(field)) {
    return make_error(ErrorCode::kInvalidArgument, "the state has {} values; expected {}",
                      record.values.size(), count_field_values(field));
  }
  const int64_t step_index = record.step_index;
  std::vector<int64_t>& step_indexes = state_->step_indexes;
  if (!step_indexes.empty() && step_index <= step_indexes.back()) {
    return make_error(ErrorCode::kInvalidArgument, "step_index={}; expected more than {}",
                      step_index, step_indexes.back());
  }
  const size_t record_index = step_indexes.size();
  step_indexes.push_back(step_index);

  const auto step = static_cast<double>(step_index);
  const double duration_s = state_->description.step_duration_s;
  state_->write_scalar(state_->time_variable, record_index,
                       duration_s > 0 ? state_->start_time_s + step * duration_s : step);
  state_->write_scalar(state_->step_variable, record_index, step);
  for (size_t index = 0; index < record.integrals.size(); ++index) {
    state_->write_scalar(state_->integrals[index].variable, record_index, record.integrals[index]);
  }
  state_->file.write_record(state_->state_variable, record_index, field.shape, record.values);
  return state_->file.get_status();
}

Result<void> ResultWriter::finish(std::span<const pb::Certificate> certificates) {
  RETURN_IF_ERROR(state_->write_error_bounds(certificates));
  write_certificates(state_->file, state_->description, certificates);
  return state_->file.commit();
}

}  // namespace parareal::netcdf
