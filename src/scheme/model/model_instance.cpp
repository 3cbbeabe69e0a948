#include "scheme/model/model_instance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "common/input_parts.h"
#include "common/limits.h"
#include "common/utf8.h"
#include "scheme/model/field_layout.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_variables.h"

namespace parareal {
namespace {

constexpr int64_t kMaxValueCount = kMaxStateArraySizeBytes / sizeof(double);

// What PararealConfig::host points to during `create`.
struct ConfigHost {
  ParameterReader& reader;
  InputStore& input_store;
  std::map<std::string, PararealArray> inputs;
  std::set<std::string> read_input_names;
  const pb::Problem& problem;
  std::set<std::string> scaled_variable_names;
  std::map<std::string, std::vector<double>> loaded_values = {};
};

// PararealConfig::tolerance: how far any value of an accepted state can be from the serial one.
double get_range_margin(const pb::Problem& problem) {
  double margin = problem.tolerance() + 0.0;
  // A fine solver may read it, so a job stored under scheme version 5 keeps the unscaled value.
  if (problem.has_scheme() && problem.scheme().version() <= 5) return margin;
  for (const pb::VariableTolerance& variable : problem.variable_tolerances()) {
    margin = std::max(margin, problem.tolerance() * get_variable_scale(problem, variable.name()));
  }
  return margin;
}

ConfigHost& get_host(const PararealConfig* config) {
  return *static_cast<ConfigHost*>(config->host);
}

PararealConfig make_config(ConfigHost& host, const pb::Problem& problem) {
  using Config = const PararealConfig*;
  return {
      .host = &host,
      .step_count = problem.first_step_index() + problem.step_count(),
      .tolerance = get_range_margin(problem),
      .get_number =
          [](Config config, const char* key, double default_value, double minimum, double maximum) {
            return get_host(config).reader.get_number(key, default_value, minimum, maximum);
          },
      .get_integer =
          [](Config config, const char* key, int64_t default_value, int64_t minimum,
             int64_t maximum) {
            return get_host(config).reader.get_integer(key, default_value, minimum, maximum);
          },
      .get_boolean = [](Config config, const char* key, int32_t default_value) -> int32_t {
        return get_host(config).reader.get_boolean(key, default_value != 0) ? 1 : 0;
      },
      .get_integers =
          [](Config config, const char* key, int64_t* values, int32_t count, int64_t minimum,
             int64_t maximum) {
            get_host(config).reader.get_integers(key, std::span(values, count), minimum, maximum);
          },
      .get_text =
          [](Config config, const char* key, const char* default_value) {
            return get_host(config).reader.get_text(key, default_value);
          },
      .get_input = [](Config config, const char* name) -> const PararealArray* {
        ConfigHost& config_host = get_host(config);
        config_host.read_input_names.insert(name);
        const auto entry = config_host.inputs.find(name);
        if (entry == config_host.inputs.end() || !config_host.input_store.check_whole_read(name))
          return nullptr;
        if (entry->second.values == nullptr) {
          std::vector<double>& values = config_host.loaded_values[name];
          values.resize(config_host.input_store.read_input(name, nullptr));
          config_host.input_store.read_input(name, values.data());
          entry->second.values = values.data();
        }
        return &entry->second;
      },
      .report_error = [](Config config,
                         const char* message) { get_host(config).reader.report_error(message); },
      .slots_per_solve = problem.slots_per_solve(),
      .first_step_index = problem.first_step_index(),
      .get_variable_scale =
          [](Config config, const char* name) {
            get_host(config).scaled_variable_names.insert(name);
            return get_variable_scale(get_host(config).problem, name);
          },
      .read_input =
          [](void* input_store, const char* name, double* values) {
            return static_cast<InputStore*>(input_store)->read_input(name, values);
          },
      .input_store = &host.input_store,
      .get_input_shape =
          [](void* input_store, const char* name, int64_t* shape) {
            const std::vector extents = static_cast<InputStore*>(input_store)->get_shape(name);
            std::ranges::copy(extents, shape);
            return static_cast<int32_t>(extents.size());
          },
      .read_input_range = [](void* input_store, const char* name, int64_t first_value_index,
                             int64_t value_count, double* values) -> int32_t {
        InputStore& store = *static_cast<InputStore*>(input_store);
        return store.read_range(name, first_value_index, value_count, values) ? 0 : 1;
      },
      .declare_record_steps = [](void* input_store, const char* name,
                                 const int64_t* first_step_indexes,
                                 const int64_t* end_step_indexes) -> int32_t {
        InputStore& store = *static_cast<InputStore*>(input_store);
        return store.declare_record_steps(name, first_step_indexes, end_step_indexes) ? 0 : 1;
      },
  };
}

InputReader make_memory_reader(std::span<const std::span<const double>> inputs) {
  return [arrays = std::vector(inputs.begin(), inputs.end())](
             int input_index, std::span<double> values) -> Result<void> {
    std::ranges::copy(arrays[input_index], values.begin());
    return {};
  };
}

int64_t multiply_extents(const auto& shape) {
  return std::accumulate(shape.begin(), shape.end(), int64_t{1}, std::multiplies<>());
}

// `problem` has passed validate_problem.
Result<void> add_inputs(const pb::Problem& problem, std::span<const std::span<const double>> inputs,
                        bool has_reader, ConfigHost& host) {
  if (std::cmp_not_equal(inputs.size(), problem.model().inputs_size())) {
    return make_error(ErrorCode::kInvalidArgument, "{} input arrays were supplied; expected {}",
                      inputs.size(), problem.model().inputs_size());
  }
  for (int index = 0; index < problem.model().inputs_size(); ++index) {
    const pb::ModelInput& input = problem.model().inputs(index);
    const bool is_deferred = input.is_series() || (has_reader && inputs[index].empty());
    if (!is_deferred && std::cmp_not_equal(inputs[index].size(), multiply_extents(input.shape()))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.inputs.{} has {} values; expected shape=[{}]", input.name(),
                        inputs[index].size(), fmt::join(input.shape(), ", "));
    }
    PararealArray array{.values = is_deferred ? nullptr : inputs[index].data(),
                        .rank = input.shape_size(),
                        .shape = {}};
    std::ranges::copy(input.shape(), array.shape);
    host.inputs.emplace(input.name(), array);
  }
  return {};
}

// Fails on an unread input that is not optional.
Result<std::set<std::string>> find_unread_keys(const ConfigHost& host,
                                               const std::set<std::string>& optional_keys) {
  std::set<std::string> keys;
  for (const pb::ModelParameter& parameter : host.problem.model().parameters()) {
    if (!host.reader.was_read(parameter.key())) keys.insert(parameter.key());
  }
  for (const auto& [name, array] : host.inputs) {
    if (host.read_input_names.contains(name) || host.input_store.was_read(name)) continue;
    const std::string key = fmt::format("inputs.{}", remove_part_suffix(name));
    keys.insert(key);
    if (optional_keys.contains(key)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown input model.inputs.{}; the model reads: [{}]", name,
                      fmt::join(host.read_input_names, ", "));
  }
  return keys;
}

// A bound in the unweighted norm need not hold in a weighted one.
Result<void> check_scales_read(const ConfigHost& host) {
  for (const pb::VariableTolerance& variable : host.problem.variable_tolerances()) {
    if (host.scaled_variable_names.contains(variable.name())) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown key tolerances.{}; the model calls get_variable_scale for: [{}]",
                      variable.name(), fmt::join(host.scaled_variable_names, ", "));
  }
  return {};
}

