#include "protocol/gossip/failure_sweep.h"

#include <algorithm>
#include <ranges>

namespace parareal {
namespace {

// Each probe costs a handshake, so the window grows only while none of its nodes answers. The third
// one has 1,024 nodes.
constexpr size_t kInitialWindowSize = 4;
constexpr size_t kWindowGrowthFactor = 16;
// By then the survivors have chosen each other as neighbours.
constexpr Intervals kSurvivorContactTime{15};
constexpr int kMinContactCount = 8;

}  // namespace

void FailureSweep::record_contact(const std::string& name) {
  const Runtime& runtime = context_.runtime;
  // The probes may have failed because of this node's own link.
  if (runtime.has_elapsed(last_contact_time_, kRefutationTimeout)) probe_times_.clear();
  last_contact_time_ = runtime.get_time();
  context_.membership.set_isolated(false);
  contact_times_[name] = runtime.get_time();
}

std::vector<std::string> FailureSweep::list_responsive_names() const {
  std::vector<std::string> names;
  for (const std::string& name : std::views::keys(contact_times_)) {
    const pb::Member* member = context_.membership.find(name);
    if (member && !is_suspected_or_removed(*member)) names.push_back(name);
  }
  return names;
}

bool FailureSweep::has_swept_recently() const {
  return !context_.runtime.has_elapsed(swept_at_, kSurvivorContactTime);
}

std::vector<const pb::Member*> FailureSweep::handle_tick(Duration pause) {
  const Runtime& runtime = context_.runtime;
  std::erase_if(contact_times_, [&](const auto& entry) {
    return runtime.has_elapsed(entry.second, kSuspicionTimeout);
  });
  // A node that misses its ticks is overloaded, and more handshakes would sustain that.
  const bool is_sweeping = pause == Duration(0) && last_contact_time_ != kDistantPast &&
                           !context_.membership.is_isolated() && !find_gap(1).empty();
  if (is_sweeping) swept_at_ = runtime.get_time();
  const bool should_probe =
      has_swept_recently() && runtime.restart_if_elapsed(probed_at_, kRetryPeriod);
  std::vector<const pb::Member*> members;
  if (is_sweeping) {
    if (should_probe && find_gap(window_size_ + 1).size() > window_size_)
      window_size_ = std::max(kInitialWindowSize, window_size_ * kWindowGrowthFactor);
    members = find_gap(window_size_);
    check_timeouts(members);
  } else {
    window_size_ = 0;
    probe_times_.clear();
  }
  if (!should_probe) return {};
  add_survivors(members);
  return members;
}

// They show that this node's own link works, and replace its dead neighbours.
void FailureSweep::add_survivors(std::vector<const pb::Member*>& members) {
  std::vector<std::string> names = list_responsive_names();
  const size_t neighbour_count =
      std::erase_if(names, std::bind_front(&Neighbours::contains, &neighbours_));
  if (neighbour_count >= kMinContactCount) return;
  const size_t missing_count = kMinContactCount - neighbour_count;
  for (const std::string& name : names | std::views::take(missing_count)) {
    members.push_back(context_.membership.find(name));
  }
  // A sweep finds only survivors that are near on the ring, among which a rumor needs many hops.
  std::vector<const pb::Member*> candidates = context_.membership.get_nodes();
  std::erase_if(candidates, [&](const pb::Member* member) {
    return member->process().is_suspected() || member == &context_.membership.get_self();
  });
  for (size_t count = 0; count < missing_count && !candidates.empty(); ++count) {
    const auto candidate = candidates.begin() + context_.runtime.pick_index(candidates.size());
    members.push_back(*candidate);
    candidates.erase(candidate);
  }
}

void FailureSweep::check_timeouts(const std::vector<const pb::Member*>& probed_members) {
  const Runtime& runtime = context_.runtime;
  const bool has_contact = !runtime.has_elapsed(last_contact_time_, kRefutationTimeout);
  const auto previous_times = std::exchange(probe_times_, {});
  bool is_isolated = !has_contact && !probed_members.empty();
  for (const pb::Member* member : probed_members) {
    const auto previous = previous_times.find(member->name());
    const Instant time = previous == previous_times.end() ? runtime.get_time() : previous->second;
    is_isolated &= runtime.has_elapsed(time, kFailureTimeout);
    if (has_contact && runtime.has_elapsed(time, kSuspicionTimeout)) {
      neighbours_.suspect(*member);
    } else {
      probe_times_[member->name()] = time;
    }
  }
  context_.membership.set_isolated(is_isolated);
}

bool FailureSweep::is_silent(const std::string& name) const {
  const auto contact = contact_times_.find(name);
  Instant time = contact == contact_times_.end() ? kDistantPast : contact->second;
  // A neighbour that was just chosen neither starts a sweep nor ends one.
  const Neighbour* neighbour = neighbours_.find(name);
  if (neighbour && (neighbour->has_sent_heartbeat || window_size_ == 0))
    time = std::max(time, neighbour->last_contact_time);
  return context_.runtime.has_elapsed(time, kSuspicionTimeout);
}

std::vector<const pb::Member*> FailureSweep::find_gap(size_t max_size) const {
  std::vector<const pb::Member*> members;
  for (const std::string& name : neighbours_.get_successor_names()) {
    const pb::Member* member = context_.membership.find(name);
    if (!member || is_suspected_or_removed(*member)) continue;
    if (members.size() == max_size || !is_silent(name)) break;
    members.push_back(member);
  }
  return members;
}

}  // namespace parareal
