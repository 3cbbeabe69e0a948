#include "scheme/model/state_description.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/calendar.h"
#include "common/digest.h"
#include "scheme/output/output_plan.h"
#include "scheme/problem/coordinate_spacing.h"

namespace parareal {
namespace {

// Stored runs and state files hold these digests, so the texts that they cover are a format.
std::string compute_short_digest(std::string_view text) {
  constexpr size_t kShortDigestSizeBytes = 8;
  return compute_digest(text).substr(0, kShortDigestSizeBytes);
}

std::string format_shape(const auto& shape) { return fmt::to_string(fmt::join(shape, ",")); }

std::string format_variable(std::string_view name, std::string_view units, const auto& shape) {
  return fmt::format("{}\n{}\n{}\n", name, units, format_shape(shape));
}

// Starts with a digest of `first_units`, because a Problem has the units of an only variable but
// not its name.
std::string compute_variables_digest(std::string_view first_units, std::string_view variables) {
  return compute_short_digest(first_units) + compute_short_digest(variables);
}

// Rounds to float32, because the mathematical libraries of two hosts may differ in the last bits.
std::string format_field(const ModelField& field) {
  std::vector<float> values(field.values.size());
  std::ranges::transform(field.values, values.begin(), [](double value) {
    return std::isnan(value) ? std::numeric_limits<float>::quiet_NaN()
                             : static_cast<float>(value) + 0.0F;
  });
  return fmt::format("{}{}\n{}\n", format_variable(field.name, field.units, field.shape),
                     field.variable_name, compute_digest(std::as_bytes(std::span(values))));
}

// The order in which a model describes these fields has no meaning.
std::string compute_unordered_digest(std::vector<std::string> texts) {
  std::ranges::sort(texts);
  return compute_short_digest(fmt::to_string(fmt::join(texts, "")));
}

// The bytes beyond the shorter digest are unknown.
bool is_known_difference(const std::string& left, const std::string& right) {
  return !left.starts_with(right) && !right.starts_with(left);
}

// float32 cannot tell a shift by whole cells if the coordinate is large against its spacing.
bool has_moved_coordinate(const pb::StateDescription& left, const pb::StateDescription& right) {
  return std::ranges::any_of(left.coordinate_ranges(), [&](const pb::CoordinateRange& range) {
    const auto other =
        std::ranges::find(right.coordinate_ranges(), range.name(), &pb::CoordinateRange::name);
    return other != right.coordinate_ranges().end() &&
           std::max(std::abs(range.first_value() - other->first_value()),
                    std::abs(range.last_value() - other->last_value())) >
               kMaxCoordinateError * std::max(range.min_spacing(), other->min_spacing());
  });
}

const char* find_layout_difference(const pb::StateDescription& left,
                                   const pb::StateDescription& right) {
  if (is_known_difference(left.shape_digest(), right.shape_digest())) return "shape of the state";
  if (is_known_difference(left.variables_digest(), right.variables_digest()))
    return "names, units, shapes or order of the variables";
  if (is_known_difference(left.grid_digest(), right.grid_digest()) ||
      has_moved_coordinate(left, right))
    return "grid coordinates";
  return is_known_difference(left.mask_digest(), right.mask_digest()) ? "mask" : nullptr;
}

// How much later `later` puts the step than `earlier`; 0 if only rounding separates them.
double compute_time_shift_s(const pb::OutputClock& earlier, const pb::OutputClock& later,
                            int64_t step_index) {
  const auto step_count = static_cast<double>(step_index);
  double shift_s = 0;
  double magnitude_s = 0;
  for (const double term_s :
       {(later.day_number() - earlier.day_number()) * kSecondsPerDay, later.start_time_s(),
        -earlier.start_time_s(), step_count * later.step_duration_s(),
        -step_count * earlier.step_duration_s()}) {
    shift_s += term_s;
    magnitude_s += std::abs(term_s);
  }
  return std::abs(shift_s) > 8 * std::numeric_limits<double>::epsilon() * magnitude_s ? shift_s : 0;
}

}  // namespace

std::vector<int64_t> get_state_shape(std::span<const ModelField> fields) {
  const std::span variables =
      fields.first(std::ranges::count(fields, PARAREAL_FIELD_STATE, &ModelField::role));
  std::vector<int64_t> shape = variables.front().shape;
  if (std::ranges::count(variables, shape, &ModelField::shape) != std::ssize(variables)) {
    shape = {0};
    for (const ModelField& variable : variables) shape.front() += variable.count_values();
  } else if (variables.size() > 1) {
    shape.insert(shape.begin(), std::ssize(variables));
  }
  return shape;
}

void add_coordinate_range(const ModelField& field, pb::StateDescription& description) {
  if (field.role != PARAREAL_FIELD_COORDINATE || field.values.empty()) return;
  const double spacing = compute_min_spacing(field.values);
  const double magnitude = std::max(std::abs(field.values.front()), std::abs(field.values.back()));
  if (!(magnitude * std::numeric_limits<float>::epsilon() > kMaxCoordinateError * spacing)) return;
  pb::CoordinateRange& range = *description.add_coordinate_ranges();
  range.set_name(field.name);
  range.set_first_value(field.values.front());
  range.set_last_value(field.values.back());
  range.set_min_spacing(spacing);
}

pb::StateDescription describe_state(const std::vector<ModelField>& fields, double step_duration_s) {
  pb::StateDescription description;
  const Result<pb::OutputClock> clock = make_clock(fields, step_duration_s);
  description.mutable_clock()->set_step_duration_s(step_duration_s);
  if (clock) *description.mutable_clock() = *clock;
  description.mutable_clock()->set_has_exact_midpoints(true);
  std::string variables;
  std::vector<std::string> grid_fields, masks, integrals;
  for (const ModelField& field : fields) {
    if (field.role == PARAREAL_FIELD_STATE) {
      variables += format_variable(field.name, field.units, field.shape);
      grid_fields.push_back(
          fmt::format("{}\n{}\n", field.name, fmt::join(field.dimension_names, ",")));
    } else if (field.role == PARAREAL_FIELD_MASK) {
      masks.push_back(format_field(field));
    } else if (field.role == PARAREAL_FIELD_INTEGRAL) {
      integrals.push_back(format_field(field));
    } else if (field.role != PARAREAL_FIELD_START_TIME || !clock) {
      grid_fields.push_back(format_field(field));
      add_coordinate_range(field, description);
    }
  }
  description.set_shape_digest(compute_short_digest(format_shape(get_state_shape(fields))));
  description.set_variables_digest(compute_variables_digest(fields.front().units, variables));
  description.set_grid_digest(compute_unordered_digest(std::move(grid_fields)));
  description.set_mask_digest(compute_unordered_digest(std::move(masks)));
  description.set_integrals_digest(compute_unordered_digest(std::move(integrals)));
  return description;
}

Result<pb::StateDescription> describe_state(ModelInstance& model) {
  const Result<std::vector<ModelField>> fields = model.describe_fields();
  RETURN_IF_ERROR(fields);
  return describe_state(*fields, model.get_info().step_duration_s);
}

pb::StateDescription describe_stored_state(const pb::Problem& problem,
                                           pb::StateDescription description) {
  description.clear_fingerprint();
  if (problem.has_output_plan()) *description.mutable_clock() = problem.output_plan().clock();
  if (!problem.state_shape().empty())
    description.set_shape_digest(compute_short_digest(format_shape(problem.state_shape())));
  std::string variables;
  for (const pb::StateVariable& variable : problem.state_variables())
    variables += format_variable(variable.name(), variable.units(), variable.shape());
  const std::string units_digest = compute_short_digest(problem.state_units());
  if (!variables.empty()) {
    description.set_variables_digest(
        compute_variables_digest(problem.state_variables(0).units(), variables));
  } else if (!problem.state_units().empty() &&
             !description.variables_digest().starts_with(units_digest)) {
    description.set_variables_digest(units_digest);
  }
  return description;
}

Result<void> check_state_continuity(const pb::StateDescription& earlier,
                                    const pb::StateDescription& later, int64_t step_index) {
  if (const char* property = find_layout_difference(earlier, later)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the model differs in the {} from the run that computed the initial state; "
                      "expected the [model] keys and the model version of that run",
                      property);
  }
  // Several calendars give one date the same day number.
  if (earlier.has_calendar() && later.has_calendar() && earlier.calendar() != later.calendar()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.calendar, by default \"standard\", differs from that of the run that "
                      "computed the initial state; expected that run's calendar");
  }
  if (!earlier.has_clock() || !later.has_clock()) return {};
  const double earlier_step_s = earlier.clock().step_duration_s();
  const double later_step_s = later.clock().step_duration_s();
  const double shift_s = compute_time_shift_s(earlier.clock(), later.clock(), step_index);
  if (shift_s == 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the model's clock would jump by {:+} s at step {}: step_duration_s={} follows "
                    "{} in the run that computed the initial state; expected a step duration and "
                    "a start time (in ocean-heat: dt_s, start_date and time_offset_s) that "
                    "continue that run",
                    shift_s, step_index, later_step_s, earlier_step_s);
}

const char* find_label_difference(const pb::StateDescription& left,
                                  const pb::StateDescription& right) {
  if (const char* property = find_layout_difference(left, right)) return property;
  if (is_known_difference(left.integrals_digest(), right.integrals_digest())) return "integrals";
  if (!left.has_clock() || !right.has_clock()) return nullptr;
  if (compute_time_shift_s(left.clock(), right.clock(), 0) != 0) return "start time";
  const int64_t last_step_index = std::numeric_limits<int64_t>::max();
  return compute_time_shift_s(left.clock(), right.clock(), last_step_index) != 0 ? "step duration"
                                                                                 : nullptr;
}

const pb::Blob* find_initial_state(const pb::Problem& problem) {
  const auto& inputs = problem.model().inputs();
  const auto input = std::ranges::find(inputs, kInitialStateInputName, &pb::ModelInput::name);
  return input == inputs.end() ? nullptr : &input->blob();
}

}  // namespace parareal