Result<void> validate_model(const PararealModel& model, const pb::Problem& problem) {
  if (ModelProxy::find_proxy(model) == nullptr &&
      (model.abi_version < 1 || model.abi_version > PARAREAL_MODEL_ABI_VERSION)) {
    return make_error(ErrorCode::kModelFailure, "model {} has abi_version={}; expected 1 to {}",
                      problem.model().name(), model.abi_version, PARAREAL_MODEL_ABI_VERSION);
  }
  if (!model.name || !model.version || !model.create || !model.write_initial_state ||
      !model.advance_fine) {
    return make_error(ErrorCode::kModelFailure,
                      "model {} must set name, version, create, write_initial_state and "
                      "advance_fine",
                      problem.model().name());
  }
  const std::string& expected_version = problem.model().version();
  if (!expected_version.empty() && expected_version != model.version) {
    return make_error(ErrorCode::kConflict, "model {} has version={}; the job requires version={}",
                      model.name, model.version, expected_version);
  }
  return {};
}

Result<void> resolve_slots_per_solve(const pb::Problem& problem, PararealModelInfo& info) {
  if (info.slots_per_solve < 0) {
    return make_error(ErrorCode::kModelFailure, "model {} has slots_per_solve={}; expected >= 0",
                      problem.model().name(), info.slots_per_solve);
  }
  if (info.slots_per_solve == 0) {
    // The default has one form, on which the problem's digest depends.
    if (problem.slots_per_solve() > 1) info.slots_per_solve = problem.slots_per_solve();
    return {};
  }
  if (problem.slots_per_solve() == 0 || problem.slots_per_solve() == info.slots_per_solve)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "slots_per_solve={} is invalid; expected {}, which model {} always uses",
                    problem.slots_per_solve(), info.slots_per_solve, problem.model().name());
}

