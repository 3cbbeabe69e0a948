#include "host/executable/library_server.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <parareal/model.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <limits>
#include <map>
#include <set>

#include "host/executable/remote_gang.h"
#include "host/executable/service_link.h"

// Nothing here computes with floating-point numbers, so the model's rounding mode and traps stay in
// force between its calls.
namespace parareal::host {
namespace {

using Config = const PararealConfig*;

struct InputArray {
  std::vector<double> values;
  PararealArray array;
};
// What PararealConfig::host points to.
using InputArrays = std::map<std::string, InputArray>;

std::string copy_text(const char* text) { return text == nullptr ? "" : text; }

Message call_service(const Message& message) { return ServiceLink().exchange_messages(message); }

const char* get_text(Config, const char* key, const char* default_value) {
  static std::set<std::string> returned_texts;  // The model may keep them.
  Message request{MessageKind::kGetText, {}, {}, {key}};
  if (default_value != nullptr) request.texts.emplace_back(default_value);
  const ServiceLink link;
  const Message reply = link.exchange_messages(request);
  return reply.texts.empty() ? nullptr : returned_texts.insert(reply.texts[0]).first->c_str();
}

const PararealArray* get_input(Config config, const char* name) {
  const ServiceLink link;
  InputArrays& inputs = *static_cast<InputArrays*>(config->host);
  if (const auto entry = inputs.find(name); entry != inputs.end()) return &entry->second.array;
  const std::vector shape =
      link.exchange_messages({MessageKind::kGetInput, {}, {}, {name}}).integers;
  if (shape.empty()) return nullptr;
  const int64_t value_count = *count_values(shape);
  const auto* values =
      reinterpret_cast<double*>(link.map_transfer_buffer(value_count * sizeof(double)));
  InputArray& input = inputs[name];
  input.values.assign(values, values + value_count);
  input.array = {input.values.data(), static_cast<int32_t>(shape.size()), {}};
  std::ranges::copy(shape, input.array.shape);
  return &input.array;
}

int64_t read_input(void* /*input_store*/, const char* name, double* values) {
  const ServiceLink link;
  const int64_t value_count =
      link.exchange_messages({MessageKind::kReadInput, {values != nullptr}, {}, {name}})
          .get_integer(0);
  const int64_t size_bytes = value_count * sizeof(double);
  if (values != nullptr) std::memcpy(values, link.map_transfer_buffer(size_bytes), size_bytes);
  return value_count;
}

int32_t get_input_shape(void* /*input_store*/, const char* name, int64_t* shape) {
  const std::vector extents = call_service({MessageKind::kGetInputShape, {}, {}, {name}}).integers;
  std::ranges::copy(extents, shape);
  return static_cast<int32_t>(extents.size());
}

int32_t read_input_range(void* /*input_store*/, const char* name, int64_t first_value_index,
                         int64_t value_count, double* values) {
  const ServiceLink link;
  const Message request{MessageKind::kReadInputRange, {first_value_index, value_count}, {}, {name}};
  const int32_t status = link.exchange_messages(request).get_int32(0);
  if (status != 0 || value_count == 0) return status;
  const int64_t size_bytes = value_count * sizeof(double);
  std::memcpy(values, link.map_transfer_buffer(size_bytes), size_bytes);
  return 0;
}

int32_t declare_record_steps(void* input_store, const char* name, const int64_t* first_step_indexes,
                             const int64_t* end_step_indexes) {
  std::array<int64_t, PARAREAL_MAX_RANK> shape{};
  get_input_shape(input_store, name, shape.data());
  const ServiceLink link;
  if (const int64_t size_bytes = shape[0] * sizeof(int64_t); size_bytes > 0) {
    std::byte* buffer = link.map_transfer_buffer(2 * size_bytes);
    std::memcpy(buffer, first_step_indexes, size_bytes);
    std::memcpy(buffer + size_bytes, end_step_indexes, size_bytes);
  }
  return link.exchange_messages({MessageKind::kDeclareRecordSteps, {}, {}, {name}}).get_int32(0);
}

PararealConfig make_config(const Message& call, InputArrays& inputs) {
  return {
      .host = &inputs,
      .step_count = call.get_integer(0),
      .tolerance = call.get_number(0),
      .get_number =
          [](Config, const char* key, double default_value, double minimum, double maximum) {
            return call_service(
                       {MessageKind::kGetNumber, {}, {default_value, minimum, maximum}, {key}})
                .get_number(0);
          },
      .get_integer =
          [](Config, const char* key, int64_t default_value, int64_t minimum, int64_t maximum) {
            return call_service(
                       {MessageKind::kGetInteger, {default_value, minimum, maximum}, {}, {key}})
                .get_integer(0);
          },
      .get_boolean =
          [](Config, const char* key, int32_t default_value) {
            return call_service({MessageKind::kGetBoolean, {default_value}, {}, {key}})
                .get_int32(0);
          },
      .get_integers =
          [](Config, const char* key, int64_t* values, int32_t count, int64_t minimum,
             int64_t maximum) {
            Message request{MessageKind::kGetIntegers, {minimum, maximum}, {}, {key}};
            request.integers.insert(request.integers.end(), values, values + count);
            std::ranges::copy(call_service(request).integers, values);
          },
      .get_text = get_text,
      .get_input = get_input,
      .report_error =
          [](Config, const char* message) {
            const bool has_file_error = errno == ENOENT || errno == EROFS;
            call_service({MessageKind::kReportError, {has_file_error}, {}, {copy_text(message)}});
          },
      .slots_per_solve = call.get_int32(2),
      .first_step_index = call.get_integer(1),
      .get_variable_scale =
          [](Config, const char* name) {
            return call_service({MessageKind::kGetVariableScale, {}, {}, {name}}).get_number(0);
          },
      .read_input = read_input,
      .input_store = &inputs,  // Unused, but a model may compare it with NULL.
      .get_input_shape = get_input_shape,
      .read_input_range = read_input_range,
      .declare_record_steps = declare_record_steps,
  };
}

void copy_to_service(const double* values, int64_t value_count, const ServiceLink& link) {
  const int64_t size_bytes = value_count * sizeof(double);
  if (size_bytes > 0) std::memcpy(link.map_transfer_buffer(size_bytes), values, size_bytes);
}

Message encode_model_info(const PararealModelInfo& info, const ServiceLink& link) {
  const PararealTiling& tiling = info.tiling;
  // The service refuses another shape, which may exceed the array of costs.
  const bool has_costs = tiling.column_costs != nullptr && info.value_count > 0 &&
                         count_values(tiling.shape) == info.value_count;
  const int64_t cost_count = has_costs ? tiling.shape[1] * tiling.shape[2] : 0;
  copy_to_service(tiling.column_costs, cost_count, link);
  Message message{
      MessageKind::kReturn,
      {0, info.value_count, info.coarse_solver_count, info.middle_solver_index,
       info.relaxation_solver_index, info.accuracy_level_count, info.slots_per_solve,
       info.permits_daily_sampling, tiling.shape[0], tiling.shape[1], tiling.shape[2],
       tiling.shape[3], tiling.min_tile_size[0], tiling.min_tile_size[1], tiling.alignment[0],
       tiling.alignment[1], cost_count},
      {info.minimum_value, info.maximum_value, info.step_duration_s, info.coarse_time_factor}};
  const int solver_count = std::min(info.coarse_solver_count, PARAREAL_MAX_COARSE_SOLVER_COUNT);
  for (int index = 0; index < solver_count; ++index) {
    const PararealCoarseSolver& solver = info.coarse_solvers[index];
    message.integers.push_back(solver.reduced_value_count);
    message.integers.push_back(tiling.can_split_coarse_solver[index]);
    message.numbers.push_back(solver.relative_cost);
    message.texts.push_back(copy_text(solver.name));
  }
  return message;
}

void add_field(void* /*host*/, const PararealField* field) {
  const PararealArray& array = field->array;
  const std::span shape(array.shape, std::clamp(array.rank, 0, PARAREAL_MAX_RANK));
  const bool has_values = array.values != nullptr && field->role != PARAREAL_FIELD_STATE &&
                          field->role != PARAREAL_FIELD_DERIVED_STATE;
  Message message{
      MessageKind::kAddField,
      {field->role, has_values, array.rank},
      {},
      {copy_text(field->name), copy_text(field->units), copy_text(field->standard_name)}};
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    message.integers.push_back(shape[axis]);
    message.texts.push_back(copy_text(field->dimension_names[axis]));
  }
  const ServiceLink link;
  if (has_values) copy_to_service(array.values, count_values(shape).value_or(0), link);
  link.exchange_messages(message);
}

// `advance_state(first_step_index, step_count)` updates `state`. See CallIndex.
int32_t solve_steps(const Message& call, double* state, const auto& advance_state) {
  const int64_t step_index = call.get_integer(kFirstStepIndex);
  const int64_t step_count = call.get_integer(kStepCount);
  const int64_t output_offset = call.get_integer(kOutputOffset);
  if (output_offset == 0) return advance_state(step_index, step_count);
  const int64_t value_count = (call.get_integer(kBufferValueCount) - output_offset) / step_count;
  for (int64_t index = 0; index < step_count; ++index) {
    if (const int32_t status = advance_state(step_index + index, 1)) return status;
    std::copy_n(state, value_count, state + output_offset + index * value_count);
  }
  return 0;
}

class LibraryServer {
 public:
  explicit LibraryServer(const PararealModel& model) : model_(model) {}

