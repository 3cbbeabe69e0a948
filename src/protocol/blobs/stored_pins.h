// The metadata rows of pins. A node can have millions of them.
#pragma once

#include <functional>
#include <string>

#include "common/digest.h"
#include "protocol/core/metadata_writer.h"
#include "protocol/state.pb.h"

namespace parareal {

inline constexpr const char* kPinKeyPrefix = "pin/";
std::string get_pin_key(const std::string& run_id, const Digest& digest);

// Adds the pin row `value` to a row of `rows` that has all packed pins of its run, in a sixth of
// the memory. That row is never stored. Returns false, and does nothing, for an invalid pin.
bool pack_pin(const std::string& value, MetadataRows& rows);
// Visits the pin rows and the packed pins.
void visit_stored_pins(const StoredState& stored_state,
                       const std::function<void(const pb::StoredPin&)>& visit);

}  // namespace parareal
