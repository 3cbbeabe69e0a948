#include "gang_runtime/mesh/gang_frame.h"

namespace parareal {

Result<pb::GangControl> parse_control_frame(const GangFrame& frame) {
  pb::GangControl control;
  if (frame.kind != FrameKind::kControl ||
      !control.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()))) {
    return make_unexpected_frame_error(frame);
  }
  return control;
}

Error make_unexpected_frame_error(const GangFrame& frame) {
  return make_error(
      ErrorCode::kDataLoss,
      "unexpected frame: kind={} attempt_id={} sequence_number={} slice_index={} size_bytes={}",
      static_cast<uint32_t>(frame.kind), frame.tag.attempt_id, frame.tag.sequence_number,
      frame.tag.slice_index, frame.payload.size());
}

pb::GangFailureReport make_failure_report(pb::GangFailureReport::Cause cause, int member_index,
                                          const std::string& message) {
  pb::GangFailureReport report;
  report.set_cause(cause);
  report.set_member_index(member_index);
  report.set_message(message);
  return report;
}

}  // namespace parareal