  // Returns after kDestroy.
  void serve_calls() {
    Message call = call_service(describe_model());
    while (call.kind != MessageKind::kDestroy)
      call = call.kind == MessageKind::kCreate ? serve_creation(call)
                                               : call_service(execute_call(call));
    if (is_created_ && model_.destroy != nullptr) model_.destroy(instance_);
  }

 private:
  Message describe_model() const {
    const auto get_bit = [](auto* function, MessageKind kind) {
      return function == nullptr ? 0 : get_function_bit(kind);
    };
    const int64_t mask = get_bit(model_.advance_coarse, MessageKind::kAdvanceCoarse) |
                         get_bit(model_.get_error_bounds, MessageKind::kGetErrorBounds) |
                         get_bit(model_.restrict_state, MessageKind::kRestrictState) |
                         get_bit(model_.prolong_state, MessageKind::kProlongState) |
                         get_bit(model_.describe_fields, MessageKind::kDescribeFields) |
                         get_bit(model_.advance_tile, MessageKind::kAdvanceTile) |
                         get_bit(model_.estimate_coarse, MessageKind::kEstimateCoarse);
    return {MessageKind::kModelLoaded,
            {mask},
            {},
            {model_.name, model_.version, copy_text(model_.coarse_version)}};
  }

  // Returns the next call.
  Message serve_creation(const Message& call) {
    InputArrays inputs;
    const PararealConfig config = make_config(call, inputs);
    errno = 0;
    const int32_t status = model_.create(&config, &info_, &instance_);
    inputs.clear();
    is_created_ = status == 0;
    const ServiceLink link;
    return link.exchange_messages(is_created_ ? encode_model_info(info_, link)
                                              : Message{MessageKind::kReturn, {status}});
  }

