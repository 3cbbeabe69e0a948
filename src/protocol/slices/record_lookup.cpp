#include "protocol/slices/record_lookup.h"

#include <algorithm>
#include <array>

#include "protocol/slices/saved_blobs.h"

namespace parareal {
namespace {

// Repairs move the copies.
constexpr Intervals kRefreshPeriod{5};
constexpr Intervals kAnswerLifetime{kRefreshPeriod.count + kRetryPeriod.count + kCallTimeout.count};

}  // namespace

bool RecordLookup::poll_answer() {
  if (!round_ && context_.runtime.has_elapsed(answered_at_, kRefreshPeriod)) start_round();
  return !context_.runtime.has_elapsed(answered_at_, kAnswerLifetime);
}

void RecordLookup::expire_answer() {
  round_.reset();
  answered_at_ = kDistantPast;
}

bool RecordLookup::contradicts(const pb::Certificate& certificate) const {
  const auto entry = answer_.slices.find(slice_index_);
  return entry != answer_.slices.end() &&
         std::ranges::any_of(
             std::array{BlobRole::kStartState, BlobRole::kOutput, BlobRole::kDiagnostics},
             [&](BlobRole role) {
               return get_blob(entry->second.certificate(), role).digest() !=
                      get_blob(certificate, role).digest();
             });
}

std::optional<pb::LinkHistory> RecordLookup::find_predecessor_history() const {
  const auto entry = answer_.slices.find(slice_index_ - 1);
  pb::LinkHistory history;
  if (entry == answer_.slices.end() ||
      !history.ParseFromString(entry->second.checkpoint().link_history()) ||
      history.messages().empty()) {
    return std::nullopt;
  }
  return history;
}

std::vector<std::string> RecordLookup::list_copy_names(const Digest& digest) const {
  std::vector<std::string> names;
  for (const auto& [slice_index, slice] : answer_.slices) {
    for (const BlobRole role : list_blob_roles(slice)) {
      if (get_blob(slice, role).digest() != digest) continue;
      for (const pb::NodeReference& copy : get_copies(slice, role)) {
        if (std::ranges::count(names, copy.name()) == 0) names.push_back(copy.name());
      }
    }
  }
  return names;
}

void RecordLookup::start_round() {
  const std::vector<std::string> names = run_.get_holder_names();
  round_ = std::make_unique<Round>();
  round_->pending_count = names.size();
  round_->missing_reply_count = run_.get_holders().size() / 2 + 1;
  if (names.empty()) return finish_round();
  pb::Envelope message = run_.make_envelope(slice_index_);
  message.mutable_run_query()->set_include_saved_slices(true);
  const auto handler = round_->guard.wrap(std::bind_front(&RecordLookup::handle_reply, this));
  for (const std::string& name : names) context_.messenger.call(name, message, handler);
}

void RecordLookup::handle_reply(const pb::Envelope* reply) {
  if (reply) {
    run_.merge_progress(reply->progress());
    const pb::RunInformation& information = reply->run_information();
    for (const pb::SavedSlice& slice : information.saved_slices()) {
      pb::SavedSlice& known = round_->answer.slices[slice.certificate().slice_index()];
      if (slice.revision() > known.revision()) known = slice;
    }
    round_->answer.has_caught_up_holder |= information.is_record_caught_up();
    round_->missing_reply_count -= information.is_record_caught_up();
  }
  if (--round_->pending_count == 0 || round_->missing_reply_count == 0) finish_round();
}

void RecordLookup::finish_round() {
  answer_ = std::move(round_->answer);
  round_.reset();
  answered_at_ = context_.runtime.get_time();
  change_call_.request();
}

}  // namespace parareal
