#include "protocol/gossip/load_table.h"

#include <algorithm>
#include <cmath>

#include "protocol/placement/placement.h"

namespace parareal {
namespace {

constexpr size_t kRandomSampleCount = 2;
// For one heartbeat interval, a rumor is in one of this many heartbeats: about 5 of 16.
constexpr size_t kRumorStride = 3;
constexpr size_t kMaxRumorCount = 192;
constexpr double kSignificantLoadChange = 0.2;
constexpr double kSignificantSolveTimeRatioChange = 0.15;
constexpr int kMaxUnreachableNameCount = 16;
// The weight of one tick in the moving average of the load.
constexpr double kLoadSmoothing = 0.05;

bool differs_significantly(const pb::LoadSample& sample, const pb::LoadSample& previous) {
  return sample.incarnation() != previous.incarnation() ||
         std::abs(sample.load() - previous.load()) > kSignificantLoadChange ||
         std::abs(sample.solve_time_ratio() - previous.solve_time_ratio()) >
             kSignificantSolveTimeRatioChange * previous.solve_time_ratio() ||
         !std::ranges::equal(sample.task_run_hashes(), previous.task_run_hashes()) ||
         !std::ranges::equal(sample.unreachable_names(), previous.unreachable_names());
}

}  // namespace

LoadTable::LoadTable(NodeContext& context)
    : context_(context), entries_(1), entry_indexes_{{context.runtime.get_name(), 0}} {
  record_own_load(0, 0);
}

pb::LoadSample LoadTable::get_sample(const pb::Member& member) const {
  const auto index = entry_indexes_.find(member.name());
  if (index != entry_indexes_.end() &&
      entries_[index->second].sample.incarnation() >= member.process().incarnation()) {
    return entries_[index->second].sample;
  }
  pb::LoadSample sample;
  sample.set_free_disk_bytes(member.process().initial_free_disk_bytes());
  return sample;
}

int LoadTable::count_tasks(uint32_t run_hash) const {
  int task_count = 0;
  for (const Entry& entry : entries_) {
    const int count = std::ranges::count(entry.sample.task_run_hashes(), run_hash);
    if (count > 0 && context_.membership.is_alive(entry.sample.node_name())) task_count += count;
  }
  return task_count;
}

void LoadTable::record_task_run_hashes(const std::vector<uint32_t>& hashes) {
  entries_[0].sample.mutable_task_run_hashes()->Assign(hashes.begin(), hashes.end());
}

void LoadTable::record_own_load(double busy_fraction, double solve_time_ratio) {
  pb::LoadSample& sample = entries_[0].sample;
  sample.set_node_name(context_.runtime.get_name());
  sample.set_incarnation(context_.membership.get_self().process().incarnation());
  sample.set_sequence(sample.sequence() + 1);
  sample.set_load(sample.load() + kLoadSmoothing * (busy_fraction - sample.load()));
  sample.set_solve_time_ratio(solve_time_ratio);
  sample.set_free_disk_bytes(context_.runtime.get_environment().get_free_disk_bytes());
}

void LoadTable::record_unreachable_names(const std::set<std::string>& names) {
  pb::LoadSample& sample = entries_[0].sample;
  sample.clear_unreachable_names();
  for (const std::string& name : names) {
    if (sample.unreachable_names_size() == kMaxUnreachableNameCount) break;
    sample.add_unreachable_names(name);
  }
}

void LoadTable::remove_forgotten_nodes() {
  const Membership& membership = context_.membership;
  const uint64_t count = membership.get_forgotten_node_count();
  if (std::exchange(forgotten_node_count_, count) == count) return;
  std::vector<size_t> erased_indexes;
  std::erase_if(entry_indexes_, [&](const auto& entry) {
    if (membership.find(entry.first)) return false;
    erased_indexes.push_back(entry.second);
    return true;
  });
  if (!erased_indexes.empty()) rumors_.clear();
  std::ranges::sort(erased_indexes, std::greater());
  for (const size_t index : erased_indexes) {
    if (index + 1 < entries_.size()) {
      entries_[index] = std::move(entries_.back());
      entry_indexes_[entries_[index].sample.node_name()] = index;
    }
    entries_.pop_back();
  }
}

void LoadTable::add_samples(pb::Heartbeat& heartbeat) {
  Runtime& runtime = context_.runtime;
  *heartbeat.add_loads() = entries_[0].sample;
  // In a full mesh every node hears every sample from its origin.
  if (context_.membership.count_members() <= kMaxFullMeshSize) return;
  const Intervals rumor_lifetime{kRetryPeriod.count + kTickPeriod.count / 2};
  while (!rumors_.empty() && runtime.has_elapsed(rumors_.front().received_at, rumor_lifetime)) {
    rumors_.pop_front();
  }
  for (size_t index = runtime.pick_index(kRumorStride); index < rumors_.size();
       index += kRumorStride) {
    *heartbeat.add_loads() = entries_[rumors_[index].entry_index].sample;
  }
  // A shared cursor would give a neighbour the same samples whenever its period divides a round.
  const size_t first_index = runtime.pick_index(entries_.size());
  for (size_t offset = 0; offset < std::min(kRandomSampleCount, entries_.size()); ++offset) {
    *heartbeat.add_loads() = entries_[(first_index + offset) % entries_.size()].sample;
  }
}

void LoadTable::merge_samples(const pb::Heartbeat& heartbeat) {
  for (const pb::LoadSample& sample : heartbeat.loads()) {
    auto index = entry_indexes_.find(sample.node_name());
    if (index == entry_indexes_.end()) {
      if (!context_.membership.find(sample.node_name())) continue;
      index = entry_indexes_.emplace(sample.node_name(), entries_.size()).first;
      entries_.emplace_back().sample.set_node_name(sample.node_name());
    }
    Entry& entry = entries_[index->second];
    if (index->second == 0 || std::pair(sample.incarnation(), sample.sequence()) <=
                                  std::pair(entry.sample.incarnation(), entry.sample.sequence())) {
      continue;
    }
    entry.sample = sample;
    if (!differs_significantly(sample, entry.rumored_sample)) continue;
    entry.rumored_sample = sample;
    rumors_.push_back({index->second, context_.runtime.get_time()});
    if (rumors_.size() > kMaxRumorCount) rumors_.pop_front();
  }
}

}  // namespace parareal
