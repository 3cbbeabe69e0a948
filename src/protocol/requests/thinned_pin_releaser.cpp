#include "protocol/requests/thinned_pin_releaser.h"

#include <algorithm>
#include <ranges>

#include "protocol/requests/request_router.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

constexpr int kMaxConcurrentReadCount = 4;

}  // namespace

ThinnedPinReleaser::ThinnedPinReleaser(NodeContext& context, BlobTable& blobs, BlobRestorer& copies)
    : context_(context), blobs_(blobs) {
  // A compute node's disk is a cache.
  if (context.runtime.is_compute_node()) return;
  for (const std::string& run_id : blobs.list_pinning_run_ids()) {
    if (is_thinned_and_complete(run_id)) {
      background_run_ids_.insert(run_id);
      enqueued_counts_[run_id] = context.catalog.get_thinned_slice_count(run_id);
    } else if (!context.catalog.has_ended(run_id)) {
      for (const Digest& digest : blobs.list_pinned_digests(run_id))
        last_slice_indexes_[run_id][digest] = kUnknownSliceIndex;
    }
  }
  context.catalog.add_summary_listener(std::bind_front(&ThinnedPinReleaser::handle_summary, this));
  copies.set_request_listener(std::bind_front(&ThinnedPinReleaser::handle_request, this));
  // A repair that began before the thinning may still store a released state.
  blobs.add_pin_listener([this](const std::string& run_id) {
    if (is_thinned_and_complete(run_id)) pending_run_ids_.insert(run_id);
  });
}

void ThinnedPinReleaser::handle_request(const std::string& run_id, const pb::CopyRequest& request) {
  if (request.submission_id() != 0 || context_.catalog.has_ended(run_id)) return;
  int& index = last_slice_indexes_[run_id][request.digest()];
  index = std::max(index, request.slice_index());
}

void ThinnedPinReleaser::handle_summary(const pb::RunSummary& summary) {
  const std::string& run_id = summary.run_id();
  const int thinned_count = context_.catalog.get_thinned_slice_count(run_id);
  if (!is_thinned_and_complete(run_id)) {
    enqueued_counts_.erase(run_id);
  } else if (!blobs_.list_pinned_digests(run_id).empty() &&
             std::exchange(enqueued_counts_[run_id], thinned_count) != thinned_count) {
    pending_run_ids_.insert(run_id);
  }
  const auto indexes = last_slice_indexes_.find(run_id);
  if (indexes == last_slice_indexes_.end()) return;
  if (thinned_count > 0 && std::ranges::any_of(std::views::values(indexes->second),
                                               [&](int index) { return index <= thinned_count; })) {
    pending_run_ids_.insert(run_id);
  } else if (context_.catalog.has_ended(run_id)) {
    last_slice_indexes_.erase(indexes);
  }
}

bool ThinnedPinReleaser::is_thinned_and_complete(const std::string& run_id) const {
  return context_.catalog.get_thinned_slice_count(run_id) > 0 &&
         context_.catalog.find(run_id)->state() == pb::RUN_STATE_COMPLETE;
}

void ThinnedPinReleaser::handle_tick() {
  if (!context_.is_ready) return;
  while (read_count_ < kMaxConcurrentReadCount && !pending_run_ids_.empty()) {
    read_record(pending_run_ids_.extract(pending_run_ids_.begin()).value());
  }
  if (read_count_ > 0 || background_run_ids_.empty() ||
      !context_.runtime.restart_if_elapsed(background_read_at_, kRetryPeriod)) {
    return;
  }
  auto entry = background_run_ids_.upper_bound(last_background_run_id_);
  if (entry == background_run_ids_.end()) entry = background_run_ids_.begin();
  last_background_run_id_ = background_run_ids_.extract(entry).value();
  read_record(last_background_run_id_);
}

void ThinnedPinReleaser::read_record(const std::string& run_id) {
  if (context_.catalog.get_thinned_slice_count(run_id) == 0) return;
  pb::ClientRequest request;
  request.mutable_get_run()->set_include_job(true);
  request.mutable_get_run()->set_include_slices(true);
  const auto handle_response = [this, run_id](const pb::ClientResponse& response) {
    --read_count_;
    if (response.error_code() == 0) return release_pins(response.run());
    background_run_ids_.insert(run_id);
  };
  ++read_count_;
  route_request(context_, run_id, request, guard_.wrap(handle_response));
}

void ThinnedPinReleaser::release_pins(const pb::RunStatus& run) {
  std::map<Digest, int>& indexes = last_slice_indexes_[run.run_id()];
  for (const Digest& digest : list_released_digests(run)) {
    const auto index = indexes.find(digest);
    if (run.slices_size() == run.slice_count() ||
        (index != indexes.end() && index->second < run.slices_size())) {
      blobs_.release_thinned_pin(run.run_id(), digest);
      if (index != indexes.end()) indexes.erase(index);
    }
  }
  std::erase_if(indexes,
                [&](const auto& entry) { return entry.second < run.thinned_slice_count(); });
  const bool has_ended = run.state() != pb::RUN_STATE_RUNNING;
  if (indexes.empty() || has_ended) last_slice_indexes_.erase(run.run_id());
}

}  // namespace parareal
