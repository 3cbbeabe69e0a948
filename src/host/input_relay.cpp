#include "host/input_relay.h"

#include <algorithm>

namespace parareal::host {
namespace {

std::vector<int64_t> get_input_shape(const PararealConfig& config, const char* name) {
  std::vector<int64_t> shape(PARAREAL_MAX_RANK);
  shape.resize(config.get_input_shape(config.input_store, name, shape.data()));
  return shape;
}

std::optional<int64_t> read_input(const PararealConfig& config, const Message& request,
                                  SharedBuffer& buffer) {
  const char* name = request.get_text(0);
  const int64_t value_count = config.read_input(config.input_store, name, nullptr);
  if (request.get_integer(0) == 0) return value_count;
  double* values = buffer.map_values(value_count);
  if (values == nullptr) return std::nullopt;
  return config.read_input(config.input_store, name, values);
}

std::optional<int64_t> read_input_range(const PararealConfig& config, const Message& request,
                                        SharedBuffer& buffer) {
  const char* name = request.get_text(0);
  const int64_t value_count = request.get_integer(1);
  // The store refuses a count outside these limits before it writes anything.
  double* values = buffer.map_values(
      std::clamp(value_count, int64_t{0}, config.read_input(config.input_store, name, nullptr)));
  if (values == nullptr) return std::nullopt;
  return config.read_input_range(config.input_store, name, request.get_integer(0), value_count,
                                 values);
}

std::optional<int64_t> declare_record_steps(const PararealConfig& config, const char* name,
                                            SharedBuffer& buffer) {
  const std::vector<int64_t> shape = get_input_shape(config, name);
  const int64_t record_count = shape.empty() ? 0 : shape.front();
  const auto* shared_indexes = reinterpret_cast<int64_t*>(buffer.map_values(2 * record_count));
  if (shared_indexes == nullptr) return std::nullopt;
  // The host could change the buffer after the validation.
  const std::vector indexes(shared_indexes, shared_indexes + 2 * record_count);
  return config.declare_record_steps(config.input_store, name, indexes.data(),
                                     indexes.data() + record_count);
}

}  // namespace

bool is_input_callback(MessageKind kind) {
  return kind == MessageKind::kReadInput || kind == MessageKind::kGetInputShape ||
         kind == MessageKind::kReadInputRange || kind == MessageKind::kDeclareRecordSteps;
}

std::optional<Message> answer_input_callback(const PararealConfig& config, const Message& request,
                                             SharedBuffer& transfer_buffer) {
  std::optional<int64_t> result;
  switch (request.kind) {
    case MessageKind::kGetInputShape:
      return Message{MessageKind::kReturn, get_input_shape(config, request.get_text(0))};
    case MessageKind::kReadInput:
      result = read_input(config, request, transfer_buffer);
      break;
    case MessageKind::kReadInputRange:
      result = read_input_range(config, request, transfer_buffer);
      break;
    default:
      result = declare_record_steps(config, request.get_text(0), transfer_buffer);
  }
  if (!result) return std::nullopt;
  return Message{MessageKind::kReturn, {*result}};
}

}  // namespace parareal::host
