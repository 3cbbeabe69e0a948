#include "result/result_writer.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "result/field_names.h"
#include "result/grid_variables.h"
#include "result/result_metadata.h"
#include "scheme/output/interval.h"
#include "scheme/output/region.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_variables.h"

namespace parareal {
namespace {

constexpr double kFillValue = 9.9692099683868690e+36;  // NC_FILL_DOUBLE and NC_FILL_FLOAT.
static_assert(kFillValue == static_cast<float>(kFillValue));

double round_up(double nearest) { return std::nextafter(nearest, HUGE_VAL); }

double add_bounds(double first, double second) {
  return first == 0 || second == 0 ? first + second : round_up(first + second);
}

// `scale` is a power of two, so only a subnormal product is rounded.
double scale_bound(double bound, double scale) {
  const double product = bound * scale;
  return product / scale < bound ? round_up(product) : product;
}

double compute_magnitude_sum(std::span<const double> weights) {
  const double sum = std::transform_reduce(weights.begin(), weights.end(), 0.0, std::plus(),
                                           [](double weight) { return std::abs(weight); });
  return add_bounds(sum, compute_summation_bound(std::ssize(weights), sum));
}

double compute_integral_rounding_bound(std::span<const double> values,
                                       std::span<const double> weights) {
  return compute_summation_bound(
      std::ssize(values),
      std::transform_reduce(values.begin(), values.end(), weights.begin(), 0.0, std::plus(),
                            [](double value, double weight) { return std::abs(value * weight); }));
}

// Each difference is exact.
double measure_float32_error(std::span<const double> values) {
  double error = 0;
  for (const double value : values)
    error = std::max(error, std::abs(value - static_cast<float>(value)));
  return error;
}

void apply_mask(std::span<double> values, std::span<const double> mask) {
  std::ranges::transform(values, mask, values.begin(), [](double value, double is_defined) {
    return is_defined != 0 ? value : kFillValue;
  });
}

Result<void> read_field(const ModelField& field, int64_t first_index, std::span<double> values) {
  if (field.read_values) return field.read_values(first_index, values);
  std::copy_n(field.values.data() + first_index, values.size(), values.data());
  return {};
}

// The sum of products in the order of libstdc++'s transform_reduce, with which earlier releases
// computed it. Its bits do not depend on how the arrays are divided into ranges.
class IntegralSum {
 public:
  void add_products(std::span<const double> values, std::span<const double> weights) {
    for (size_t index = 0; index < values.size(); ++index) {
      products_[product_count_++] = values[index] * weights[index];
      if (product_count_ < products_.size()) continue;
      sum_ += (products_[0] + products_[1]) + (products_[2] + products_[3]);
      product_count_ = 0;
    }
  }
  double get_sum() const {
    return std::accumulate(products_.begin(), products_.begin() + product_count_, sum_);
  }

 private:
  double sum_ = 0;
  std::array<double, 4> products_{};
  size_t product_count_ = 0;
};

Result<void> check_variable_names(const ResultDescription& description) {
  std::vector<std::string> known_names;
  for (const ModelField& field : description.fields) {
    if (field.role == PARAREAL_FIELD_STATE || field.role == PARAREAL_FIELD_INTEGRAL) {
      known_names.push_back(field.name);
    }
  }
  for (const std::string& name : description.variable_names) {
    if (std::ranges::count(known_names, name) > 0) continue;
    return make_error(ErrorCode::kInvalidArgument, "unknown variable {:?}; expected one of [{}]",
                      name, fmt::join(known_names, ", "));
  }
  return {};
}

std::string get_bound_name(const ModelField& field) { return field.name + "_error_bound"; }

std::string format_cell_methods(const ResultDescription& description) {
  if (description.series != ResultSeries::kMeans)
    return description.series == ResultSeries::kStates ? "" : "time: point";
  const pb::OutputInterval& sampling = description.problem.output_request().sampling();
  for (const EarlierRun& run : description.earlier_runs) {
    if (format_interval(run.problem.output_request().sampling()) != format_interval(sampling))
      return "time: mean (sampling differs between the runs)";
  }
  // UDUNITS has no step, and its month and year are not those of the calendar.
  const bool has_cf_unit = sampling.unit() == pb::OutputInterval::UNIT_HOUR ||
                           sampling.unit() == pb::OutputInterval::UNIT_DAY;
  return fmt::format("time: mean ({} {})", has_cf_unit ? "interval:" : "sampled every",
                     format_interval(sampling));
}

}  // namespace

struct ResultWriter::State {
  struct StateVariable {
    const ModelField* field;
    int64_t offset;  // In a record's values.
    int variable;    // -1 unless it is selected.
    double scale;
    int bound_variable = -1;  // -1 unless it is selected and has_variable_bounds().
    const ModelField* mask = nullptr;
  };
  struct Integral {
    int64_t offset;
    double scale;  // Of its state variable.
    const ModelField* weights;
    int variable;
    int bound_variable = -1;
    double weight_magnitude_sum = 0;
  };

