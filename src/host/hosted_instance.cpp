#include "host/hosted_instance.h"

#include <algorithm>

#include "common/large_blob.h"
#include "common/resident_pages.h"
#include "common/utf8.h"
#include "host/input_relay.h"
#include "host/tile_encoding.h"

namespace parareal::host {
namespace {

// Of a call that the host did not answer.
constexpr int32_t kHostEndedStatus = -1;
// In doubles. An array in the state buffer starts on a cache line.
constexpr int64_t kArrayAlignment = 8;
// Of the states that one call of advance_by_steps returns.
constexpr int64_t kMaxBatchValueCount = int64_t{1} << 20;
constexpr int64_t kMaxBatchStepCount = 256;

Message make_call(MessageKind kind, HostedInstance::Steps steps) {
  Message call{kind, {steps.solver_index, steps.first_step_index, steps.step_count}};
  call.integers.resize(kCallIntegerCount);
  return call;
}

}  // namespace

std::string format_declaration_hint(std::string_view name) {
  return fmt::format(
      "a model reads only its bundle and writes only under TMPDIR: list each further file under "
      "paths, programs or python_packages in {}.bundle.toml",
      name);
}

int32_t HostedInstance::execute_call(const Message& call, const CallbackHandler& handle_callback) {
  has_unchecked_call_ = true;
  if (call.kind == MessageKind::kCreate) {
    process_->start_timeout("create_timeout_s", image_.timeouts.create_timeout_s);
  } else {
    process_->start_timeout("solve_timeout_s", image_.timeouts.solve_timeout_s);
  }
  bool has_read_input = false;
  Result<Message> message = process_->exchange_messages(call);
  while (message && message->kind != MessageKind::kReturn) {
    std::optional<Message> answer;
    if (is_input_callback(message->kind)) {
      answer = answer_input_callback(config_, *message, process_->get_transfer_buffer());
      has_read_input = true;
    } else if (handle_callback) {
      answer = handle_callback(*message);
    }
    if (answer) {
      message = process_->exchange_messages(*answer);
    } else {
      message = process_->terminate(
          fmt::format("made a callback of kind={} that is invalid or does not fit in memory",
                      static_cast<int64_t>(message->kind)));
    }
  }
  if (has_read_input) process_->get_transfer_buffer().release_pages();
  reply_ = message ? *std::move(message) : Message{MessageKind::kReturn, {kHostEndedStatus}};
  return reply_.get_int32(0);
}

Result<void> HostedInstance::check_files() {
  Result<void> outcome = has_unchecked_call_ ? image_.check_files() : image_.check_file_status();
  has_unchecked_call_ = !outcome;
  // The host may keep what it has read, even if a later check finds the right bytes.
  if (!outcome) process_->terminate("may have read a damaged file of its bundle");
  return outcome;
}

std::span<double> HostedInstance::map_arrays(Message& call, int64_t input_count,
                                             int64_t output_count) {
  const int64_t output_offset =
      (input_count + kArrayAlignment - 1) / kArrayAlignment * kArrayAlignment;
  const int64_t value_count = output_offset + output_count;
  call.integers[kOutputOffset] = output_offset;
  call.integers[kBufferValueCount] = value_count;
  double* buffer = process_->get_state_buffer().map_values(value_count);
  if (buffer == nullptr) {
    process_->terminate(fmt::format("cannot get shared memory for value_count={}", value_count));
    return {};
  }
  return {buffer, static_cast<size_t>(value_count)};
}

int32_t HostedInstance::execute_array_call(Message call, std::span<const double> input,
                                           std::span<double> output,
                                           const CallbackHandler& handle_callback) {
  const std::span shared_values = map_arrays(call, std::ssize(input), std::ssize(output));
  if (shared_values.empty()) return kHostEndedStatus;
  const int64_t output_offset = call.integers[kOutputOffset];
  // The output is copied too, so that a value which the model leaves unwritten does not depend on
  // earlier calls.
  const SharedMappingRegistration registration(std::as_bytes(shared_values));
  copy_values(input, shared_values);
  move_values(output, shared_values.subspan(output_offset));
  const int32_t status = execute_call(call, handle_callback);
  if (status == 0) move_values(shared_values.subspan(output_offset), output);
  if (is_large_blob(std::ssize(std::as_bytes(shared_values))))
    process_->get_state_buffer().release_pages();
  return status;
}

int32_t HostedInstance::advance_by_steps(const PararealGang* gang, std::span<double> state,
                                         int64_t first_step_index, int64_t step_count,
                                         const StepObserver& observe_state) {
  const int64_t value_count = std::ssize(state);
  const int64_t batch_count =
      std::clamp<int64_t>(kMaxBatchValueCount / value_count, 1, kMaxBatchStepCount);
  const CallbackHandler handle_callback = gang ? make_gang_handler(*gang) : nullptr;
  for (int64_t offset = 0; offset < step_count; offset += batch_count) {
    const Steps steps{PARAREAL_FINE_SOLVER_INDEX, first_step_index + offset,
                      std::min(batch_count, step_count - offset)};
    Message call =
        gang ? make_tile_call(*gang, steps) : make_call(MessageKind::kAdvanceFine, steps);
    if (steps.step_count == 1) {  // In place, so that a large state needs no second buffer.
      if (const int32_t status = execute_array_call(call, {}, state, handle_callback))
        return status;
      observe_state(state);
      continue;
    }
    const std::span shared_values = map_arrays(call, value_count, steps.step_count * value_count);
    if (shared_values.empty()) return kHostEndedStatus;
    std::ranges::copy(state, shared_values.begin());
    const double* states = &shared_values[call.integers[kOutputOffset]];
    if (const int32_t status = execute_call(call, handle_callback)) return status;
    for (int64_t index = 0; index < steps.step_count; ++index)
      observe_state(std::span(states + index * value_count, value_count));
    std::copy_n(states + (steps.step_count - 1) * value_count, value_count, state.data());
  }
  return 0;
}

int32_t HostedInstance::create(const PararealConfig& config, PararealModelInfo& info) {
  config_ = config;
  int32_t status =
      execute_call({MessageKind::kCreate,
                    {config.step_count, config.first_step_index, config.slots_per_solve,
                     checks_arrays_ ? 1 : 0, first_checked_step_index_},
                    {config.tolerance}},
                   [&](const Message& request) { return answer_config_callback(config, request); });
  if (status == 0 && !decode_model_info()) {
    process_->terminate("has invalid tiling.column_costs");
    status = kHostEndedStatus;
  }
  process_->get_transfer_buffer().release_pages();
  info = info_;
  return status;
}

std::optional<Message> HostedInstance::answer_config_callback(const PararealConfig& config,
                                                              const Message& request) {
  const char* key = request.get_text(0);
  Message answer;
  switch (request.kind) {
    case MessageKind::kGetNumber:
      answer.numbers = {config.get_number(&config, key, request.get_number(0),
                                          request.get_number(1), request.get_number(2))};
      return answer;
    case MessageKind::kGetInteger:
      answer.integers = {config.get_integer(&config, key, request.get_integer(0),
                                            request.get_integer(1), request.get_integer(2))};
      return answer;
    case MessageKind::kGetBoolean:
      answer.integers = {config.get_boolean(&config, key, request.get_int32(0))};
      return answer;
    case MessageKind::kGetIntegers:
      std::ranges::copy(request.get_integers_from(2), std::back_inserter(answer.integers));
      config.get_integers(&config, key, answer.integers.data(),
                          static_cast<int32_t>(answer.integers.size()), request.get_integer(0),
                          request.get_integer(1));
      return answer;
    case MessageKind::kGetText:
      if (const char* text = config.get_text(
              &config, key, request.texts.size() > 1 ? request.get_text(1) : nullptr)) {
        answer.texts = {text};
      }
      return answer;
    case MessageKind::kGetInput:
      if (const PararealArray* array = config.get_input(&config, key)) {
        answer.integers.assign(array->shape, array->shape + array->rank);
        const int64_t value_count = count_values(answer.integers).value();
        double* values = process_->get_transfer_buffer().map_values(value_count);
        if (values == nullptr) return std::nullopt;
        std::copy_n(array->values, value_count, values);
      }
      return answer;
    case MessageKind::kReportError: {
      std::string message = key;
      if (request.get_integer(0) != 0) message += "; " + format_declaration_hint(image_.name);
      config.report_error(&config, message.c_str());
      return answer;
    }
    case MessageKind::kGetVariableScale:
      answer.numbers = {config.get_variable_scale(&config, key)};
      return answer;
    default:
      return std::nullopt;
  }
}

// ModelInstance validates the result before it makes any other call.
bool HostedInstance::decode_model_info() {
  info_.value_count = reply_.get_integer(kValueCount);
  info_.minimum_value = reply_.get_number(0);
  info_.maximum_value = reply_.get_number(1);
  info_.step_duration_s = reply_.get_number(2);
  info_.coarse_time_factor = reply_.get_number(3);
  info_.coarse_solver_count = reply_.get_int32(kCoarseSolverCount);
  info_.middle_solver_index = reply_.get_int32(kMiddleSolverIndex);
  info_.relaxation_solver_index = reply_.get_int32(kRelaxationSolverIndex);
  info_.accuracy_level_count = reply_.get_int32(kAccuracyLevelCount);
  info_.slots_per_solve = reply_.get_int32(kSlotsPerSolve);
  info_.permits_daily_sampling = reply_.get_int32(kPermitsDailySampling);
  PararealTiling& tiling = info_.tiling;
  for (int axis = 0; axis < PARAREAL_MAX_RANK; ++axis)
    tiling.shape[axis] = reply_.get_integer(kTilingShape + axis);
  for (const int axis : {0, 1}) {
    tiling.min_tile_size[axis] = reply_.get_integer(kMinTileSize + axis);
    tiling.alignment[axis] = reply_.get_integer(kTileAlignment + axis);
  }
  solver_names_ = reply_.texts;
  solver_names_.resize(PARAREAL_MAX_COARSE_SOLVER_COUNT);
  for (int index = 0; index < PARAREAL_MAX_COARSE_SOLVER_COUNT; ++index) {
    const size_t integer_index = kModelInfoIntegerCount + 2 * index;
    info_.coarse_solvers[index] = {solver_names_[index].c_str(), reply_.get_number(4 + index),
                                   reply_.get_integer(integer_index)};
    tiling.can_split_coarse_solver[index] = reply_.get_int32(integer_index + 1);
  }
  const int64_t cost_count = reply_.get_integer(kColumnCostCount);
  if (cost_count == 0) return true;
  if (count_values(std::span(tiling.shape).subspan(1, 2)) != cost_count) return false;
  const double* costs = process_->get_transfer_buffer().map_values(cost_count);
  if (costs == nullptr) return false;
  column_costs_.assign(costs, costs + cost_count);
  tiling.column_costs = column_costs_.data();
  return true;
}

int32_t HostedInstance::describe_fields(PararealFieldCallback callback, void* context) {
  const auto add_field = [&](const Message& request) -> std::optional<Message> {
    const int64_t role = request.get_integer(0);
    if (request.kind != MessageKind::kAddField || role < 0 || role > PARAREAL_FIELD_DERIVED_STATE)
      return std::nullopt;
    PararealField field{static_cast<PararealFieldRole>(role),
                        request.get_text(0),
                        request.get_text(1),
                        request.get_text(2),
                        {},
                        {nullptr, request.get_int32(2), {}}};
    const int rank = std::clamp(field.array.rank, 0, PARAREAL_MAX_RANK);
    for (int axis = 0; axis < rank; ++axis) {
      field.dimension_names[axis] = request.get_text(3 + axis);
      field.array.shape[axis] = request.get_integer(3 + axis);
    }
    const std::optional<int64_t> value_count = count_values(std::span(field.array.shape, rank));
    if (request.get_integer(1) != 0 && value_count)
      field.array.values = process_->get_transfer_buffer().map_values(*value_count);
    callback(context, &field);
    return Message();
  };
  const int32_t status = execute_call(make_call(MessageKind::kDescribeFields, {}), add_field);
  process_->get_transfer_buffer().release_pages();
  return status;
}

Message HostedInstance::make_tile_call(const PararealGang& gang, Steps steps) const {
  Message call = make_call(MessageKind::kAdvanceTile, steps);
  call.integers.insert(call.integers.end(),
                       {gang.layout_id, gang.member_index, has_artificial_cost_});
  encode_tiles(std::span(gang.tiles, gang.member_count), call.integers);
  call.numbers = {gang.step_time_s, gang.exchange_latency_s, gang.byte_time_s};
  return call;
}

HostedInstance::CallbackHandler HostedInstance::make_gang_handler(const PararealGang& gang) {
  return [this, &gang](const Message& request) {
    return gang_relay_.answer_callback(gang, request, process_->get_transfer_buffer());
  };
}

int32_t HostedInstance::advance_tile(const PararealGang& gang, Steps steps, double* tile_state,
                                     double* work) {
  const int64_t value_count = get_tile_value_count(info_.tiling, gang.tiles[gang.member_index]);
  const int32_t status = execute_array_call(
      make_tile_call(gang, steps), {}, std::span(tile_state, value_count), make_gang_handler(gang));
  *work = reply_.get_number(0);
  return status;
}

int64_t HostedInstance::get_reduced_value_count(int32_t solver_index) const {
  return solver_index < info_.coarse_solver_count
             ? info_.coarse_solvers[solver_index].reduced_value_count
             : 0;
}

int32_t HostedInstance::update_state(MessageKind kind, Steps steps, double* state, double* work) {
  const int64_t reduced_count =
      kind == MessageKind::kAdvanceCoarse ? get_reduced_value_count(steps.solver_index) : 0;
  const int32_t status =
      execute_array_call(make_call(kind, steps), {},
                         std::span(state, reduced_count > 0 ? reduced_count : info_.value_count));
  if (work != nullptr) *work = reply_.get_number(0);
  return status;
}

int32_t HostedInstance::convert_state(MessageKind kind, int32_t solver_index, const double* input,
                                      double* output) {
  int64_t input_count = info_.value_count;
  int64_t output_count = get_reduced_value_count(solver_index);
  if (kind == MessageKind::kProlongState) std::swap(input_count, output_count);
  return execute_array_call(make_call(kind, {solver_index}), std::span(input, input_count),
                            std::span(output, output_count));
}

int32_t HostedInstance::query_numbers(MessageKind kind, Steps steps, double* first_result,
                                      double* second_result) {
  const int32_t status = execute_call(make_call(kind, steps));
  *first_result = reply_.get_number(0);
  *second_result = reply_.get_number(1);
  return status;
}

Error HostedInstance::describe_failure(std::string_view function_name, int32_t status) const {
  std::string message;
  if (process_->has_ended()) {
    message = fmt::format("{} in {}", process_->receive_message().error().message, function_name);
  } else if (!reply_.texts.empty()) {
    message = fmt::format("{} of model {} {}", function_name, image_.name,
                          escape_invalid_utf8(reply_.texts[0]));
  } else if (status == PARAREAL_REJECTED) {
    message = fmt::format("{} of model {} returned PARAREAL_REJECTED", function_name, image_.name);
  } else {
    message = fmt::format(
        "{} of model {} returned status={}; expected 0, or PARAREAL_REJECTED if these arguments "
        "always fail",
        function_name, image_.name, status);
  }
  if (status != PARAREAL_REJECTED) message += "; " + format_declaration_hint(image_.name);
  return {ErrorCode::kModelFailure, message};
}

}  // namespace parareal::host
