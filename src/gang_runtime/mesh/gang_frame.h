// The framing of links between the workers of a gang; see docs/internals/formats.md.
#pragma once

#include <cstdint>
#include <span>

#include "common/result.h"
#include "gang_runtime/gang.pb.h"

namespace parareal {

enum class FrameKind : uint32_t {
  kHeartbeat = 1,
  kControl = 2,  // A pb::GangControl.
  kTile = 3,     // The values of a scattered or gathered tile.
  kMessage = 4,  // A halo, a reduction or a migrating part of a tile.
  kPing = 5,     // Asks for a heartbeat.
  kCancel = 6,   // Ends the attempt of its tag.
  kPointToPointMessage = 7,
};

// Identifies the state to which a frame belongs.
struct FrameTag {
  uint64_t attempt_id = 0;
  uint32_t sequence_number = 0;  // Of the attempt's solves, from 1. 0 if the frame concerns none.
  int32_t slice_index = 0;

  auto operator<=>(const FrameTag&) const = default;
};

struct GangFrame {
  FrameKind kind = FrameKind::kHeartbeat;
  FrameTag tag{};
  std::span<const std::byte> payload{};

  // Requires a received frame, whose payload is aligned.
  std::span<const double> get_values() const {
    return {reinterpret_cast<const double*>(payload.data()), payload.size() / sizeof(double)};
  }
};

// `payload` is a serialized pb::GangControl, which must outlive the frame.
inline GangFrame make_control_frame(const FrameTag& tag, const std::string& payload) {
  return {FrameKind::kControl, tag, std::as_bytes(std::span(payload))};
}

Result<pb::GangControl> parse_control_frame(const GangFrame& frame);

Error make_unexpected_frame_error(const GangFrame& frame);

pb::GangFailureReport make_failure_report(pb::GangFailureReport::Cause cause, int member_index,
                                          const std::string& message);

}  // namespace parareal