  State(std::unique_ptr<ArrayFile> array_file, ResultDescription result_description)
      : description(std::move(result_description)), file(std::move(array_file)) {}

  bool is_output_series() const { return description.series != ResultSeries::kStates; }
  bool is_float32() const {
    return is_output_series() && description.problem.output_request().is_float32();
  }
  bool has_variable_bounds() const { return !description.problem.state_variables().empty(); }
  bool is_selected(const ModelField& field) const {
    return description.variable_names.empty() ||
           std::ranges::count(description.variable_names, field.name) > 0;
  }

  const ModelField* find_field(PararealFieldRole role) const {
    const auto field = std::ranges::find(description.fields, role, &ModelField::role);
    return field == description.fields.end() ? nullptr : &*field;
  }

  void define_time_axis() {
    time_dimension = file->define_dimension("time", kUnlimitedLength);
    time_variable = file->define_variable("time", ValueType::kFloat64, {time_dimension}, {});
    if (description.step_duration_s > 0) {
      const ModelField* start_time = find_field(PARAREAL_FIELD_START_TIME);
      const bool has_start_time = start_time != nullptr && !start_time->values.empty();
      if (has_start_time) start_time_s = start_time->values.front();
      file->set_text_attributes(
          time_variable,
          {{"axis", "T"},
           {"standard_name", "time"},
           {"units", has_start_time ? start_time->units : "seconds since 0001-01-01 00:00:00"},
           {"calendar", "noleap"}});
    } else {
      file->set_text_attributes(time_variable, {{"long_name", "step index"}, {"units", "1"}});
    }
    if (description.series != ResultSeries::kMeans) return;
    file->set_text_attributes(time_variable, {{"bounds", "time_bounds"}});
    time_bounds_variable =
        file->define_variable("time_bounds", ValueType::kFloat64,
                              {time_dimension, file->define_dimension("bound", 2)}, {});
  }

  int define_state_variable(const ModelField& field) {
    std::vector<int> dimensions = define_dimensions(*file, field);
    dimensions.insert(dimensions.begin(), time_dimension);
    const int variable = define_field(
        *file, field, is_float32() ? ValueType::kFloat32 : ValueType::kFloat64, dimensions);
    file->define_record_storage(variable, field.shape);
    if (is_output_series() && description.problem.output_request().is_compressed()) {
      file->enable_compression(variable);
    }
    file->set_fill_value(variable, kFillValue);
    const ModelField* area = find_field(PARAREAL_FIELD_CELL_AREA);
    file->set_text_attributes(
        variable,
        {{"ancillary_variables", has_variable_bounds() ? get_bound_name(field) : "error_bound"},
         {"cell_measures", area ? "area: " + area->name : ""},
         {"cell_methods", format_cell_methods(description)}});
    return variable;
  }

