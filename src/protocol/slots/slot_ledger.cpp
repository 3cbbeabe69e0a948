#include "protocol/slots/slot_ledger.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "common/limits.h"
#include "protocol/core/task_properties.h"
#include "protocol/slots/run_demands.h"

namespace parareal {
namespace {

// A heartbeat carries about this many periodic publications.
constexpr double kDemandCountPerHeartbeat = 10;
// A demand is forgotten after this many missed publications.
constexpr double kExpiryPeriodCount = 10;

bool is_valid_demand(const pb::SlotDemand& demand) {
  const auto is_amount = [](float value) { return std::isfinite(value) && value >= 0; };
  const auto is_index = [](int value) { return value >= 0 && value <= kMaxSliceCount; };
  const pb::GangUsage& usage = demand.gang_usage();
  const pb::GangRole& role = demand.role();
  return is_valid_run_id(demand.run_id()) && demand.max_gang_size() >= 0 &&
         role.begin_index() < std::max(role.end_index(), 1) &&
         std::ranges::all_of(
             std::array{demand.fine_solve_us(), demand.gang_work(), demand.task_work(),
                        demand.unsaved_task_work(), usage.wasted_slot_us(),
                        usage.slot_us_per_work(), usage.mean_size()},
             is_amount) &&
         std::ranges::all_of(std::array{role.begin_index(), role.end_index(), demand.saved_count(),
                                        demand.claim_slice_index(), demand.open_task_count()},
                             is_index);
}

auto get_order(const pb::SlotDemand& demand) {
  return std::tuple(demand.epoch(), -demand.claim_slice_index(),
                    std::string_view(demand.leader_name()), demand.sequence());
}

}  // namespace

uint32_t compute_short_hash(const std::string& name) {
  return static_cast<uint32_t>(compute_hash(name));
}

SlotLedger::SlotLedger(NodeContext& context, const Neighbours& neighbours)
    : context_(context),
      neighbours_(neighbours),
      send_call_(context.runtime, [this] { send_urgent_changes(); }) {
  context.messenger.set_handler(pb::Envelope::kSlotDemands, [this](const pb::Envelope& message) {
    for (const pb::SlotDemand& demand : message.slot_demands().demands())
      merge(demand, /*is_urgent=*/!message.slot_demands().is_release_notice());
    if (!message.slot_demands().is_release_notice()) return;
    view_.reset();
    listener_();
  });
}

const pb::SlotDemand* SlotLedger::find(const GangKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second.demand;
}

std::vector<const pb::SlotDemand*> SlotLedger::list_demands(const std::string& run_id) const {
  std::vector<const pb::SlotDemand*> demands;
  for (auto entry = entries_.lower_bound(GangKey(run_id));
       entry != entries_.end() && entry->first.run_id == run_id; ++entry) {
    demands.push_back(&entry->second.demand);
  }
  return demands;
}

bool SlotLedger::is_obsolete(const GangKey& key) const {
  const pb::SlotDemand* chain = key.is_chain() ? nullptr : find(GangKey(key.run_id));
  return (chain && key.end_index <= chain->saved_count()) || context_.catalog.has_ended(key.run_id);
}

void SlotLedger::merge(const pb::SlotDemand& demand, bool is_urgent) {
  if (!is_valid_demand(demand)) return;
  const GangKey key(demand.run_id(), demand.role());
  const pb::SlotDemand* known = find(key);
  if ((known && get_order(demand) <= get_order(*known)) || is_obsolete(key)) return;
  if (known) count_members(*known, -1);
  count_members(demand, 1);
  Entry& entry = entries_[key];
  entry.demand = demand;
  entry.changed_at = context_.runtime.get_time();
  if (is_urgent || !known || demand.leader_name() == context_.runtime.get_name()) view_.reset();
  (is_urgent ? urgent_keys_ : changed_keys_).insert(key);
  if (is_urgent) send_call_.request();
}

void SlotLedger::send_demand(const GangKey& key, const std::string& node_name) const {
  const pb::SlotDemand* demand = find(key);
  if (!demand) return;
  pb::Envelope message;
  *message.mutable_slot_demands()->add_demands() = *demand;
  context_.messenger.send(node_name, std::move(message));
}

void SlotLedger::announce_release(const GangKey& key) {
  const pb::SlotDemand* demand = find(key);
  if (!demand) return;
  get_view();
  std::set<std::string> leader_names;
  for (const auto& [other_key, entry] : entries_) {
    if (entry.grant > entry.demand.member_node_hashes_size())
      leader_names.insert(entry.demand.leader_name());
  }
  pb::Envelope message;
  *message.mutable_slot_demands()->add_demands() = *demand;
  message.mutable_slot_demands()->set_is_release_notice(true);
  for (const std::string& name : leader_names) context_.messenger.send(name, message);
}

Intervals SlotLedger::get_publication_period() const {
  return {std::max(2.0, entries_.size() / kDemandCountPerHeartbeat)};
}

int SlotLedger::get_grant(const GangKey& key) {
  const Entry& entry = entries_.at(key);
  if (entry.demand.max_gang_size() == 0) return 0;
  get_view();
  return entry.grant;
}

double SlotLedger::get_task_share(const std::string& run_id) {
  return get_view().runs[run_id].share.task_slot_count;
}

bool SlotLedger::has_slots_to_split_tasks(const std::string& run_id) {
  View& view = get_view();
  const RunView& run = view.runs[run_id];
  return run.share.segment_slot_count + run.share.task_slot_count + view.idle_slot_count >=
         std::max(std::min<double>(run.open_task_count, run.task_work / kTailSolveCount), 1.0);
}

bool SlotLedger::has_priority_above(pb::Priority priority) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return get_priority_rank(entry.second.demand.priority()) < get_priority_rank(priority);
  });
}

