#include "protocol/gossip/load_table.h"

#include <algorithm>

namespace parareal {
namespace {

constexpr size_t kRelayedSampleCount = 6;
// The weight of one tick in the moving average of the load.
constexpr double kLoadSmoothing = 0.05;

}  // namespace

LoadTable::LoadTable(NodeContext& context)
    : context_(context), samples_(1), sample_indexes_{{context.runtime.get_name(), 0}} {
  record_own_load(0, 0);
}

pb::LoadSample LoadTable::get_sample(const pb::Member& member) const {
  const auto index = sample_indexes_.find(member.name());
  if (index != sample_indexes_.end() &&
      samples_[index->second].incarnation() >= member.process().incarnation()) {
    return samples_[index->second];
  }
  pb::LoadSample sample;
  sample.set_free_disk_bytes(member.process().initial_free_disk_bytes());
  return sample;
}

void LoadTable::record_own_load(double busy_fraction, double solve_time_ratio) {
  pb::LoadSample& sample = samples_[0];
  sample.set_node_name(context_.runtime.get_name());
  sample.set_incarnation(context_.membership.get_self().process().incarnation());
  sample.set_sequence(sample.sequence() + 1);
  sample.set_load(sample.load() + kLoadSmoothing * (busy_fraction - sample.load()));
  sample.set_solve_time_ratio(solve_time_ratio);
  sample.set_free_disk_bytes(context_.runtime.get_environment().get_free_disk_bytes());
}

void LoadTable::add_samples(pb::Heartbeat& heartbeat) {
  *heartbeat.add_loads() = samples_[0];
  // In a full mesh every node hears every sample from its origin.
  if (context_.membership.get_table().get_entries().size() <= 2 * kRelayedSampleCount) return;
  for (size_t count = 0; count < std::min(kRelayedSampleCount, samples_.size()); ++count) {
    *heartbeat.add_loads() = samples_[relayed_count_++ % samples_.size()];
  }
}

void LoadTable::merge_samples(const pb::Heartbeat& heartbeat) {
  for (const pb::LoadSample& sample : heartbeat.loads()) {
    const auto index = sample_indexes_.find(sample.node_name());
    if (index == sample_indexes_.end()) {
      if (!context_.membership.find(sample.node_name())) continue;
      sample_indexes_[sample.node_name()] = samples_.size();
      samples_.push_back(sample);
      continue;
    }
    pb::LoadSample& known = samples_[index->second];
    if (index->second > 0 && std::pair(sample.incarnation(), sample.sequence()) >
                                 std::pair(known.incarnation(), known.sequence())) {
      known = sample;
    }
  }
}

}  // namespace parareal