  Message execute_call(const Message& call) {
    // NaN marks a bound that the model did not write.
    const double unwritten_value =
        call.kind == MessageKind::kGetErrorBounds ? std::numeric_limits<double>::quiet_NaN() : 0;
    std::array results = {unwritten_value, unwritten_value};
    const int32_t status = call_function(call, &results[0], &results[1]);
    return {MessageKind::kReturn, {status}, {results[0], results[1]}};
  }

  int32_t call_function(const Message& call, double* first_result, double* second_result) {
    const int32_t solver_index = call.get_int32(kSolverIndex);
    const int64_t step_index = call.get_integer(kFirstStepIndex);
    const int64_t step_count = call.get_integer(kStepCount);
    double* state =
        ServiceLink::check_mapping(state_buffer_.map_values(call.get_integer(kBufferValueCount)));
    double* output = state + call.get_integer(kOutputOffset);
    switch (call.kind) {
      case MessageKind::kWriteInitialState:
        return model_.write_initial_state(instance_, state);
      case MessageKind::kAdvanceFine:
        return solve_steps(call, state, [&](int64_t first_index, int64_t count) {
          return model_.advance_fine(instance_, state, first_index, count);
        });
      case MessageKind::kAdvanceCoarse:
        return model_.advance_coarse(instance_, solver_index, state, step_index, step_count,
                                     first_result);
      case MessageKind::kGetErrorBounds:
        return model_.get_error_bounds(instance_, step_index, step_count, first_result,
                                       second_result);
      case MessageKind::kRestrictState:
        return model_.restrict_state(instance_, solver_index, state, output);
      case MessageKind::kProlongState:
        return model_.prolong_state(instance_, solver_index, state, output);
      case MessageKind::kDescribeFields:
        return model_.describe_fields(instance_, add_field, nullptr);
      case MessageKind::kAdvanceTile:
        return solve_steps(call, state,
                           [&, gang = gang_.begin_call(call)](int64_t first_index, int64_t count) {
                             return model_.advance_tile(instance_, gang, solver_index, state,
                                                        first_index, count, first_result);
                           });
      case MessageKind::kEstimateCoarse:
        return model_.estimate_coarse(instance_, solver_index, step_index, step_count, first_result,
                                      second_result);
      default:
        std::abort();
    }
  }