  int define_bound_variable(const ModelField& field) {
    return file->define_variable(
        get_bound_name(field), ValueType::kFloat64, {time_dimension},
        {{"long_name", "bound on the difference from the serial fine solve"},
         {"units", field.units}});
  }

  void define_state_variables(const std::map<std::string, std::string>& model_names) {
    for (const ModelField& field : description.fields) {
      if (field.role != PARAREAL_FIELD_STATE) continue;
      variables.push_back({&field, value_count,
                           is_selected(field) ? define_state_variable(field) : -1,
                           get_variable_scale(description.problem, model_names.at(field.name))});
      if (StateVariable& added = variables.back(); is_selected(field) && has_variable_bounds()) {
        file->set_float_attribute(added.variable, "error_scale", added.scale);
        added.bound_variable = define_bound_variable(field);
      }
      value_count += field.count_values();
    }
    step_variable = file->define_variable("step", ValueType::kInt64, {time_dimension},
                                          {{"long_name", "fine steps since the start"}});
    error_bound_variable = file->define_variable(
        "error_bound", ValueType::kFloat64, {time_dimension},
        {{"long_name", "bound on the max-norm difference from the serial fine solve"},
         {"units", get_norm_units(description)}});
    if (description.series != ResultSeries::kMeans) return;
    sample_count_variable =
        file->define_variable("sample_count", ValueType::kInt64, {time_dimension},
                              {{"long_name", "samples in the mean"}});
  }

  void define_integral(const ModelField& field, const StateVariable& source) {
    integrals.push_back({source.offset, source.scale, &field,
                         define_field(*file, field, ValueType::kFloat64, {time_dimension})});
    if (!is_output_series()) return;
    Integral& integral = integrals.back();
    file->set_text_attributes(integral.variable,
                              {{"ancillary_variables", get_bound_name(field)},
                               {"cell_methods", format_cell_methods(description)}});
    integral.bound_variable = define_bound_variable(field);
    integral.weight_magnitude_sum = compute_magnitude_sum(field.values);
  }

  void add_masks_and_integrals() {
    for (StateVariable& variable : variables) {
      for (const ModelField& field : description.fields) {
        if (find_state_field(description.fields, field) != variable.field) continue;
        if (field.role == PARAREAL_FIELD_MASK) {
          variable.mask = &field;
        } else if (is_selected(field)) {
          define_integral(field, variable);
        }
      }
    }
  }

  void write_scalar(int variable, size_t record_index, double value) {
    file->write_record(variable, record_index, {}, std::span(&value, 1));
  }

  double get_time(int64_t step_index) const {
    const auto step = static_cast<double>(step_index);
    if (!(description.step_duration_s > 0)) return step;
    for (const EarlierRun& run : description.earlier_runs) {
      if (step_index <= get_end_step_index(run.problem, run.slice_count - 1))
        return run.start_time_s + step * run.step_duration_s;
    }
    return start_time_s + step * description.step_duration_s;
  }

  void write_period(size_t record_index, const PlannedRecord& period) {
    const std::array times{get_time(period.begin_step_index), get_time(period.end_step_index)};
    write_scalar(time_variable, record_index, std::midpoint(times[0], times[1]));
    write_scalar(step_variable, record_index, static_cast<double>(period.end_step_index));
    if (description.series != ResultSeries::kMeans) return;
    file->write_record(time_bounds_variable, record_index, std::array{std::ssize(times)}, times);
    write_scalar(sample_count_variable, record_index, static_cast<double>(period.sample_count));
  }

  // A step at the boundary of two slices is the output of the earlier one.
  Result<double> find_trajectory_bound(const PlannedRecord& period,
                                       std::span<const CertifiedSlice> slices) const {
    if (description.run_id.empty() && slices.empty()) return 0.0;
    const auto find_slice = [&](int64_t step_index) {
      return std::ranges::lower_bound(slices, step_index, {}, &CertifiedSlice::end_step_index);
    };
    const auto first = find_slice(std::min(period.begin_step_index + 1, period.end_step_index));
    const auto last = find_slice(period.end_step_index);
    if (last == slices.end()) {
      return make_error(ErrorCode::kInvalidArgument, "step_index={} has no certificate",
                        period.end_step_index);
    }
    return std::ranges::max_element(first, last + 1, {}, &CertifiedSlice::error_bound)->error_bound;
  }

