#include "simulator/message_format.h"

#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>
#include <google/protobuf/text_format.h>

#include <fstream>

#include "common/digest.h"

namespace parareal::simulator {
namespace {

namespace protobuf = google::protobuf;
using TextGenerator = protobuf::TextFormat::BaseTextGenerator;

// Abbreviates digests and random identifiers to 8 hexadecimal digits.
class AbbreviatingPrinter final : public protobuf::TextFormat::FastFieldValuePrinter {
  void PrintBytes(const std::string& value, TextGenerator* generator) const override {
    generator->PrintString(format_hex(value.substr(0, 4)));
  }
  void PrintUInt64(uint64_t value, TextGenerator* generator) const override {
    const uint64_t high_bits = value >> 32;
    generator->PrintString(high_bits == 0 ? fmt::format("{}", value)
                                          : fmt::format("{:08x}", high_bits));
  }
};

class OmittingPrinter final : public protobuf::TextFormat::MessagePrinter {
  void Print(const protobuf::Message& /*message*/, bool /*single_line_mode*/,
             TextGenerator* /*generator*/) const override {}
};

class MessageFormatter {
 public:
  MessageFormatter() {
    protobuf::FileDescriptorSet files;
    std::ifstream stream(PARAREAL_DESCRIPTOR_FILE, std::ios::binary);
    CHECK(stream && files.ParseFromIstream(&stream), "cannot read {}", PARAREAL_DESCRIPTOR_FILE);
    for (const protobuf::FileDescriptorProto& file : files.file()) pool_.BuildFile(file);
    printer_.SetSingleLineMode(true);
    printer_.SetUseShortRepeatedPrimitives(true);
    printer_.SetDefaultFieldValuePrinter(new AbbreviatingPrinter);
    printer_.RegisterMessagePrinter(pool_.FindMessageTypeByName("parareal.pb.Problem"),
                                    new OmittingPrinter);
  }

  std::string format(const std::string& type_name, const std::string& bytes) {
    const protobuf::Descriptor* descriptor = pool_.FindMessageTypeByName(type_name);
    CHECK(descriptor != nullptr, "type_name={} has no descriptor", type_name);
    const std::unique_ptr<protobuf::Message> message(factory_.GetPrototype(descriptor)->New());
    std::string text;
    if (!message->ParseFromString(bytes) || !printer_.PrintToString(*message, &text)) {
      return "malformed " + type_name;
    }
    return text;
  }

  std::string get_body_name(int field_number) const {
    const protobuf::FieldDescriptor* field =
        pool_.FindMessageTypeByName("parareal.pb.Envelope")->FindFieldByNumber(field_number);
    return field ? std::string(field->name()) : "empty";
  }

 private:
  protobuf::DescriptorPool pool_;
  protobuf::DynamicMessageFactory factory_;
  protobuf::TextFormat::Printer printer_;
};

MessageFormatter& get_formatter() {
  static MessageFormatter formatter;
  return formatter;
}

}  // namespace

std::string format_message(const google::protobuf::MessageLite& message) {
  return get_formatter().format(message.GetTypeName(), message.SerializeAsString());
}

std::string format_peer_message(const std::string& bytes) {
  return get_formatter().format("parareal.pb.Envelope", bytes);
}

std::string get_body_name(int field_number) { return get_formatter().get_body_name(field_number); }

}  // namespace parareal::simulator