// The table of ABI version 1 ends before `estimate_coarse`.
bool has_coarse_estimates(const PararealModel& model) {
  return model.abi_version >= 2 && model.estimate_coarse != nullptr;
}

std::string copy_text(const char* text) { return escape_invalid_utf8(text == nullptr ? "" : text); }

struct FieldCollector {
  std::vector<ModelField> fields;
  Result<void> status;
};

void collect_field(void* host, const PararealField* field) {
  FieldCollector& collector = *static_cast<FieldCollector*>(host);
  const PararealArray& array = field->array;
  const bool is_derived = field->role == PARAREAL_FIELD_DERIVED_STATE;
  const PararealFieldRole role = is_derived ? PARAREAL_FIELD_STATE : field->role;
  const bool has_values = role != PARAREAL_FIELD_STATE;
  if (field->name == nullptr || array.rank < 1 || array.rank > PARAREAL_MAX_RANK ||
      (has_values && array.values == nullptr)) {
    collector.status = make_error(
        ErrorCode::kModelFailure,
        "describe_fields gave name={:?} with rank={}; expected a name, values and 1 <= rank <= {}",
        copy_text(field->name), array.rank, PARAREAL_MAX_RANK);
    return;
  }
  ModelField copy{role,
                  copy_text(field->name),
                  copy_text(field->units),
                  copy_text(field->standard_name),
                  {},
                  {},
                  {}};
  for (int axis = 0; axis < array.rank; ++axis) {
    copy.dimension_names.push_back(copy_text(field->dimension_names[axis]));
    copy.shape.push_back(array.shape[axis]);
  }
  copy.is_derived = is_derived;
  if (has_values) copy.values.assign(array.values, array.values + multiply_extents(copy.shape));
  collector.fields.push_back(std::move(copy));
}

}  // namespace

Result<void> visit_model_config(const pb::Problem& problem, const InputValues& inputs,
                                const std::function<Result<void>(const PararealConfig&)>& visit) {
  RETURN_IF_ERROR(validate_problem(problem));
  ParameterReader reader("model", problem.model().parameters());
  InputStore input_store;
  ConfigHost host{reader, input_store, {}, {}, problem, {}};
  RETURN_IF_ERROR(add_inputs(problem, inputs.arrays, /*has_reader=*/false, host));
  RETURN_IF_ERROR(
      input_store.open_inputs(problem, make_memory_reader(inputs.arrays), inputs.read_part));
  Result<void> status = visit(make_config(host, problem));
  RETURN_IF_ERROR(input_store.finish_call());
  RETURN_IF_ERROR(reader.get_first_error());
  return status;
}

