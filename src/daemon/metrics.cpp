#include "daemon/metrics.h"

#include <sys/resource.h>

#include "common/cpu_time.h"

namespace parareal {

std::vector<api::Metric> collect_metrics(const NodeConfig& config, const NodeServices& services,
                                         const TransportStatistics& transport,
                                         const NodeHost& host) {
  std::vector<api::Metric> metrics;
  const auto add_metric = [&](const char* name, const auto& value, const char* help) {
    metrics.push_back({name, help, static_cast<double>(value)});
  };

  add_metric("compute_node", config.role == pb::NODE_ROLE_COMPUTE,
             "1 on a compute node, and 0 on a storage node.");
  add_metric("busy_seconds_total", host.get_trace().get_busy_seconds(),
             "Time that tasks held a solve slot.");
  const TaskTotals tasks = host.get_trace().get_totals(api::SpanRole::kTask);
  add_metric("task_finished_seconds_total", tasks.finished_time_s,
             "Slot time of the tasks outside gangs that finished.");
  add_metric("task_abandoned_seconds_total", tasks.abandoned_time_s,
             "Slot time of the tasks outside gangs that failed or were cancelled.");
  add_metric("task_work_steps_total", tasks.work,
             "Work of the tasks outside gangs that finished, in fine steps.");
  add_metric("gang_task_work_steps_total",
             host.get_trace().get_totals(api::SpanRole::kCollector).work,
             "Work of the tasks that this node's gangs finished, in fine steps.");
  add_metric("gang_abandoned_seconds_total",
             host.get_trace().get_totals(api::SpanRole::kMember).abandoned_time_s,
             "Time that gang members spent on tiles that they did not finish.");
  const GangMemberStatistics gangs = host.get_gang_statistics();
  add_metric("gang_member_seconds_total", gangs.reserved_seconds_total,
             "Time that gang members existed.");
  add_metric("gang_busy_seconds_total", gangs.busy_seconds_total,
             "Time that gang members computed tiles that they finished.");
  add_metric("gang_communication_seconds_total", gangs.communication_seconds_total,
             "Time that gang members sent, received and waited during those tiles.");
  add_metric("gang_tile_work_steps_total", gangs.charged_work_total,
             "Work of those tiles, redundant cells included, in fine steps of the whole state.");
  const WorkerPoolStatistics workers = services.worker_pool.get_statistics();
  add_metric("workers", workers.process_count, "Worker processes, idle ones included.");
  add_metric("workers_started_total", workers.started_process_total, "Workers started for tasks.");
  add_metric("worker_peak_memory_bytes", workers.peak_resident_size_bytes,
             "Largest sum of the workers' resident memory, without mapped inputs.");

  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  add_metric("daemon_peak_memory_bytes", usage.ru_maxrss * 1024,
             "Largest resident memory of the daemon.");
  add_metric("daemon_cpu_seconds_total", get_cpu_time_s(RUSAGE_SELF),
             "CPU time of the daemon, without its workers.");

  add_metric("stored_bytes", services.store.get_stored_bytes(), "Size of all blobs in the store.");
  add_metric("free_disk_bytes", services.store.get_free_bytes(), "Space left for new blobs.");
  const SyncStatistics& blob_syncs = services.blob_maintainer.get_statistics();
  add_metric("blob_sync_batches_total", blob_syncs.batch_total, "Batches of fsynced blobs.");
  add_metric("blob_sync_seconds_total", blob_syncs.seconds_total, "Time spent fsyncing blobs.");
  const SyncStatistics& commits = services.metadata_committer.get_statistics();
  add_metric("metadata_commits_total", commits.batch_total, "Group commits attempted.");
  add_metric("metadata_commit_seconds_total", commits.seconds_total, "Time spent in commits.");

  add_metric("sent_blobs_total", transport.sent.blob_total, "Blobs sent to peers.");
  add_metric("sent_blob_bytes_total", transport.sent.bytes_total, "Size of the blobs sent.");
  add_metric("sent_blob_encoded_bytes_total", transport.sent_blob_encoded_bytes_total,
             "Size of the blobs sent, after compression.");
  add_metric("resumed_blob_bytes_total", transport.resumed_bytes_total,
             "Bytes of interrupted transfers that peers did not have to send again.");
  add_metric("sent_blob_seconds_total", transport.sent.seconds_total,
             "Sum of the durations of outgoing transfers.");
  add_metric("received_blobs_total", transport.received.blob_total, "Blobs received from peers.");
  add_metric("received_blob_bytes_total", transport.received.bytes_total,
             "Size of the blobs received.");
  add_metric("received_blob_seconds_total", transport.received.seconds_total,
             "Sum of the durations of incoming transfers.");
  add_metric("sent_messages_total", transport.sent_message_total, "Protocol messages queued.");
  add_metric("sent_message_bytes_total", transport.sent_message_bytes_total,
             "Size of the protocol messages queued.");
  add_metric("received_messages_total", transport.received_message_total,
             "Protocol messages received.");
  add_metric("queue_overflows_total", transport.queue_overflow_total,
             "Messages and transfers dropped because a peer's queue was full.");
  add_metric("opened_connections_total", transport.opened_connection_total,
             "Connections opened to peers.");
  add_metric("rejected_peers_total", transport.rejected_peer_total,
             "Connections ended for wrong credentials or a malformed frame.");
  return metrics;
}

}  // namespace parareal
