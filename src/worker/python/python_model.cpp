#include "worker/python/python_model.h"

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>
#include <numeric>

#include "worker/python/python_process.h"

namespace parareal {
namespace {

using nlohmann::json;

constexpr size_t kMaxModelCount = 64;

struct ModelClass {
  std::string name;
  std::string version;
  std::filesystem::path path;
  PythonProcess process;
  UsedFiles used_files{};
  std::mutex mutex{};  // Held from a request until its reply.
};

std::array<ModelClass*, kMaxModelCount> model_classes{};
thread_local bool exits_on_host_fault = true;
thread_local bool traces_inputs = false;

struct Instance {
  ModelClass& model_class;
  int64_t handle;
  size_t value_count;

  PythonMessage call_method(const char* method, const json& arguments = json::array(),
                            std::span<const double> values = {}) const {
    const std::lock_guard lock(model_class.mutex);
    const PythonProcess& process = model_class.process;
    process.get_open_log().start_tracing(/*is_solver=*/!traces_inputs);
    PythonMessage reply = process.exchange_messages({{"method", method},
                                                     {"handle", handle},
                                                     {"arguments", arguments},
                                                     {"traces_inputs", traces_inputs},
                                                     {"exits_on_host_fault", exits_on_host_fault}},
                                                    values);
    model_class.used_files = {process.get_open_log().stop_tracing()};
    return reply;
  }
};

Instance& get_instance(void* instance) { return *static_cast<Instance*>(instance); }

PythonMessage answer_config_query(const PythonProcess& process, const PararealConfig* config,
                                  const PythonMessage& query) {
  const std::string getter = query.header.at("getter");
  const std::string key = query.header.at("key");
  const json& arguments = query.header.at("arguments");
  const auto send_number = [&](double number) {
    return process.exchange_messages({}, {&number, 1});
  };
  if (getter == "get_number") {
    const std::vector<double>& values = query.values;
    return send_number(config->get_number(config, key.c_str(), values[0], values[1], values[2]));
  }
  if (getter == "get_variable_scale")
    return send_number(config->get_variable_scale(config, key.c_str()));
  if (getter == "get_integer") {
    return process.exchange_messages(
        config->get_integer(config, key.c_str(), arguments[0], arguments[1], arguments[2]));
  }
  if (getter == "get_boolean")
    return process.exchange_messages(config->get_boolean(config, key.c_str(), arguments[0]));
  if (getter == "get_text") {
    const char* text = config->get_text(
        config, key.c_str(),
        arguments.empty() ? nullptr : arguments[0].get_ref<const std::string&>().c_str());
    return process.exchange_messages(text == nullptr ? json() : json(text));
  }
  const PararealArray* array = config->get_input(config, key.c_str());
  if (array == nullptr) return process.exchange_messages(nullptr);
  const std::vector shape(array->shape, array->shape + array->rank);
  return process.exchange_messages(
      shape,
      {array->values, std::accumulate(shape.begin(), shape.end(), size_t{1}, std::multiplies<>())});
}

Result<void> restart_after_fork(ModelClass& model_class) {
  if (model_class.process.is_own_child()) return {};
  Result<PythonProcess> process = PythonProcess::start(model_class.name, model_class.path);
  RETURN_IF_ERROR(process);
  if (process->get_description() != model_class.process.get_description()) {
    return make_error(ErrorCode::kConflict, "{} or a file that it imports was edited",
                      model_class.path.string());
  }
  model_class.process = *std::move(process);
  return {};
}

// `description` is the result of LibraryFinder.describe_libraries in python_adapter.py.
void add_libraries(const json& description, UsedFiles& used_files) {
  const auto decode_text = [](const std::vector<uint8_t>& bytes) {
    return std::string(bytes.begin(), bytes.end());
  };
  for (const auto& path : list_mapped_libraries(decode_text(description.at("memory_map"))))
    used_files.accesses[path].is_loaded = true;
  for (const auto& [name, paths] : description.at("packages").items()) {
    for (const json& path : paths) used_files.packages[name].emplace_back(decode_text(path));
  }
}

int32_t create_instance(ModelClass& model_class, const PararealConfig* config,
                        PararealModelInfo* info, void** instance) {
  const std::lock_guard lock(model_class.mutex);
  if (const Result<void> restarted = restart_after_fork(model_class); !restarted) {
    config->report_error(config, restarted.error().message.c_str());
    return 1;
  }
  const PythonProcess& process = model_class.process;
  process.get_open_log().start_tracing(/*is_solver=*/false);
  PythonMessage reply = process.exchange_messages(
      {{"method", "create"}, {"slots_per_solve", config->slots_per_solve}},
      {&config->tolerance, 1});
  while (reply.header.contains("getter")) reply = answer_config_query(process, config, reply);
  model_class.used_files = {process.get_open_log().stop_tracing()};
  if (reply.header.contains("error")) {
    config->report_error(config, reply.header.at("error").get<std::string>().c_str());
    return 1;
  }
  add_libraries(reply.header, model_class.used_files);
  info->value_count = reply.header.at("value_count");
  info->minimum_value = reply.values[0];
  info->maximum_value = reply.values[1];
  info->step_duration_s = reply.values[2];
  if (process.get_description().at("has_advance_coarse")) {
    info->coarse_solver_count = 1;
    info->coarse_solvers[0] = {"coarse", reply.values[3], 0};
  }
  *instance = new Instance{model_class, reply.header.at("handle"), reply.header.at("value_count")};
  return 0;
}

// `create` has no argument that identifies its model, so each model gets its own function.
constexpr auto kCreateFunctions = []<size_t... Indexes>(std::index_sequence<Indexes...>) {
  return std::array{+[](const PararealConfig* config, PararealModelInfo* info, void** instance) {
    return create_instance(*model_classes[Indexes], config, info, instance);
  }...};
}(std::make_index_sequence<kMaxModelCount>());

void destroy_instance(void* instance) {
  std::unique_ptr<Instance>(&get_instance(instance))->call_method("destroy");
}

// Stores the reply's last value in `last_value` unless that is null, and the others in `values`.
// Returns the call's status.
int32_t store_reply(const PythonMessage& reply, double* values, double* last_value = nullptr) {
  if (reply.header.contains("error")) return 1;
  auto end = reply.values.end();
  if (last_value != nullptr) *last_value = *--end;
  std::copy(reply.values.begin(), end, values);
  return 0;
}

int32_t write_initial_state(void* instance, double* state) {
  return store_reply(get_instance(instance).call_method("get_initial_state"), state);
}

int32_t advance_fine(void* instance, double* state, int64_t first_step_index, int64_t step_count) {
  const Instance& self = get_instance(instance);
  return store_reply(
      self.call_method("advance_fine", {first_step_index, step_count}, {state, self.value_count}),
      state);
}

int32_t advance_coarse(void* instance, int32_t /*solver_index*/, double* state,
                       int64_t first_step_index, int64_t step_count, double* work) {
  const Instance& self = get_instance(instance);
  return store_reply(
      self.call_method("advance_coarse", {first_step_index, step_count}, {state, self.value_count}),
      state, work);
}

int32_t get_error_bounds(void* instance, int64_t first_step_index, int64_t step_count,
                         double* lipschitz_bound, double* rounding_bound) {
  return store_reply(
      get_instance(instance).call_method("get_error_bounds", {first_step_index, step_count}),
      lipschitz_bound, rounding_bound);
}

int32_t describe_fields(void* instance, PararealFieldCallback callback, void* host) {
  const PythonMessage reply = get_instance(instance).call_method("describe_fields");
  const auto get_text = [](const json& text) { return text.get_ref<const std::string&>().c_str(); };
  const double* coordinate_values = reply.values.data();
  for (const json& entry : reply.header.at("fields")) {
    PararealField field{};
    field.name = get_text(entry.at("name"));
    field.units = get_text(entry.at("units"));
    field.standard_name = get_text(entry.at("standard_name"));
    for (const json& dimension : entry.at("dimensions")) {
      field.dimension_names[field.array.rank] = get_text(dimension[0]);
      field.array.shape[field.array.rank++] = dimension[1];
    }
    field.role = entry.at("is_coordinate") ? PARAREAL_FIELD_COORDINATE : PARAREAL_FIELD_STATE;
    if (field.role == PARAREAL_FIELD_COORDINATE) {
      field.array.values = coordinate_values;
      coordinate_values += field.array.shape[0];
    }
    callback(host, &field);
  }
  return 0;
}

}  // namespace

void set_exit_on_host_fault(bool is_enabled) { exits_on_host_fault = is_enabled; }

void set_input_tracing(bool is_enabled) { traces_inputs = is_enabled; }

Result<PythonModel> load_python_model(const std::string& name, const std::filesystem::path& path) {
  const size_t index = std::ranges::find(model_classes, nullptr) - model_classes.begin();
  if (index == kMaxModelCount) {
    return make_error(ErrorCode::kResourceExhausted,
                      "one command can load at most {} Python models", kMaxModelCount);
  }
  Result<PythonProcess> process = PythonProcess::start(name, path);
  RETURN_IF_ERROR(process);
  const json description = process->get_description();
  model_classes[index] = new ModelClass{name, description.at("version"), path, *std::move(process)};

  PararealModel table{};
  table.abi_version = PARAREAL_MODEL_ABI_VERSION;
  table.name = model_classes[index]->name.c_str();
  table.version = model_classes[index]->version.c_str();
  table.create = kCreateFunctions[index];
  table.destroy = destroy_instance;
  table.write_initial_state = write_initial_state;
  table.advance_fine = advance_fine;
  table.describe_fields = describe_fields;
  if (description.at("has_advance_coarse")) table.advance_coarse = advance_coarse;
  if (description.at("has_get_error_bounds")) table.get_error_bounds = get_error_bounds;
  model_classes[index]->used_files = {model_classes[index]->process.get_open_log().stop_tracing()};
  add_libraries(
      model_classes[index]->process.exchange_messages({{"method", "describe_libraries"}}).header,
      model_classes[index]->used_files);
  return PythonModel{table,
                     description.at("source_paths"),
                     {{ModelFiles::DigestRules::kCurrent, description.at("source_digest")},
                      {ModelFiles::DigestRules::kLegacy, description.at("legacy_source_digest")}},
                     &model_classes[index]->used_files};
}

}  // namespace parareal