ModelInstance::ModelInstance(const PararealModel& model, const pb::Problem& problem)
    : model_(model), reader_("model", problem.model().parameters()) {}

ModelInstance::~ModelInstance() {
  if (is_created_ && model_.destroy != nullptr) model_.destroy(instance_);
}

Result<std::unique_ptr<ModelInstance>> ModelInstance::create(const PararealModel& model,
                                                             const pb::Problem& problem,
                                                             const InputValues& inputs) {
  return create(model, problem, inputs, nullptr);
}

Result<std::unique_ptr<ModelInstance>> ModelInstance::create(const PararealModel& model,
                                                             const pb::Problem& problem,
                                                             const InputValues& inputs,
                                                             InputReader reader) {
  RETURN_IF_ERROR(validate_problem(problem));
  RETURN_IF_ERROR(validate_model(model, problem));
  std::unique_ptr<ModelInstance> instance(new ModelInstance(model, problem));
  ConfigHost host{instance->reader_, instance->input_store_, {}, {}, problem, {}};
  RETURN_IF_ERROR(add_inputs(problem, inputs.arrays, reader != nullptr, host));
  RETURN_IF_ERROR(instance->input_store_.open_inputs(
      problem, reader ? std::move(reader) : make_memory_reader(inputs.arrays), inputs.read_part));

  if (const ModelProxy* proxy = ModelProxy::find_proxy(model)) {
    Result<std::unique_ptr<ProxyInstance>> proxy_instance = proxy->start_instance();
    RETURN_IF_ERROR(proxy_instance);
    instance->proxy_instance_ = *std::move(proxy_instance);
    instance->instance_ = instance->proxy_instance_.get();
    instance->proxy_instance_->set_checks_arrays(
        !problem.has_scheme() || problem.scheme().checks_model_arrays(),
        problem.scheme().first_checked_step_index());
    if (std::ranges::count(problem.model().parameters(), kDataFilesDigestKey,
                           &pb::ModelParameter::key) > 0)
      instance->reader_.get_text(kDataFilesDigestKey, "");
  }
  const PararealConfig config = make_config(host, problem);
  const int32_t status = model.create(&config, &instance->info_, &instance->instance_);
  instance->is_created_ = status == 0;
  RETURN_IF_ERROR(instance->input_store_.finish_call());
  // A model that fails may stop reading keys, so unread ones count only after success.
  RETURN_IF_ERROR(instance->reader_.get_first_error());
  RETURN_IF_ERROR(instance->check_status(status, "create"));
  const std::set<std::string> optional_keys(problem.model().optional_keys().begin(),
                                            problem.model().optional_keys().end());
  RETURN_IF_ERROR(instance->reader_.finish(optional_keys));
  RETURN_IF_ERROR(instance->validate_info());
  RETURN_IF_ERROR(instance->validate_tiling());
  RETURN_IF_ERROR(resolve_slots_per_solve(problem, instance->info_));
  if (const auto state = host.inputs.find(kInitialStateInputName); state != host.inputs.end()) {
    host.read_input_names.insert(state->first);
    if (!instance->input_store_.check_whole_read(state->first))
      RETURN_IF_ERROR(instance->input_store_.finish_call());
    RETURN_IF_ERROR(instance->accept_initial_state(state->second));
  }
  Result<std::set<std::string>> unread_keys = find_unread_keys(host, optional_keys);
  RETURN_IF_ERROR(unread_keys);
  instance->unread_keys_ = *std::move(unread_keys);
  RETURN_IF_ERROR(check_scales_read(host));
  return instance;
}