  const PararealModel model_;
  PararealModelInfo info_{};
  void* instance_ = nullptr;
  bool is_created_ = false;
  SharedBuffer state_buffer_{kStateBufferDescriptor};
  RemoteGang gang_;
};

int report_load_failure(const std::string& message, bool may_lack_file = false) {
  std::ignore =
      send_message(kSocketDescriptor, {MessageKind::kLoadFailed, {may_lack_file}, {}, {message}});
  return EXIT_FAILURE;
}

}  // namespace

int serve_library(const char* path) {
  close(kPythonAdapterDescriptor);
  for (const int descriptor :
       {kSocketDescriptor, kStateBufferDescriptor, kTransferBufferDescriptor})
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  std::setvbuf(stdout, nullptr, _IONBF, 0);  // abort() does not flush.

  void* library = dlopen(path, RTLD_NOW | RTLD_LOCAL);
  void* symbol = library == nullptr ? nullptr : dlsym(library, "parareal_get_model");
  if (symbol == nullptr) return report_load_failure(copy_text(dlerror()), library == nullptr);
  const PararealModel* table = reinterpret_cast<decltype(&parareal_get_model)>(symbol)();
  const int32_t abi_version = table == nullptr ? 0 : table->abi_version;
  if (abi_version < 1 || abi_version > PARAREAL_MODEL_ABI_VERSION) {
    return report_load_failure("it has abi_version=" + std::to_string(abi_version) +
                               "; expected 1 to " + std::to_string(PARAREAL_MODEL_ABI_VERSION));
  }
  PararealModel model{};
  // The table of ABI version 1 ends before `advance_tile`.
  std::memcpy(&model, table,
              abi_version == 1 ? offsetof(PararealModel, advance_tile) : sizeof(model));
  if (!model.name || !model.version || !model.create || !model.write_initial_state ||
      !model.advance_fine) {
    return report_load_failure(
        "it leaves a required member of PararealModel NULL; expected name, version, create, "
        "write_initial_state and advance_fine");
  }
  LibraryServer(model).serve_calls();
  return EXIT_SUCCESS;
}

}  // namespace parareal::host
