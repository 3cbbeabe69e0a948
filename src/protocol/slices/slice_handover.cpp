#include "protocol/slices/slice_handover.h"

#include <set>

namespace parareal {

void SliceHandover::send_results() {
  const pb::StoredSlice& stored = log_.get_stored();
  const bool is_new_owner = owner_.follow_owner(context_, run_, stored.slice_index());
  if (std::exchange(sent_result_count_, stored.results_size()) == stored.results_size() &&
      !is_new_owner) {
    return;
  }
  is_confirmed_ = false;
  guard_.emplace();
  send_backup(context_, run_, stored.slice_index(), stored.results());
}

void SliceHandover::send_blobs(const std::vector<Digest>& digests) {
  if (is_confirmed_) return;
  // The first message may be lost, and no other node may have the latest results.
  send_backup(context_, run_, log_.get_stored().slice_index(), log_.get_stored().results());
  pb::Envelope message;
  message.mutable_blob_search()->mutable_digests()->Assign(digests.begin(), digests.end());
  const auto handle_reply = [this, digests](const pb::Envelope* reply) {
    if (!reply) return;
    const auto& listed_digests = reply->blob_search().digests();
    const std::set<Digest> present_digests(listed_digests.begin(), listed_digests.end());
    is_confirmed_ = true;
    for (const Digest& digest : digests) {
      if (present_digests.contains(digest)) continue;
      is_confirmed_ = false;
      exchange_.send_blob(reply->sender_address(), digest);
    }
  };
  context_.messenger.call(owner_.get_name(), std::move(message), guard_->wrap(handle_reply));
}

}  // namespace parareal
