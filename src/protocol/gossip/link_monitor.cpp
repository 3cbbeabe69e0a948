#include "protocol/gossip/link_monitor.h"

#include <algorithm>

namespace parareal {
namespace {

// In timeouts of a bulk probe. At the fast period, a pass needs no more bandwidth than one probe.
constexpr double kFastProbePeriod = 0.5;
constexpr double kRoutineProbePeriod = 7.5;
// Outlasts a burst of transfers, and gives the fast pass time for several links.
constexpr double kConfirmationTime = 3;
// One bad link does not show which of its ends is at fault.
constexpr int kMinBadLinkCount = 2;

bool has_elapsed(const Runtime& runtime, Instant since, double timeout_count) {
  return runtime.get_time() - since >= timeout_count * get_probe_timeout(runtime, Traffic::kBlobs);
}

}  // namespace

void LinkMonitor::handle_tick() {
  const Runtime& runtime = context_.runtime;
  if (!has_elapsed(runtime, checked_at_, kFastProbePeriod)) return;
  checked_at_ = runtime.get_time();
  const size_t relayed_count = context_.messenger.list_relayed_peers().size();
  if (std::exchange(relayed_peer_count_, relayed_count) != relayed_count) start_fast_pass();
  if (fast_probe_count_ > 0 || failing_since_ ||
      has_elapsed(runtime, probed_at_, kRoutineProbePeriod)) {
    probe_next_neighbour();
  }
}

void LinkMonitor::probe_next_neighbour() {
  const std::vector<std::string> names = neighbours_.get_live_names();
  if (names.empty()) return;
  const auto next_name = std::ranges::upper_bound(names, probed_name_);
  probed_name_ = next_name == names.end() ? names.front() : *next_name;
  probed_at_ = context_.runtime.get_time();
  if (fast_probe_count_ > 0) --fast_probe_count_;
  const auto handle_result = [this, name = probed_name_, sent_at = probed_at_](bool has_succeeded) {
    // A failure says nothing about this node if the peer is silent.
    if (has_succeeded || context_.messenger.has_receipt_since(name, sent_at)) {
      record_result(name, has_succeeded);
    }
    update_verdict();
  };
  context_.messenger.send_probe(Traffic::kBlobs, {probed_name_}, handle_result);
}

void LinkMonitor::record_result(const std::string& name, bool is_good) {
  const bool is_expected_good = !context_.membership.get_self().process().has_bad_links();
  bool& was_good = is_good_by_name_.try_emplace(name, is_expected_good).first->second;
  if (std::exchange(was_good, is_good) != is_good) start_fast_pass();
}

void LinkMonitor::update_verdict() {
  const Runtime& runtime = context_.runtime;
  Membership& membership = context_.membership;
  std::erase_if(is_good_by_name_, [&](const auto& entry) {
    return !neighbours_.contains(entry.first) || !membership.is_alive(entry.first);
  });
  const int64_t good_count =
      std::ranges::count_if(is_good_by_name_, [](const auto& entry) { return entry.second; });
  // A peer's own bad links explain a failure, unless no link of this node is good.
  const int64_t bad_count = std::ranges::count_if(is_good_by_name_, [&](const auto& entry) {
    const auto& [name, is_good] = entry;
    return !is_good && (good_count == 0 || !membership.find(name)->process().has_bad_links());
  });
  const bool is_failing = bad_count > good_count && bad_count >= kMinBadLinkCount;
  const bool is_published = membership.get_self().process().has_bad_links();
  if (is_published || !is_failing) {
    failing_since_.reset();
  } else if (!failing_since_) {
    failing_since_ = runtime.get_time();
  }
  const bool has_changed =
      is_published ? !is_failing && good_count > 0
                   : failing_since_ && has_elapsed(runtime, *failing_since_, kConfirmationTime);
  if (!has_changed) return;
  runtime.write_log(LogLevel::kWarning,
                    "has_bad_links={}: {} of {} probed links are broken or slow", is_failing,
                    bad_count, is_good_by_name_.size());
  membership.update_own_process(
      [&](pb::Member::Process& process) { process.set_has_bad_links(is_failing); });
}

}  // namespace parareal
