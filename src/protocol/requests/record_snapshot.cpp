#include "protocol/requests/record_snapshot.h"

#include <map>
#include <memory>
#include <set>

#include "protocol/record/record_state.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

class SnapshotRead : public std::enable_shared_from_this<SnapshotRead> {
 public:
  SnapshotRead(NodeContext& context, pb::RunSummary summary, bool requires_catch_up,
               std::function<void(std::optional<RecordSnapshot>)> handler)
      : context_(context),
        summary_(std::move(summary)),
        requires_catch_up_(requires_catch_up),
        handler_(std::move(handler)) {}

  void advance_calls() {
    // A RecordSync without a register or slices changes no record, and its reply has both.
    pb::Envelope message = make_envelope(summary_.run_id());
    message.mutable_record_sync()->set_is_confirmation(true);
    int answer_count = 0;
    int caught_up_count = 0;
    for (const pb::NodeReference& holder : summary_.holders()) {
      if (!context_.membership.is_alive(holder)) continue;
      answer_count += answering_disk_ids_.contains(holder.disk_id());
      caught_up_count += caught_up_disk_ids_.contains(holder.disk_id());
      if (!called_disk_ids_.insert(holder.disk_id()).second) continue;
      ++pending_count_;
      context_.messenger.call(holder.name(), message,
                              std::bind_front(&SnapshotRead::handle_reply, shared_from_this()));
    }
    const int count = requires_catch_up_ || pending_count_ > 0 ? caught_up_count : answer_count;
    if (count >= get_quorum_size(context_, summary_) &&
        !is_newer_summary(summary_, value_.summary())) {
      RecordSnapshot snapshot{std::move(value_), {}, has_advancing_copy_};
      for (auto& [index, slice] : slices_by_index_) {
        mark_released_states(snapshot.value, slice);
        snapshot.slices.push_back(std::move(slice));
      }
      std::exchange(handler_, nullptr)(std::move(snapshot));
    } else if (lacking_count_ == count_surviving_holders(context_.membership, summary_) &&
               context_.settled_roster.covers_all_retirements()) {
      std::exchange(handler_, nullptr)(RecordSnapshot());
    } else if (pending_count_ == 0) {
      std::exchange(handler_, nullptr)(std::nullopt);
    }
  }

 private:
  void handle_reply(const pb::Envelope* reply) {
    if (!handler_) return;
    --pending_count_;
    if (reply && is_valid_register(reply->record_sync().decided(), summary_.run_id())) {
      merge_replica(reply->sender().disk_id(), reply->record_sync());
    } else if (reply && !reply->rumors().runs().empty()) {
      lacking_count_ += reply->rumors().runs(0).version() == summary_.version();
    }
    advance_calls();
  }

  void merge_replica(uint64_t disk_id, const pb::RecordSync& replica) {
    answering_disk_ids_.insert(disk_id);
    has_advancing_copy_ |= replica.has_advancing_copy();
    if (replica.is_caught_up()) caught_up_disk_ids_.insert(disk_id);
    if (is_newer_summary(replica.decided().summary(), value_.summary())) value_ = replica.decided();
    if (is_newer_summary(value_.summary(), summary_)) summary_ = value_.summary();
    for (const pb::SavedSlice& slice : replica.slices()) {
      pb::SavedSlice& known = slices_by_index_[slice.certificate().slice_index()];
      if (slice.revision() > known.revision()) known = slice;
    }
  }

  NodeContext& context_;
  pb::RunSummary summary_;  // The latest of the catalog's and the holders'.
  const bool requires_catch_up_;
  std::function<void(std::optional<RecordSnapshot>)> handler_;
  pb::Register value_;
  std::map<int, pb::SavedSlice> slices_by_index_;
  std::set<uint64_t> called_disk_ids_;
  std::set<uint64_t> answering_disk_ids_;
  std::set<uint64_t> caught_up_disk_ids_;
  bool has_advancing_copy_ = false;
  int pending_count_ = 0;
  int lacking_count_ = 0;  // Of the holders that know the summary, but have no replica.
};

}  // namespace

void read_record_snapshot(NodeContext& context, const pb::RunSummary& summary,
                          bool requires_catch_up,
                          std::function<void(std::optional<RecordSnapshot>)> handler) {
  std::make_shared<SnapshotRead>(context, summary, requires_catch_up, std::move(handler))
      ->advance_calls();
}

}  // namespace parareal
