// No message from a peer crashes a Node.
//
// A small simulated cluster runs one job. An input is a protobuf message whose field number N holds
// a message to inject: it takes the route of the undisturbed run's Nth message, at that message's
// time. A simulation costs far more than a delivery, so each input has several injections. The
// mutator starts from genuine messages and changes one field at a time, so that inputs reach past
// the protobuf parser. Peers are trusted not to lie, so the result of the run is not checked.
#include <google/protobuf/unknown_field_set.h>

#include <array>
#include <map>
#include <random>

#include "protocol/wire.pb.h"
#include "simulator/scenario.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" size_t LLVMFuzzerMutate(char* data, size_t size, size_t max_size);

namespace parareal::simulator {
namespace {

using google::protobuf::UnknownField;
using google::protobuf::UnknownFieldSet;

constexpr int kMaxInjectionCount = 16;

struct GenuineMessage {
  Instant time;
  NetworkMessage message;
};

// Calls `observe_message` before each delivery.
void run_scenario(const std::function<void(Scenario&, const NetworkMessage&)>& observe_message) {
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 40, .slice_count = 4},
                     .has_input = true,
                     .solve_duration = std::chrono::milliseconds(500)});
  scenario.get_cluster().get_network().set_observer(
      [&](const NetworkMessage& message) { observe_message(scenario, message); });
  scenario.submit_job();
  scenario.get_loop().run_for(std::chrono::seconds(1));
  scenario.get_node(2).crash(CrashKind::kPowerLoss);
  scenario.get_node(2).start();
  scenario.get_status();
  scenario.get_loop().run_for(std::chrono::seconds(6));
}

// The messages of the undisturbed run, in order of delivery.
const std::vector<GenuineMessage>& get_genuine_messages() {
  static const auto messages = [] {
    std::vector<GenuineMessage> recorded_messages;
    run_scenario([&](Scenario& scenario, const NetworkMessage& message) {
      recorded_messages.push_back({scenario.get_loop().get_time(), message});
    });
    return recorded_messages;
  }();
  return messages;
}

// Returns an index of get_genuine_messages(). Each kind of message is equally likely.
int draw_message_index(std::mt19937& generator) {
  static const auto indexes_by_kind = [] {
    std::map<pb::Envelope::BodyCase, std::vector<int>> indexes;
    for (int index = 0; index < std::ssize(get_genuine_messages()); ++index) {
      pb::Envelope envelope;
      envelope.ParseFromString(get_genuine_messages()[index].message.bytes);
      indexes[envelope.body_case()].push_back(index);
    }
    return indexes;
  }();
  const auto& indexes =
      std::next(indexes_by_kind.begin(), generator() % indexes_by_kind.size())->second;
  return indexes[generator() % indexes.size()];
}

uint64_t draw_integer(std::mt19937& generator) {
  constexpr auto kBoundaries = std::to_array<int64_t>(
      {0, 1, 2, 3, 4, 5, -1, 4095, 4096, INT32_MAX, INT32_MIN, UINT32_MAX, INT64_MAX, INT64_MIN});
  return kBoundaries[generator() % kBoundaries.size()];
}

// Treats `bytes` as a message if it parses as one. INT64_MAX is also the bit pattern of a NaN.
void mutate_message(std::string& bytes, std::mt19937& generator) {
  UnknownFieldSet fields;
  if (!fields.ParseFromString(bytes) || fields.empty()) {
    const size_t size = bytes.size();
    bytes.resize(size + 8);
    return bytes.resize(LLVMFuzzerMutate(bytes.data(), size, bytes.size()));
  }
  // An envelope's body is its last field.
  const int field_index = generator() % 3 == 0
                              ? fields.field_count() - 1
                              : static_cast<int>(generator() % fields.field_count());
  UnknownField& field = *fields.mutable_field(field_index);
  const unsigned choice = generator() % 16;
  if (choice == 0) {
    fields.DeleteSubrange(field_index, 1);
  } else if (choice == 1) {
    fields.AddField(UnknownField(field));
  } else if (choice == 2) {
    fields.AddVarint(static_cast<int>(1 + generator() % 12), draw_integer(generator));
  } else if (field.type() == UnknownField::TYPE_LENGTH_DELIMITED) {
    mutate_message(*field.mutable_length_delimited(), generator);
  } else if (field.type() == UnknownField::TYPE_VARINT) {
    field.set_varint(draw_integer(generator));
  } else if (field.type() == UnknownField::TYPE_FIXED64) {
    field.set_fixed64(draw_integer(generator));
  }
  fields.SerializeToString(&bytes);
}

// The messages to inject, by index of get_genuine_messages(). Omits what is not an injection.
std::map<int, std::string> parse_injections(std::string_view input) {
  std::map<int, std::string> injections;
  UnknownFieldSet fields;
  fields.ParseFromArray(input.data(), static_cast<int>(input.size()));
  for (int position = 0; position < fields.field_count(); ++position) {
    const UnknownField& field = fields.field(position);
    if (field.type() == UnknownField::TYPE_LENGTH_DELIMITED &&
        field.number() <= std::ssize(get_genuine_messages())) {
      injections[field.number() - 1] = field.length_delimited();
    }
  }
  return injections;
}

// Replaces about half of the injections by genuine messages, and mutates all.
std::string mutate_input(std::string_view input, unsigned seed) {
  std::mt19937 generator(seed);
  std::map<int, std::string> injections = parse_injections(input);
  std::erase_if(injections, [&](const auto&) { return generator() % 2 == 0; });
  while (std::ssize(injections) < kMaxInjectionCount) {
    const int index = draw_message_index(generator);
    injections.emplace(index, get_genuine_messages()[index].message.bytes);
  }
  UnknownFieldSet fields;
  for (auto& [index, bytes] : injections) {
    mutate_message(bytes, generator);
    fields.AddLengthDelimited(index + 1, bytes);
  }
  std::string mutated_input;
  fields.SerializeToString(&mutated_input);
  return mutated_input;
}

void deliver_input(std::string_view input) {
  std::map<int, std::string> injections = parse_injections(input);
  run_scenario([&](Scenario& scenario, const NetworkMessage&) {
    while (!injections.empty()) {
      const auto& [time, route] = get_genuine_messages()[injections.begin()->first];
      if (time > scenario.get_loop().get_time()) break;
      std::string bytes = std::move(injections.extract(injections.begin()).mapped());
      scenario.get_cluster().get_network().deliver_message(
          {route.source_index, route.destination_index, std::move(bytes)});
    }
  });
}

}  // namespace
}  // namespace parareal::simulator

// NOLINTBEGIN(readability-identifier-naming)
extern "C" size_t LLVMFuzzerCustomMutator(char* data, size_t size, size_t max_size, unsigned seed) {
  return parareal::simulator::mutate_input({data, size}, seed).copy(data, max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  parareal::simulator::deliver_input({data, size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
