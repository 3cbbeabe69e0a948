#include "scheme/machines/secant_step.h"

namespace parareal {

SecantStep decode_secant_step(const pb::SliceMessage& message) {
  SecantStep step{message, {}, {}, {}};
  step.header.clear_blobs();
  for (const pb::Blob& blob : message.blobs()) {
    if (step.get_fields().has_state() && !step.state) {
      step.state = blob;
    } else if (step.get_fields().has_sketch() && !step.sketch) {
      step.sketch = blob;
    } else {
      step.pairs.push_back(blob);
    }
  }
  return step;
}

pb::SliceMessage encode_secant_step(const SecantStep& step) {
  pb::SliceMessage message = step.header;
  message.mutable_secant_step()->set_has_state(step.state.has_value());
  message.mutable_secant_step()->set_has_sketch(step.sketch.has_value());
  if (step.state) *message.add_blobs() = *step.state;
  if (step.sketch) *message.add_blobs() = *step.sketch;
  message.mutable_blobs()->Add(step.pairs.begin(), step.pairs.end());
  return message;
}

}  // namespace parareal