bool SlotLedger::has_unmet_grant_above(pb::Priority priority) {
  if (!has_priority_above(priority)) return false;
  View& view = get_view();
  double used_count = 0;
  for (const auto& [key, entry] : entries_) {
    const pb::SlotDemand& demand = entry.demand;
    const bool is_above = get_priority_rank(demand.priority()) < get_priority_rank(priority);
    used_count += is_above ? entry.grant : demand.member_node_hashes_size();
    if (!is_above || !key.is_chain()) continue;
    const SlotShare& share = view.runs[key.run_id].share;
    used_count += share.task_slot_count + demand.is_chain_unsplit() * share.chain_slot_count;
  }
  return used_count > view.slot_count;
}

std::string SlotLedger::find_blocking_run(const std::string& run_id, pb::Priority priority) const {
  std::string best_id;
  std::pair best_rank(get_priority_rank(priority), 1);
  for (const auto& [key, entry] : entries_) {
    const std::pair rank(get_priority_rank(entry.demand.priority()),
                         -entry.demand.member_node_hashes_size());
    if (key.run_id == run_id || rank >= best_rank) continue;
    best_rank = rank;
    best_id = key.run_id;
  }
  return best_id;
}

int SlotLedger::count_free_slots(const pb::Member& member, const pb::SlotDemand* ignored) const {
  const uint32_t hash = compute_short_hash(member.name());
  const auto count = member_counts_.find(hash);
  const int slot_count = member.process().solve_slot_count();
  if (count == member_counts_.end()) return slot_count;
  return slot_count - count->second +
         (ignored ? std::ranges::count(ignored->member_node_hashes(), hash) : 0);
}

CostSnapshot SlotLedger::make_cost_snapshot(const LoadTable& loads) const {
  CostSnapshot snapshot;
  for (const auto& [key, entry] : entries_) {
    if (key.is_chain()) {
      snapshot.demands.emplace(key.run_id, entry.demand);
    } else {
      snapshot.segment_demands[key.run_id].push_back(entry.demand);
    }
  }
  snapshot.transfer_bytes_per_s = context_.transfer_rate.get_bytes_per_s();
  double slot_count = 0;
  double total_speed = 0;
  for (const pb::Member* member : context_.membership.get_roster()) {
    const double ratio = loads.get_sample(*member).solve_time_ratio();
    if (!context_.membership.is_eligible(member->name()) || !std::isfinite(ratio) || ratio < 1)
      continue;
    slot_count += member->process().solve_slot_count();
    total_speed += member->process().solve_slot_count() / ratio;
  }
  if (total_speed > 0) snapshot.mean_solve_time_ratio = slot_count / total_speed;
  return snapshot;
}