Result<void> ModelInstance::validate_info() const {
  if (info_.value_count < 1 || info_.value_count > kMaxValueCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model {} has value_count={}; expected 1 to {} (a state of at most {} GiB)",
                      model_.name, info_.value_count, kMaxValueCount,
                      kMaxStateArraySizeBytes >> 30);
  }
  if (!(info_.minimum_value <= info_.maximum_value)) {
    return make_error(ErrorCode::kModelFailure,
                      "model {} has minimum_value={}; expected at most maximum_value={}",
                      model_.name, info_.minimum_value, info_.maximum_value);
  }
  const int max_solver_count = model_.advance_coarse ? PARAREAL_MAX_COARSE_SOLVER_COUNT : 0;
  if (info_.coarse_solver_count < 0 || info_.coarse_solver_count > max_solver_count) {
    return make_error(ErrorCode::kModelFailure,
                      "model {} has coarse_solver_count={}; expected 0 to {}, and 0 without "
                      "advance_coarse",
                      model_.name, info_.coarse_solver_count, PARAREAL_MAX_COARSE_SOLVER_COUNT);
  }
  const int max_level_count =
      model_.advance_coarse && has_coarse_estimates(model_) ? PARAREAL_MAX_ACCURACY_LEVEL_COUNT : 0;
  if (info_.accuracy_level_count < 0 || info_.accuracy_level_count > max_level_count) {
    return make_error(ErrorCode::kModelFailure,
                      "model {} has accuracy_level_count={}; expected 0 to {}, and 0 without "
                      "advance_coarse and estimate_coarse",
                      model_.name, info_.accuracy_level_count, PARAREAL_MAX_ACCURACY_LEVEL_COUNT);
  }
  constexpr double kMaxCoarseTimeFactor = 1000;
  if (!(info_.coarse_time_factor >= 0 && info_.coarse_time_factor <= kMaxCoarseTimeFactor)) {
    return make_error(ErrorCode::kModelFailure,
                      "model {} has coarse_time_factor={}; expected 0 to {}", model_.name,
                      info_.coarse_time_factor, kMaxCoarseTimeFactor);
  }
  const int64_t max_reduced_count =
      model_.restrict_state && model_.prolong_state ? info_.value_count : 0;
  for (const auto& solver : std::span(info_.coarse_solvers, info_.coarse_solver_count)) {
    if (solver.name && solver.reduced_value_count >= 0 &&
        solver.reduced_value_count <= max_reduced_count) {
      continue;
    }
    return make_error(ErrorCode::kModelFailure,
                      "model {} has a coarse solver with name={:?} and reduced_value_count={}; "
                      "expected a name and 0 to value_count, and 0 without restrict_state and "
                      "prolong_state",
                      model_.name, copy_text(solver.name), solver.reduced_value_count);
  }
  const int max_index = std::max(0, info_.coarse_solver_count - 1);
  for (const auto& [name, index] :
       {std::pair("middle_solver_index", info_.middle_solver_index),
        std::pair("relaxation_solver_index", info_.relaxation_solver_index)}) {
    if (index >= 0 && index <= max_index) continue;
    return make_error(ErrorCode::kModelFailure, "model {} has {}={}; expected 0 to {}", model_.name,
                      name, index, max_index);
  }
  return {};
}

