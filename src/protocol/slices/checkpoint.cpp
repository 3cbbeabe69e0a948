#include "protocol/slices/checkpoint.h"

#include <algorithm>
#include <set>

#include "common/check.h"
#include "common/digest.h"
#include "protocol/slices/saved_blobs.h"
#include "scheme/selection/method.h"

namespace parareal {
namespace {

constexpr int kMinRetainedCheckpointCount = 64;
// Every such checkpoint lasts until the run ends, which bounds the replay of an old slice.
constexpr int kLastingCheckpointInterval = 16;
// Of the messages and blobs in a run's latest checkpoints, and in its lasting ones. An entry takes
// about 100 bytes, and a whole record must fit kMaxMessageSizeBytes.
constexpr int kMaxEntryCount = 32768;

int choose_expiry_saved_count(const pb::Problem& problem, int slice_index, int entry_count,
                              int placed_node_count) {
  const int end_index = slice_index + 1;
  const int max_count = std::max(kMaxEntryCount / entry_count, 2);
  if (end_index % kLastingCheckpointInterval == 0 &&
      problem.slice_count() / kLastingCheckpointInterval <= max_count) {
    return problem.slice_count();
  }
  // After one cycle of the placement, each node that has this checkpoint has a later one too.
  const int retained_count = std::max(placed_node_count, kMinRetainedCheckpointCount);
  return std::min(end_index + std::min(retained_count, max_count), problem.slice_count());
}

}  // namespace

pb::SavedSlice make_saved_slice(const pb::Problem& problem, const SliceOutput& output,
                                int placed_node_count) {
  pb::SavedSlice slice;
  *slice.mutable_certificate() = *output.certificate;
  const int slice_index = slice.certificate().slice_index();
  if (slice_index + 1 == problem.slice_count()) return slice;
  CHECK(!output.messages.empty() && output.messages.back().is_accepted(),
        "slice_index={} has a certificate, but has sent no accepted message", slice_index);

  pb::LinkHistory history;
  history.mutable_messages()->Assign(output.messages.begin(), output.messages.end());
  history.mutable_segment_states()->Assign(output.segment_states.begin(),
                                           output.segment_states.end());
  pb::Checkpoint& checkpoint = *slice.mutable_checkpoint();
  checkpoint.set_link_history(history.SerializeAsString());

  std::set<Digest> digests;
  for (const BlobRole role : list_blob_roles(slice)) digests.insert(get_blob(slice, role).digest());
  for (const auto* messages : {&output.messages, &output.segment_states}) {
    for (const pb::SliceMessage& message : *messages) {
      for (const pb::Blob& blob : message.blobs()) {
        if (digests.insert(blob.digest()).second) *checkpoint.add_blobs()->mutable_blob() = blob;
      }
    }
  }
  const int entry_count =
      history.messages_size() + history.segment_states_size() + checkpoint.blobs_size();
  checkpoint.set_expiry_saved_count(
      choose_expiry_saved_count(problem, slice_index, entry_count, placed_node_count));
  return slice;
}

bool release_checkpoint(const pb::Problem& problem, pb::SavedSlice& slice) {
  if (!slice.has_checkpoint()) return false;
  const Method method = get_method(problem);
  if (method != Method::kSequential && method != Method::kSingleSweep) {
    slice.clear_checkpoint();
    return true;
  }
  // These methods send few messages, whose blobs are outputs and start states unless a sweep has
  // missed. The messages therefore still bound the replay of a lost state.
  if (slice.checkpoint().blobs().empty()) return false;
  // clear_blobs would keep their memory.
  google::protobuf::RepeatedPtrField<pb::Checkpoint::SavedBlob>().Swap(
      slice.mutable_checkpoint()->mutable_blobs());
  return true;
}

}  // namespace parareal