void SlotLedger::write_heartbeat(pb::Heartbeat& heartbeat) {
  if (context_.runtime.restart_if_elapsed(heartbeat_time_, kRetryPeriod)) {
    heartbeat_demands_ = take_demands(changed_keys_);
  }
  if (!heartbeat_demands_.demands().empty()) *heartbeat.mutable_demands() = heartbeat_demands_;
}

void SlotLedger::read_heartbeat(const pb::Heartbeat& heartbeat) {
  for (const pb::SlotDemand& demand : heartbeat.demands().demands())
    merge(demand, /*is_urgent=*/false);
}

void SlotLedger::handle_tick() {
  view_.reset();
  const Intervals lifetime{kExpiryPeriodCount * get_publication_period().count};
  if (!context_.runtime.restart_if_elapsed(swept_at_, {lifetime.count / 100})) return;
  std::erase_if(entries_, [&](const auto& entry) {
    const bool has_expired =
        is_obsolete(entry.first) || context_.runtime.has_elapsed(entry.second.changed_at, lifetime);
    if (has_expired) count_members(entry.second.demand, -1);
    return has_expired;
  });
}

SlotLedger::View& SlotLedger::get_view() {
  if (view_) return *view_;
  std::vector<RunRequests> runs;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const std::vector<const pb::SlotDemand*> demands = list_demands(entry->first.run_id);
    runs.push_back(make_run_requests(demands));
    std::advance(entry, demands.size());
  }
  View& view = view_.emplace(View());
  view.idle_slot_count = view.slot_count = count_usable_slots();
  const std::vector<RunGrants> grants = allocate_slots(runs, view.slot_count);
  auto entry = entries_.begin();
  for (size_t index = 0; index < runs.size(); ++index) {
    const std::string& run_id = entry->first.run_id;
    view.runs[run_id] = {
        grants[index].share,
        runs[index].tasks.max_count + static_cast<int>(runs[index].segments.size()),
        std::max(runs[index].tasks.work, get_segment_work(runs[index]))};
    view.idle_slot_count -= grants[index].share.get_total();
    auto segment_count = grants[index].segment_slot_counts.begin();
    for (; entry != entries_.end() && entry->first.run_id == run_id; ++entry) {
      entry->second.grant = entry->first.is_chain() ? grants[index].chain_slot_count : 0;
      if (is_active_segment(entry->second.demand)) entry->second.grant = *segment_count++;
    }
  }
  const std::vector<double> times_us = compute_work_times_us(runs);
  view.horizon_us = std::reduce(times_us.begin(), times_us.end()) / std::max(view.slot_count, 1);
  return view;
}

// A slot that is granted but cannot be recruited would keep an urgent gang waiting.
int SlotLedger::count_usable_slots() const {
  int slot_count = 0;
  for (const pb::Member* member : context_.membership.get_roster()) {
    const auto& faults = member->process().model_faults();
    const bool is_usable =
        faults.empty() ? context_.membership.is_eligible(member->name())
                       : context_.membership.can_compute(member->name(), faults[0].model_id());
    if (is_usable) slot_count += member->process().solve_slot_count();
  }
  return slot_count;
}

void SlotLedger::count_members(const pb::SlotDemand& demand, int increment) {
  for (const uint32_t hash : demand.member_node_hashes()) {
    member_counts_[hash] += increment;
    if (member_counts_[hash] == 0) member_counts_.erase(hash);
  }
}

pb::SlotDemands SlotLedger::take_demands(std::set<GangKey>& keys) const {
  pb::SlotDemands demands;
  for (const GangKey& key : std::exchange(keys, {})) {
    if (const pb::SlotDemand* demand = find(key)) *demands.add_demands() = *demand;
  }
  return demands;
}

void SlotLedger::send_urgent_changes() {
  pb::Envelope message;
  *message.mutable_slot_demands() = take_demands(urgent_keys_);
  for (const std::string& name : neighbours_.get_live_names())
    context_.messenger.send(name, message);
  listener_();
}

}  // namespace parareal