Result<void> ModelInstance::validate_tiling() const {
  const PararealTiling& tiling = info_.tiling;
  if (std::ranges::count(tiling.shape, 0) == PARAREAL_MAX_RANK) return {};
  // The table of ABI version 1 ends before `advance_tile`.
  if (model_.abi_version < 2 || model_.advance_tile == nullptr) {
    return make_error(ErrorCode::kModelFailure, "model {} sets tiling.shape without advance_tile",
                      model_.name);
  }
  // In double precision the product cannot overflow, and it is exact within the limit.
  double value_count = 1;
  for (const int64_t extent : tiling.shape) value_count *= static_cast<double>(extent);
  if (std::ranges::min(tiling.shape) < 1 || value_count != static_cast<double>(info_.value_count) ||
      std::ranges::min(tiling.min_tile_size) < 0 || std::ranges::min(tiling.alignment) < 0) {
    return make_error(ErrorCode::kModelFailure,
                      "model {} has a tiling with shape=[{}], min_tile_size=[{}] and "
                      "alignment=[{}]; expected a shape of value_count={} and no negative number",
                      model_.name, fmt::join(tiling.shape, ", "),
                      fmt::join(tiling.min_tile_size, ", "), fmt::join(tiling.alignment, ", "),
                      info_.value_count);
  }
  const int64_t cost_count = tiling.column_costs ? tiling.shape[1] * tiling.shape[2] : 0;
  double cost_sum = 0;
  for (const double cost : std::span(tiling.column_costs, cost_count)) {
    cost_sum += cost;
    if (cost >= 0 && std::isfinite(cost_sum)) continue;
    return make_error(ErrorCode::kModelFailure,
                      "model {} has {} in tiling.column_costs; expected finite numbers >= 0",
                      model_.name, cost);
  }
  for (int index = 0; index < info_.coarse_solver_count; ++index) {
    if (!can_split_solver(index) || info_.coarse_solvers[index].reduced_value_count == 0) continue;
    return make_error(ErrorCode::kModelFailure,
                      "model {} sets tiling.can_split_coarse_solver[{}]; expected 0 for a solver "
                      "with a reduced state",
                      model_.name, index);
  }
  return {};
}

Result<void> ModelInstance::accept_initial_state(const PararealArray& state) {
  const int64_t value_count = multiply_extents(std::span(state.shape, state.rank));
  if (value_count != info_.value_count) {
    return make_error(ErrorCode::kInvalidArgument, "model.inputs.{} has {} values; expected {}",
                      kInitialStateInputName, value_count, info_.value_count);
  }
  has_initial_state_input_ = true;
  return {};
}

Result<void> ModelInstance::check_status(int32_t status, std::string_view function_name,
                                         std::span<const double> output) {
  is_last_call_rejected_ = false;
  if (const Result<void> reads = input_store_.finish_call(); !reads) {
    has_failed_call_ = true;
    if (!fault_) fault_ = reads.error();
    return reads.error();
  }
  if (status == 0) {
    check_output(function_name, output);
    return {};
  }
  has_failed_call_ = true;
  is_last_call_rejected_ = status == PARAREAL_REJECTED;
  if (!proxy_instance_) {
    return make_error(ErrorCode::kModelFailure, "{} of model {} returned status={}", function_name,
                      model_.name, status);
  }
  Error error = proxy_instance_->describe_failure(function_name, status);
  return status == PARAREAL_REJECTED ? error : record_fault(std::move(error));
}

void ModelInstance::check_output(std::string_view function_name, std::span<const double> output) {
  if (proxy_instance_ && !is_within_range(output)) {
    record_fault(make_error(ErrorCode::kModelFailure,
                            "{} of model {} gave a non-finite value; expected finite values, or a "
                            "declared rejection (PARAREAL_REJECTED, or rejection_errors in "
                            "Python) if the solver diverges",
                            function_name, model_.name));
  }
}

Error ModelInstance::record_fault(Error error) {
  if (proxy_instance_ && !fault_) fault_ = error;
  return error;
}

Result<double> ModelInstance::validate_work(double work, std::string_view function_name) {
  if (std::isfinite(work) && work >= 0) return work;
  return record_fault(make_error(ErrorCode::kModelFailure,
                                 "{} reported work={}; expected a finite number >= 0",
                                 function_name, work));
}

Result<void> ModelInstance::check_results() {
  Result<void> outcome = check_calls();
  if (proxy_instance_) RETURN_IF_ERROR(proxy_instance_->check_files());
  return outcome;
}