  Result<void> write_error_bounds(std::span<const CertifiedSlice> slices) {
    for (size_t record_index = 0; record_index < summaries.size(); ++record_index) {
      const RecordSummary& summary = summaries[record_index];
      const Result<double> trajectory_bound = find_trajectory_bound(summary.period, slices);
      RETURN_IF_ERROR(trajectory_bound);
      const auto compute_float64_bound = [&](double scale) {
        return add_bounds(scale_bound(*trajectory_bound, scale), summary.summation_bound);
      };
      double bound = 0;
      for (size_t index = 0; index < variables.size(); ++index) {
        const StateVariable& variable = variables[index];
        const double variable_bound =
            add_bounds(compute_float64_bound(variable.scale), summary.float32_errors[index]);
        if (variable.bound_variable >= 0) {
          write_scalar(variable.bound_variable, record_index, variable_bound);
        }
        bound = std::max(bound, scale_bound(variable_bound, 1 / variable.scale));
      }
      bound = std::min(bound, std::numeric_limits<double>::max());  // JSON has no infinity.
      write_scalar(error_bound_variable, record_index, bound);
      max_error_bound = std::max(max_error_bound, bound);
      for (size_t index = 0; index < summary.integral_rounding_bounds.size(); ++index) {
        const double float64_bound = compute_float64_bound(integrals[index].scale);
        write_scalar(integrals[index].bound_variable, record_index,
                     add_bounds(round_up(integrals[index].weight_magnitude_sum * float64_bound),
                                summary.integral_rounding_bounds[index]));
      }
    }
    return {};
  }

