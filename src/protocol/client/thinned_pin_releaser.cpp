#include "protocol/client/thinned_pin_releaser.h"

#include "protocol/client/request_router.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

constexpr int kMaxConcurrentReadCount = 4;

}  // namespace

ThinnedPinReleaser::ThinnedPinReleaser(NodeContext& context, BlobTable& blobs)
    : context_(context), blobs_(blobs) {
  for (const std::string& run_id : blobs.list_pinning_run_ids()) {
    if (context_.catalog.is_thinned(run_id)) background_run_ids_.insert(run_id);
  }
  known_run_ids_ = background_run_ids_;
  context.catalog.add_summary_listener([this](const pb::RunSummary& summary) {
    if (!context_.catalog.is_thinned(summary.run_id())) {
      known_run_ids_.erase(summary.run_id());
    } else if (!blobs_.list_pinned_digests(summary.run_id()).empty() &&
               known_run_ids_.insert(summary.run_id()).second) {
      pending_run_ids_.insert(summary.run_id());
    }
  });
  // A repair that began before the thinning may still store a released state.
  blobs.add_pin_listener([this](const std::string& run_id) {
    if (context_.catalog.is_thinned(run_id)) pending_run_ids_.insert(run_id);
  });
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
  if (!context_.catalog.is_thinned(run_id)) return;
  pb::ClientRequest request;
  request.mutable_get_run()->set_include_job(true);
  request.mutable_get_run()->set_include_slices(true);
  const auto handle_response = [this, run_id](const pb::ClientResponse& response) {
    --read_count_;
    if (response.error_code() != 0) background_run_ids_.insert(run_id);
    for (const Digest& digest : list_released_digests(response.run()))
      blobs_.release_thinned_pin(run_id, digest);
  };
  ++read_count_;
  route_request(context_, run_id, request, guard_.wrap(handle_response));
}

}  // namespace parareal