Result<void> ModelInstance::check_calls() {
  const std::optional<Error> fault = std::exchange(fault_, std::nullopt);
  return fault ? *fault : Result<void>();
}

const PararealModelInfo& ModelInstance::get_info() const { return info_; }

ValueRange ModelInstance::get_value_range() const {
  if (info_.minimum_value == 0 && info_.maximum_value == 0) return {};
  return {info_.minimum_value, info_.maximum_value};
}

Result<std::vector<ModelField>> ModelInstance::describe_fields() {
  FieldCollector collector;
  if (model_.describe_fields != nullptr) {
    RETURN_IF_ERROR(check_status(model_.describe_fields(instance_, collect_field, &collector),
                                 "describe_fields"));
    RETURN_IF_ERROR(collector.status);
  }
  return arrange_fields(std::move(collector.fields), info_.value_count);
}

Result<void> ModelInstance::write_initial_state(std::span<double> state) {
  CHECK(std::ssize(state) == info_.value_count, "state has {} values", state.size());
  if (has_initial_state_input_) {
    input_store_.copy_input(kInitialStateInputName, state);
    return check_status(0, "write_initial_state");
  }
  input_store_.start_solve();
  return check_status(model_.write_initial_state(instance_, state.data()), "write_initial_state",
                      state);
}

Result<void> ModelInstance::advance_fine(std::span<double> state, int64_t first_step_index,
                                         int64_t step_count) {
  CHECK(std::ssize(state) == info_.value_count, "state has {} values", state.size());
  if (step_count == 0) return {};
  input_store_.start_solve({{first_step_index, step_count}});
  return check_status(model_.advance_fine(instance_, state.data(), first_step_index, step_count),
                      "advance_fine", state);
}

Result<void> ModelInstance::advance_observed(const PararealGang* gang, std::span<double> state,
                                             int64_t first_step_index, int64_t step_count,
                                             const StepObserver& observe_state) {
  const auto advance_state = [&](int64_t step_index, int64_t count) -> Result<void> {
    if (gang == nullptr) return advance_fine(state, step_index, count);
    RETURN_IF_ERROR(advance_tile(*gang, PARAREAL_FINE_SOLVER_INDEX, state, step_index, count));
    return {};
  };
  if (!observe_state) return advance_state(first_step_index, step_count);
  if (proxy_instance_ == nullptr) {
    for (int64_t offset = 0; offset < step_count; ++offset) {
      RETURN_IF_ERROR(advance_state(first_step_index + offset, 1));
      observe_state(state);
    }
    return {};
  }
  const std::string_view function_name = gang ? "advance_tile" : "advance_fine";
  input_store_.start_solve({{first_step_index, step_count}});
  const auto check_state = [&](std::span<const double> step_state) {
    if (gang == nullptr) check_output(function_name, step_state);
    observe_state(step_state);
  };
  return check_status(
      proxy_instance_->advance_by_steps(gang, state, first_step_index, step_count, check_state),
      function_name);
}

Result<double> ModelInstance::advance_coarse(int solver_index, std::span<double> state,
                                             int64_t first_step_index, int64_t step_count) {
  double work = 0;
  input_store_.start_solve({{first_step_index, step_count}});
  RETURN_IF_ERROR(check_status(model_.advance_coarse(instance_, solver_index, state.data(),
                                                     first_step_index, step_count, &work),
                               "advance_coarse", state));
  return validate_work(work, "advance_coarse");
}

Result<void> ModelInstance::advance_fine_checked(std::span<double> state, int64_t first_step_index,
                                                 int64_t step_count) {
  RETURN_IF_ERROR(advance_fine(state, first_step_index, step_count));
  if (is_within_range(state)) return {};
  return make_error(
      ErrorCode::kModelFailure,
      "advance_fine gave a non-finite value for first_step_index={} and step_count={}",
      first_step_index, step_count);
}

