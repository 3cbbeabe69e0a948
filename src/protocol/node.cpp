#include "protocol/node.h"

#include "common/run_id.h"
#include "protocol/blobs/free_space_publisher.h"
#include "protocol/gangs/slot_lease_table.h"
#include "protocol/gossip/gossip.h"
#include "protocol/record/record_service.h"
#include "protocol/record/roster_handover.h"
#include "protocol/requests/client_service.h"
#include "protocol/requests/copy_releaser.h"
#include "protocol/requests/data_set_maintainer.h"
#include "protocol/requests/departure_service.h"
#include "protocol/requests/input_distribution.h"
#include "protocol/requests/log_keeper.h"
#include "protocol/requests/log_shipper.h"
#include "protocol/requests/thinned_pin_releaser.h"
#include "protocol/scheduling/dispatcher.h"
#include "protocol/slices/self_tester.h"
#include "protocol/slices/slice_host.h"
#include "protocol/slices/work_handover.h"

namespace parareal {
namespace {

// A compute node takes nothing but cached blobs from its disk.
StoredState extract_cache(const StoredState& stored_state) {
  return {.metadata = {}, .blob_digests = stored_state.blob_digests};
}

}  // namespace

// In order of dependency.
struct Node::Components {
  Components(NodeConfig config, const StoredState& stored_state, Environment& environment)
      : context(std::move(config), stored_state, environment),
        neighbours(context),
        loads(context),
        blobs(context, stored_state),
        exchange(context, blobs),
        runs(context, blobs, exchange),
        ledger(context, neighbours),
        schedule_call(context.runtime,
                      [this] {
                        dispatch_tasks(scheduler, delegator, stealer);
                        leases.request_update();
                      }),
        scheduler(context, blobs, ledger, schedule_call),
        delegator(context, neighbours, loads, ledger, scheduler),
        stealer(context, exchange, runs, scheduler),
        leases(context, runs, ledger, scheduler),
        leaders({context, blobs, exchange, loads, ledger}),
        gangs(context, exchange, leaders),
        executor{context, blobs, ledger, scheduler, leaders, gangs},
        gossip(context, stored_state, neighbours, loads),
        copies(context, blobs, exchange, runs, scheduler),
        self_tester(context, runs, scheduler),
        slices({context, blobs, exchange, executor, claimed_states, unreserved_space}, runs,
               stored_state),
        queue(context),
        records(context, blobs, runs, copies, queue, stored_state),
        handover(context, neighbours, records),
        lister(context, neighbours, records, queue),
        clients(context, gossip, blobs, exchange, copies, loads, lister, queue,
                records.get_retries()) {
    serve_mode_exchanges(context, records);
    queue.set_unreserved_space(unreserved_space);
    gossip.add_payload({.write =
                            [this](pb::Heartbeat& heartbeat) {
                              *heartbeat.mutable_offer() = delegator.get_announced_offer();
                            },
                        .read =
                            [this](const std::string& name, const pb::Heartbeat& heartbeat) {
                              stealer.record_offer(name, heartbeat.offer());
                            }});
    gossip.add_payload({.write = std::bind_front(&SlotLedger::write_heartbeat, &ledger),
                        .read = [this](const std::string&, const pb::Heartbeat& heartbeat) {
                          ledger.read_heartbeat(heartbeat);
                        }});
  }

  void handle_tick() {
    const Runtime& runtime = context.runtime;
    const Duration gap = runtime.get_time() - std::exchange(last_tick_time, runtime.get_time());
    const Duration pause = std::max(gap - 2 * runtime.get_duration(kTickPeriod), Duration(0));
    context.membership.handle_tick(pause);
    context.messenger.handle_tick();
    context.late_nodes.handle_tick();
    context.health.handle_tick();
    neighbours.handle_tick(pause);
    loads.record_own_load(static_cast<double>(scheduler.get_busy_slot_count()) /
                              std::max(runtime.get_config().solve_slot_count, 1),
                          scheduler.get_measured_solve_time_ratio());
    loads.record_task_run_hashes(scheduler.list_task_run_hashes());
    gossip.handle_tick(pause);
    handover.handle_tick();
    ledger.handle_tick();
    leaders.handle_tick();
    scheduler.handle_tick(pause);
    delegator.handle_tick();
    runs.get_part_fetcher().handle_tick();
    copies.handle_tick();
    self_tester.handle_tick();
    slices.handle_tick();
    work_handover.handle_tick();
    log_shipper.handle_tick();
    queue.handle_tick();
    records.handle_tick();
    if (!runtime.is_compute_node()) releaser.handle_tick();
    data_sets.handle_tick();
    thinned_pins.handle_tick();
    departures.handle_tick();
    // After a pause, every user of a blob first gets the time to renew it.
    if (pause > Duration(0)) last_sweep_time = runtime.get_time();
    if (runtime.restart_if_elapsed(last_sweep_time, {2 * kRetryPeriod.count})) sweep();
  }

