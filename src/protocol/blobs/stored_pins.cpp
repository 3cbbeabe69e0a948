#include "protocol/blobs/stored_pins.h"

#include <cstring>

namespace parareal {
namespace {

// The run ID follows. The value has each pin's digest and expiry_saved_count.
constexpr std::string_view kPackedPinsKeyPrefix = "packed-pins/";
constexpr size_t kPackedPinSizeBytes = kDigestSizeBytes + sizeof(int32_t);

}  // namespace

std::string get_pin_key(const std::string& run_id, const Digest& digest) {
  return kPinKeyPrefix + run_id + "/" + format_hex(digest);
}

bool pack_pin(const std::string& value, MetadataRows& rows) {
  pb::StoredPin pin;
  if (!pin.ParseFromString(value) || pin.digest().size() != kDigestSizeBytes) return false;
  const int32_t saved_count = pin.expiry_saved_count();
  rows[std::string(kPackedPinsKeyPrefix) + pin.run_id()]
      .append(pin.digest())
      .append(reinterpret_cast<const char*>(&saved_count), sizeof saved_count);
  return true;
}

void visit_stored_pins(const StoredState& stored_state,
                       const std::function<void(const pb::StoredPin&)>& visit) {
  visit_messages<pb::StoredPin>(stored_state, kPinKeyPrefix, visit);
  pb::StoredPin pin;
  for (auto row = stored_state.metadata.lower_bound(std::string(kPackedPinsKeyPrefix));
       row != stored_state.metadata.end() && row->first.starts_with(kPackedPinsKeyPrefix); ++row) {
    const auto& [key, value] = *row;
    pin.set_run_id(key.substr(kPackedPinsKeyPrefix.size()));
    for (size_t offset = 0; offset < value.size(); offset += kPackedPinSizeBytes) {
      int32_t saved_count = 0;
      std::memcpy(&saved_count, &value[offset + kDigestSizeBytes], sizeof saved_count);
      pin.set_digest(&value[offset], kDigestSizeBytes);
      pin.set_expiry_saved_count(saved_count);
      visit(pin);
    }
  }
}

}  // namespace parareal
