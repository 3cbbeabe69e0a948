#include "protocol/demands/demand_table.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace parareal {
namespace {

// A heartbeat carries about this many periodic publications.
constexpr double kDemandCountPerHeartbeat = 10;
// A demand is forgotten after this many missed publications.
constexpr double kExpiryPeriodCount = 10;

bool is_valid_demand(const pb::RunDemand& demand) {
  const auto is_amount = [](float value) { return std::isfinite(value) && value >= 0; };
  const pb::GangUsage& usage = demand.gang_usage();
  return is_valid_run_id(demand.run_id()) && is_amount(demand.fine_solve_us()) &&
         is_amount(demand.gang_work()) && is_amount(demand.task_work()) &&
         is_amount(demand.unsaved_task_work()) && is_amount(usage.wasted_slot_us()) &&
         is_amount(usage.slot_us_per_work()) && is_amount(usage.mean_size()) &&
         demand.claim_slice_index() >= 0 && demand.max_gang_size() >= 0 &&
         demand.open_slice_count() >= 0;
}

auto get_order(const pb::RunDemand& demand) {
  return std::tuple(demand.epoch(), -demand.claim_slice_index(),
                    std::string_view(demand.leader_name()), demand.sequence());
}

}  // namespace

uint32_t compute_short_hash(const std::string& name) {
  return static_cast<uint32_t>(compute_hash(name));
}

DemandTable::DemandTable(NodeContext& context, const Neighbours& neighbours)
    : context_(context),
      neighbours_(neighbours),
      send_call_(context.runtime, [this] { send_urgent_changes(); }) {
  context.messenger.set_handler(pb::Envelope::kRunDemands, [this](const pb::Envelope& message) {
    for (const pb::RunDemand& demand : message.run_demands().demands())
      merge(demand, /*is_urgent=*/true);
  });
}

const pb::RunDemand* DemandTable::find(const std::string& run_id) const {
  const auto entry = entries_.find(run_id);
  return entry == entries_.end() ? nullptr : &entry->second.demand;
}

void DemandTable::merge(const pb::RunDemand& demand, bool is_urgent) {
  if (!is_valid_demand(demand)) return;
  const pb::RunDemand* known = find(demand.run_id());
  if ((known && get_order(demand) <= get_order(*known)) ||
      context_.catalog.has_ended(demand.run_id()))
    return;
  if (known) count_members(*known, -1);
  count_members(demand, 1);
  entries_[demand.run_id()] = {demand, context_.runtime.get_time()};
  if (is_urgent || !known || demand.leader_name() == context_.runtime.get_name()) view_.reset();
  (is_urgent ? urgent_run_ids_ : changed_run_ids_).insert(demand.run_id());
  if (is_urgent) send_call_.request();
}

void DemandTable::send_demand(const std::string& run_id, const std::string& node_name) const {
  const pb::RunDemand* demand = find(run_id);
  if (!demand) return;
  pb::Envelope message;
  *message.mutable_run_demands()->add_demands() = *demand;
  context_.messenger.send(node_name, std::move(message));
}

Intervals DemandTable::get_publication_period() const {
  return {std::max(2.0, entries_.size() / kDemandCountPerHeartbeat)};
}

bool DemandTable::has_priority_above(pb::Priority priority) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return get_priority_rank(entry.second.demand.priority()) < get_priority_rank(priority);
  });
}

int DemandTable::count_free_slots(const pb::Member& member,
                                  const std::string& ignored_run_id) const {
  const uint32_t hash = compute_short_hash(member.name());
  const auto count = member_counts_.find(hash);
  const int slot_count = member.process().solve_slot_count();
  if (count == member_counts_.end()) return slot_count;
  const pb::RunDemand* ignored = find(ignored_run_id);
  return slot_count - count->second +
         (ignored ? std::ranges::count(ignored->member_node_hashes(), hash) : 0);
}

CostSnapshot DemandTable::make_cost_snapshot(const LoadTable& loads) const {
  CostSnapshot snapshot;
  for (const auto& [run_id, entry] : entries_) snapshot.demands.emplace(run_id, entry.demand);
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

void DemandTable::write_heartbeat(pb::Heartbeat& heartbeat) {
  if (context_.runtime.restart_if_elapsed(heartbeat_time_, kRetryPeriod)) {
    heartbeat_demands_ = take_demands(changed_run_ids_);
  }
  if (!heartbeat_demands_.demands().empty()) *heartbeat.mutable_demands() = heartbeat_demands_;
}

void DemandTable::read_heartbeat(const pb::Heartbeat& heartbeat) {
  for (const pb::RunDemand& demand : heartbeat.demands().demands())
    merge(demand, /*is_urgent=*/false);
}

void DemandTable::handle_tick() {
  view_.reset();
  const Intervals lifetime{kExpiryPeriodCount * get_publication_period().count};
  std::erase_if(entries_, [&](const auto& entry) {
    const bool has_expired = context_.catalog.has_ended(entry.first) ||
                             context_.runtime.has_elapsed(entry.second.changed_at, lifetime);
    if (has_expired) count_members(entry.second.demand, -1);
    return has_expired;
  });
}

const DemandTable::View& DemandTable::get_view() {
  if (view_) return *view_;
  int slot_count = 0;
  for (const pb::Member* member : context_.membership.get_roster()) {
    if (context_.membership.is_eligible(member->name()))
      slot_count += member->process().solve_slot_count();
  }
  std::vector<const pb::RunDemand*> demands;
  demands.reserve(entries_.size());
  for (const auto& [run_id, entry] : entries_) demands.push_back(&entry.demand);
  const std::vector<SlotShare> shares = allocate_slots(demands, slot_count);
  View view;
  for (size_t index = 0; index < demands.size(); ++index)
    view.shares[demands[index]->run_id()] = shares[index];
  view.horizon_us = compute_total_work_us(demands) / std::max(slot_count, 1);
  return view_.emplace(std::move(view));
}

void DemandTable::count_members(const pb::RunDemand& demand, int increment) {
  for (const uint32_t hash : demand.member_node_hashes()) {
    member_counts_[hash] += increment;
    if (member_counts_[hash] == 0) member_counts_.erase(hash);
  }
}

pb::RunDemands DemandTable::take_demands(std::set<std::string>& run_ids) const {
  pb::RunDemands demands;
  for (const std::string& run_id : std::exchange(run_ids, {})) {
    if (const pb::RunDemand* demand = find(run_id)) *demands.add_demands() = *demand;
  }
  return demands;
}

void DemandTable::send_urgent_changes() {
  pb::Envelope message;
  *message.mutable_run_demands() = take_demands(urgent_run_ids_);
  for (const std::string& name : neighbours_.get_live_names())
    context_.messenger.send(name, message);
  listener_();
}

}  // namespace parareal