  void sweep() {
    runs.maintain();
    exchange.remove_abandoned_fetches();
    gangs.remove_abandoned_requests();
    loads.record_unreachable_names(context.messenger.list_relayed_peers());
    blobs.remove_expired_blobs();
    if (blobs.take_pin_loss()) blobs.revoke_confirmations();
    free_space.update_entry(runs.get_state_sizes());
  }

  // The outcome is irrelevant: a submission that times out may still create its run.
  void consume_uploads(const pb::ClientRequest& request) {
    if (!request.has_submit() && !request.has_dequeue_run()) return;
    const std::string run_id = request.has_submit() ? compute_run_id(request.submit().request_id())
                                                    : request.dequeue_run().run_id();
    // An existing run with the same request ID may have another job.
    const bool is_repeated = request.has_submit() && context.catalog.find(run_id);
    for (const JobBlob& entry : list_job_blobs(extract_stored_job(request))) {
      const Digest& digest = entry.blob.digest();
      if (!is_repeated || blobs.is_pinned(run_id, digest)) blobs.consume_upload(run_id, digest);
    }
  }

  NodeContext context;
  Neighbours neighbours;
  LoadTable loads;
  BlobTable blobs;
  BlobExchange exchange;
  RunDirectory runs;
  SlotLedger ledger;
  DeferredCall schedule_call;
  Scheduler scheduler;
  TaskDelegator delegator;
  TaskStealer stealer;
  SlotLeaseTable leases;
  LeaderTable leaders;
  GangClient gangs;
  TaskExecutor executor;
  Gossip gossip;
  BlobRestorer copies;
  SelfTester self_tester;
  ClaimedStateCounts claimed_states;
  UnreservedSpace unreserved_space{context, loads};
  SliceHost slices;
  RunQueue queue;
  RecordService records;
  RosterHandover handover;
  RunLister lister;
  ClientService clients;
  WorkHandover work_handover{context, exchange, scheduler, leaders, slices};
  CopyReleaser releaser{context, blobs};
  DataSetMaintainer data_sets{context, records, lister};
  ThinnedPinReleaser thinned_pins{context, blobs, copies};
  DepartureService departures{context, blobs, records};
  LogShipper log_shipper{context};
  LogKeeper log_keeper{context};
  FreeSpacePublisher free_space{context};
  Instant last_tick_time = context.runtime.get_time();
  Instant last_sweep_time = last_tick_time;
};

Node::Node(NodeConfig config, const StoredState& stored_state, Environment& environment) {
  components_ = config.role == pb::NODE_ROLE_COMPUTE
                    ? std::make_unique<Components>(std::move(config), extract_cache(stored_state),
                                                   environment)
                    : std::make_unique<Components>(std::move(config), stored_state, environment);
  components_->context.runtime.process_event([] {});
}

Node::~Node() = default;

void Node::handle_tick() {
  components_->context.runtime.process_event([&] { components_->handle_tick(); });
}

Duration Node::get_tick_interval() const {
  return components_->context.runtime.get_duration(kTickPeriod);
}

void Node::handle_message(std::string_view message) {
  NodeContext& context = components_->context;
  context.runtime.process_event([&] { context.messenger.handle_message(message); });
}

void Node::handle_client_request(RequestId request_id, const pb::ClientRequest& request) {
  Runtime& runtime = components_->context.runtime;
  runtime.process_event([&] {
    components_->consume_uploads(request);
    components_->clients.handle_request(
        request, [&runtime, request_id](pb::ClientResponse response) {
          runtime.get_environment().send_response(request_id, std::move(response));
        });
  });
}

void Node::handle_metadata_written(uint64_t batch_id) {
  NodeContext& context = components_->context;
  context.runtime.process_event([&] { context.metadata.handle_written(batch_id); });
}

void Node::handle_blob_added(const Digest& digest) {
  components_->context.runtime.process_event([&] { components_->blobs.handle_added(digest); });
}

void Node::handle_blob_uploaded(const Digest& digest, bool is_guaranteed) {
  components_->context.runtime.process_event([&] {
    components_->blobs.handle_added(digest);
    components_->blobs.retain_upload(digest, is_guaranteed);
  });
}

void Node::handle_blob_synced(const Digest& digest, uint64_t sync_id) {
  components_->context.runtime.process_event(
      [&] { components_->blobs.handle_synced(digest, sync_id); });
}

void Node::handle_blob_lost(const Digest& digest) {
  components_->context.runtime.process_event([&] { components_->blobs.handle_lost(digest); });
}

void Node::handle_blob_unreadable(const Digest& digest) {
  components_->context.runtime.process_event([&] { components_->blobs.handle_unreadable(digest); });
}

void Node::handle_input_needed(const Digest& problem_digest, const pb::InputDemand& demand) {
  components_->context.runtime.process_event(
      [&] { components_->runs.get_part_fetcher().handle_demand(problem_digest, demand); });
}

void Node::announce_exit() {
  Runtime& runtime = components_->context.runtime;
  runtime.process_event([&] { components_->gossip.announce_exit(); });
  runtime.halt();
}

void Node::set_models(const std::vector<std::string>& models) {
  components_->context.runtime.process_event([&] {
    components_->context.membership.update_own_process([&](pb::Member::Process& process) {
      process.mutable_models()->Assign(models.begin(), models.end());
    });
  });
}

void Node::handle_task_finished(TaskId task_id, const pb::TaskResult& result) {
  components_->context.runtime.process_event(
      [&] { components_->scheduler.handle_finished(task_id, result); });
}

void Node::handle_task_failed(TaskId task_id, TaskFailure failure, const std::string& message) {
  components_->context.runtime.process_event(
      [&] { components_->scheduler.handle_failed(task_id, failure, message); });
}

void Node::handle_model_output(const std::string& run_id, const pb::LogChunk& chunk) {
  components_->context.runtime.process_event(
      [&] { components_->log_shipper.add_chunk(run_id, chunk); });
}

void Node::handle_gang_task_finished(GangAttemptId attempt_id, const pb::TaskResult& result,
                                     const GangTiming& timing) {
  components_->context.runtime.process_event(
      [&] { components_->leaders.handle_task_finished(attempt_id, result, timing); });
}

void Node::handle_gang_failed(GangAttemptId attempt_id, const GangFailure& failure) {
  components_->context.runtime.process_event(
      [&] { components_->leaders.handle_failed(attempt_id, failure); });
}

void Node::handle_gang_activity(GangAttemptId attempt_id, const GangActivity& activity) {
  components_->context.runtime.process_event(
      [&] { components_->leaders.handle_activity(attempt_id, activity); });
}

void Node::handle_gang_member_ready(GangMemberId member_id) {
  components_->context.runtime.process_event(
      [&] { components_->leases.handle_member_ready(member_id); });
}

void Node::handle_gang_member_failed(GangMemberId member_id, const std::string& message) {
  components_->context.runtime.process_event(
      [&] { components_->leases.handle_member_failed(member_id, message); });
}

void Node::begin_handover() {
  components_->context.runtime.process_event([&] { components_->work_handover.begin(); });
}

bool Node::reserve_memory(int64_t size_bytes) {
  return components_->scheduler.reserve_memory(size_bytes);
}

void Node::release_memory(int64_t size_bytes) { components_->scheduler.release_memory(size_bytes); }

bool Node::repeats_local_failures() const {
  return components_->scheduler.repeats_local_failures();
}

void Node::release_upload(const Digest& digest) { components_->blobs.release_upload(digest); }

bool Node::has_handed_over() const {
  return components_->work_handover.is_complete() && components_->log_shipper.has_shipped_all();
}

bool Node::is_ready() const { return components_->gossip.has_completed_join(); }

CostSnapshot Node::get_cost_snapshot() const {
  return components_->ledger.make_cost_snapshot(components_->loads);
}

NodeStatistics Node::get_statistics() const {
  const Membership& membership = components_->context.membership;
  NodeStatistics statistics = components_->context.statistics;
  for (const pb::Member* member : membership.get_nodes()) {
    ++statistics.member_count;
    statistics.live_member_count += membership.is_alive(member->name());
  }
  statistics.known_run_count = std::ssize(components_->context.catalog.get_table().get_entries());
  statistics.active_slice_count = components_->slices.get_slice_count();
  statistics.held_record_count = components_->records.get_record_count();
  statistics.loaded_record_count = components_->records.get_loaded_record_count();
  statistics.active_record_count = components_->records.get_active_record_count();
  statistics.running_task_count = components_->scheduler.get_running_count();
  statistics.queued_task_count =
      std::ssize(components_->scheduler.get_tasks()) - statistics.running_task_count;
  components_->runs.get_part_fetcher().write_statistics(statistics);
  return statistics;
}

}  // namespace parareal