  const ResultDescription description;
  const std::unique_ptr<ArrayFile> file;
  double start_time_s = 0;
  int time_dimension = -1;
  int time_variable = -1;
  int time_bounds_variable = -1;
  int step_variable = -1;
  int sample_count_variable = -1;
  int error_bound_variable = -1;
  std::vector<StateVariable> variables;
  int64_t value_count = 0;
  std::vector<Integral> integrals;
  std::vector<RecordSummary> summaries;
  double max_error_bound = 0;
};

ResultWriter::ResultWriter(std::unique_ptr<State> state) : state_(std::move(state)) {}
ResultWriter::~ResultWriter() = default;

Result<std::unique_ptr<ResultWriter>> ResultWriter::create(std::unique_ptr<ArrayFile> file,
                                                           ResultDescription description) {
  RETURN_IF_ERROR(check_variable_names(description));
  const auto model_names = escape_field_names(description);
  auto state = std::make_unique<State>(std::move(file), std::move(description));
  write_provenance(*state->file, state->description);
  state->define_time_axis();
  state->define_state_variables(model_names);
  RETURN_IF_ERROR(write_grid_variables(*state->file, state->description.fields));
  state->add_masks_and_integrals();
  RETURN_IF_ERROR(state->file->get_status());
  return std::unique_ptr<ResultWriter>(new ResultWriter(std::move(state)));
}

PreparedRecord ResultWriter::prepare_record(OutputRecord source) const {
  PreparedRecord record{{source.period, source.rounding_bound}, std::move(source.values), {}};
  // append_record refuses such a state.
  if (std::ssize(record.values) != state_->value_count) return record;
  for (const State::Integral& integral : state_->integrals) {
    const std::span weights(integral.weights->values);
    const std::span values = std::span(record.values).subspan(integral.offset, weights.size());
    IntegralSum sum;
    sum.add_products(values, weights);
    record.integrals.push_back(sum.get_sum());
    if (!state_->is_output_series()) continue;
    record.summary.integral_rounding_bounds.push_back(
        compute_integral_rounding_bound(values, weights));
  }
  for (const State::StateVariable& variable : state_->variables) {
    const std::span values =
        std::span(record.values).subspan(variable.offset, variable.field->count_values());
    if (variable.mask != nullptr) apply_mask(values, variable.mask->values);
    record.summary.float32_errors.push_back(state_->is_float32() ? measure_float32_error(values)
                                                                 : 0);
  }
  return record;
}

Result<void> ResultWriter::append_record(const PreparedRecord& record) {
  if (std::ssize(record.values) != state_->value_count) {
    return make_error(ErrorCode::kInvalidArgument, "the state has {} values; expected {}",
                      record.values.size(), state_->value_count);
  }
  const size_t record_index = state_->summaries.size();
  RETURN_IF_ERROR(append_stored_record(record));
  for (const State::StateVariable& variable : state_->variables) {
    if (variable.variable < 0) continue;
    state_->file->write_record(
        variable.variable, record_index, variable.field->shape,
        std::span(record.values).subspan(variable.offset, variable.field->count_values()));
  }
  return state_->file->get_status();
}

Result<PreparedRecord> ResultWriter::append_streamed_state(int64_t step_index,
                                                           const ValueReader& read_values) {
  std::vector<IntegralSum> sums(state_->integrals.size());
  std::vector<double> field_values;
  for (const State::StateVariable& variable : state_->variables) {
    const auto read_masked_values = [&](int64_t first_index,
                                        std::span<double> values) -> Result<void> {
      RETURN_IF_ERROR(read_values(variable.offset + first_index, values));
      field_values.resize(values.size());
      for (size_t index = 0; index < sums.size(); ++index) {
        if (state_->integrals[index].offset != variable.offset) continue;
        RETURN_IF_ERROR(read_field(*state_->integrals[index].weights, first_index, field_values));
        sums[index].add_products(values, field_values);
      }
      if (variable.mask == nullptr) return {};
      RETURN_IF_ERROR(read_field(*variable.mask, first_index, field_values));
      apply_mask(values, field_values);
      return {};
    };
    RETURN_IF_ERROR(state_->file->write_stream(variable.variable, state_->summaries.size(),
                                               variable.field->shape, read_masked_values));
  }
  PreparedRecord record{{make_snapshot(step_index, {}).period}, {}, {}};
  record.summary.float32_errors.resize(state_->variables.size());
  for (const IntegralSum& sum : sums) record.integrals.push_back(sum.get_sum());
  RETURN_IF_ERROR(append_stored_record(record));
  return record;
}

Result<void> ResultWriter::append_stored_record(const PreparedRecord& record) {
  const int64_t step_index = record.summary.period.end_step_index;
  std::vector<RecordSummary>& summaries = state_->summaries;
  if (!summaries.empty() && step_index <= summaries.back().period.end_step_index) {
    return make_error(ErrorCode::kInvalidArgument, "step_index={}; expected more than {}",
                      step_index, summaries.back().period.end_step_index);
  }
  const size_t record_index = summaries.size();
  summaries.push_back(record.summary);

  state_->write_period(record_index, record.summary.period);
  for (size_t index = 0; index < record.integrals.size(); ++index) {
    state_->write_scalar(state_->integrals[index].variable, record_index, record.integrals[index]);
  }
  return state_->file->get_status();
}

Result<void> ResultWriter::finish(std::span<const CertifiedSlice> slices) {
  RETURN_IF_ERROR(state_->write_error_bounds(slices));
  write_certificates(*state_->file, state_->description, slices);
  if (state_->is_output_series()) {
    state_->file->set_float_attribute(kGlobalAttributes, "error_bound", state_->max_error_bound);
  }
  return state_->file->close_file();
}

Result<void> ResultWriter::commit_file() { return state_->file->commit(); }

int64_t ResultWriter::get_record_count() const { return std::ssize(state_->summaries); }
double ResultWriter::get_max_error_bound() const { return state_->max_error_bound; }

}  // namespace parareal