int64_t ModelInstance::get_reduced_value_count(int solver_index) const {
  return solver_index < info_.coarse_solver_count
             ? info_.coarse_solvers[solver_index].reduced_value_count
             : 0;
}

Result<CoarseEstimate> ModelInstance::estimate_coarse(int solver_index, int64_t first_step_index,
                                                      int64_t step_count) {
  if (!has_coarse_estimates(model_)) {
    const double relative_cost = std::max(0.0, info_.coarse_solvers[solver_index].relative_cost);
    return CoarseEstimate{relative_cost * static_cast<double>(step_count), std::nullopt};
  }
  double work = 0;
  double defect = 0;
  RETURN_IF_ERROR(check_status(
      model_.estimate_coarse(instance_, solver_index, first_step_index, step_count, &work, &defect),
      "estimate_coarse"));
  RETURN_IF_ERROR(validate_work(work, "estimate_coarse"));
  if (std::isfinite(defect) && defect >= 0) return CoarseEstimate{work, defect};
  return record_fault(
      make_error(ErrorCode::kModelFailure,
                 "estimate_coarse reported defect={}; expected a finite number >= 0", defect));
}

bool ModelInstance::can_split_solver(int solver_index) const {
  if (info_.tiling.shape[0] == 0) return false;
  if (solver_index >= info_.coarse_solver_count) return solver_index < get_coarse_solver_count();
  return solver_index == PARAREAL_FINE_SOLVER_INDEX ||
         (solver_index >= 0 && info_.tiling.can_split_coarse_solver[solver_index] != 0);
}

Result<double> ModelInstance::advance_tile(const PararealGang& gang, int solver_index,
                                           std::span<double> tile_state, int64_t first_step_index,
                                           int64_t step_count) {
  CHECK(can_split_solver(solver_index), "solver_index={} cannot be split", solver_index);
  double work = 0;
  input_store_.start_solve({{first_step_index, step_count}});
  RETURN_IF_ERROR(
      check_status(model_.advance_tile(instance_, &gang, solver_index, tile_state.data(),
                                       first_step_index, step_count, &work),
                   "advance_tile"));
  if (solver_index == PARAREAL_FINE_SOLVER_INDEX) return static_cast<double>(step_count);
  return validate_work(work, "advance_tile");
}

Result<std::vector<double>> ModelInstance::restrict_state(int solver_index,
                                                          std::span<const double> state) {
  std::vector<double> reduced_state(info_.coarse_solvers[solver_index].reduced_value_count);
  RETURN_IF_ERROR(check_status(
      model_.restrict_state(instance_, solver_index, state.data(), reduced_state.data()),
      "restrict_state", reduced_state));
  return reduced_state;
}

Result<std::vector<double>> ModelInstance::prolong_state(int solver_index,
                                                         std::span<const double> reduced_state) {
  std::vector<double> state(info_.value_count);
  RETURN_IF_ERROR(check_status(
      model_.prolong_state(instance_, solver_index, reduced_state.data(), state.data()),
      "prolong_state", state));
  return state;
}

Result<GrowthBound> ModelInstance::get_growth_bound(int64_t first_step_index, int64_t step_count) {
  // NaN marks a value that the model did not write.
  GrowthBound bound{std::nan(""), std::nan("")};
  RETURN_IF_ERROR(
      check_status(model_.get_error_bounds(instance_, first_step_index, step_count,
                                           &bound.lipschitz_bound, &bound.rounding_bound),
                   "get_error_bounds"));
  if (!(bound.lipschitz_bound >= 0 && bound.rounding_bound >= 0)) {
    return make_error(ErrorCode::kModelFailure,
                      "get_error_bounds gave lipschitz_bound={} and rounding_bound={}; expected "
                      "both >= 0",
                      bound.lipschitz_bound, bound.rounding_bound);
  }
  // The bound covers the start state too, where the factor is 1.
  bound.lipschitz_bound = std::max(bound.lipschitz_bound, 1.0);
  return bound;
}

}  // namespace parareal
