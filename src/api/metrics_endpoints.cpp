// Metrics in the Prometheus text format, version 0.0.4.
#include <algorithm>
#include <map>
#include <string>

#include "api/endpoints.h"
#include "api/fleet_demand.h"
#include "api/status_json.h"
#include "common/version.h"

namespace parareal::api {
namespace {

// Names, help texts and label values come from the program and never from users, so none needs
// escaping.
class MetricWriter {
 public:
  template <typename Number>
  void add_sample(std::string_view name, std::string_view help, Number value) {
    add_header(name, help);
    text_ += fmt::format("parareal_{} {}\n", name, value);
  }

  template <typename Map>
  void add_samples(std::string_view name, std::string_view help, std::string_view label,
                   const Map& values_by_label) {
    add_header(name, help);
    for (const auto& [label_value, value] : values_by_label) {
      text_ += fmt::format("parareal_{}{{{}=\"{}\"}} {}\n", name, label, label_value, value);
    }
  }

  Response make_response() const {
    return {200, "text/plain; version=0.0.4; charset=utf-8", text_, std::nullopt};
  }

 private:
  void add_header(std::string_view name, std::string_view help) {
    text_ += fmt::format("# HELP parareal_{0} {1}\n# TYPE parareal_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }

  std::string text_;
};

using CountsByLabel = std::map<std::string_view, int>;

void add_protocol_metrics(MetricWriter& writer, const NodeStatistics& node) {
  writer.add_sample("members", "Members that this node knows.", node.member_count);
  writer.add_sample("live_members", "Members that this node considers alive.",
                    node.live_member_count);
  writer.add_sample("active_slices", "Slices that this node iterates.", node.active_slice_count);
  writer.add_sample("held_records", "Run records that this node holds.", node.held_record_count);
  writer.add_sample("loaded_records", "Held records that are in memory.", node.loaded_record_count);
  writer.add_sample("active_records", "Held records of running runs, or with work pending.",
                    node.active_record_count);
  writer.add_sample("running_tasks", "Tasks that occupy a solve slot.", node.running_task_count);
  writer.add_sample("queued_tasks", "Tasks that wait for a solve slot.", node.queued_task_count);
  writer.add_sample("stolen_tasks_total", "Tasks moved to an idle node.", node.stolen_task_total);
  writer.add_sample("hedged_tasks_total", "Late tasks started a second time.",
                    node.hedged_task_total);
  writer.add_sample("preemptions_total", "Tasks suspended for a more urgent one.",
                    node.preemption_total);
  writer.add_sample("gang_attempts_total", "Gangs that this node started or resized.",
                    node.gang_attempt_total);
  writer.add_sample("gang_failures_total", "Gangs of this node that ended with a failure.",
                    node.gang_failure_total);
  writer.add_sample("takeovers_total", "Slices taken over from another node.", node.takeover_total);
  writer.add_sample("repaired_copies_total", "Lost copies of saved states that were restored.",
                    node.repaired_copy_total);
  writer.add_sample("input_cache_bytes",
                    "Parts of inputs in this node's cache or in transfer to it.",
                    node.input_cache_size_bytes);
  writer.add_sample("input_fetched_bytes_total", "Parts of inputs that this node has fetched.",
                    node.input_fetched_bytes_total);
  writer.add_sample("input_waits_total",
                    "Parts of inputs that were missing when a solve read them.",
                    node.input_wait_total);
}

void add_server_metrics(MetricWriter& writer, const Service& service) {
  const ServerStatistics& server = service.statistics;
  writer.add_sample("http_connections", "Open API connections.", server.connection_count);
  writer.add_samples("http_responses_total", "API responses, by HTTP status.", "status",
                     server.response_totals);
  writer.add_sample("http_uploaded_bytes_total", "Blob bytes received from clients.",
                    server.uploaded_bytes_total);
  writer.add_sample("http_downloaded_bytes_total", "Blob bytes sent to clients.",
                    server.downloaded_bytes_total);
  writer.add_sample("queued_validations", "Submissions and plans that wait for their model.",
                    service.validator.get_batch_count());
}

void add_run_metrics(MetricWriter& writer, const RunTotals& totals) {
  writer.add_samples("cluster_runs", "Runs, by state.", "state", totals.run_counts);
  writer.add_sample("cluster_stalled_runs", "Active runs whose status has a stall_cause.",
                    totals.stalled_run_count);
  writer.add_sample("cluster_remaining_slices", "Unsaved slices of active runs.",
                    totals.remaining_slice_count);
  writer.add_sample("cluster_degraded_slices",
                    "Saved slices with live copies in fewer than two failure domains.",
                    totals.degraded_slice_count);
  writer.add_sample("cluster_degraded_inputs",
                    "Inputs with live copies in fewer than two failure domains, and parts of data "
                    "sets that lack copies.",
                    totals.degraded_input_count);
  writer.add_sample(
      "cluster_degraded_records",
      "Records of runs, data sets and tokens that lack holders or have some on retired "
      "disks, and unavailable ones of data sets and tokens.",
      totals.degraded_record_count);
}

void add_forecast_metrics(MetricWriter& writer, const WorkloadForecast& forecast) {
  int64_t finish_time_ms = 0;
  for (const auto& [run_id, time_ms] : forecast.finish_times_ms) {
    finish_time_ms = std::max(finish_time_ms, time_ms);
  }
  writer.add_sample("cluster_solve_slots", "Solve slots of live, active nodes.",
                    forecast.capacity.solve_slot_count);
  writer.add_samples("cluster_nodes", "Live, active nodes, by role.", "role",
                     CountsByLabel{{"storage", forecast.capacity.storage_node_count},
                                   {"compute", forecast.capacity.compute_node_count}});
  writer.add_sample("cluster_free_disk_bytes", "Free disk space of live, active storage nodes.",
                    forecast.capacity.free_disk_bytes);
  writer.add_sample("cluster_expected_finish_timestamp_seconds",
                    "When the last active run is expected to end; 0 without active runs.",
                    finish_time_ms / 1000);
}

}  // namespace

Result<void> get_node_metrics(Service& service, const Request& /*request*/,
                              const Responder& respond) {
  MetricWriter writer;
  writer.add_samples("build_info", "Always 1.", "version", CountsByLabel{{kReleaseVersion, 1}});
  writer.add_sample("ready", "1 once this node has joined the cluster.",
                    service.backend.is_ready() ? 1 : 0);
  add_protocol_metrics(writer, service.backend.get_node_statistics());
  for (const Metric& metric : service.backend.get_metrics()) {
    writer.add_sample(metric.name, metric.help, metric.value);
  }
  add_server_metrics(writer, service);
  respond(writer.make_response());
  return {};
}

Result<void> get_cluster_metrics(Service& service, const Request& /*request*/,
                                 const Responder& respond) {
  const auto handle_list = [&service, respond](RunTotals totals, const pb::ClientResponse& list) {
    for (const pb::RunStatus& run : list.runs()) totals.add_run(run);
    MetricWriter writer;
    add_run_metrics(writer, totals);
    add_forecast_metrics(writer, service.workload.predict_finish_times());
    if (const Result<FleetDemand> demand = estimate_fleet_demand(service.workload, list)) {
      writer.add_sample("cluster_demand_slots", "Solve slots that the active runs can use.",
                        demand->slot_count);
    }
    respond(writer.make_response());
  };
  // In this order, a run that ends meanwhile is not counted twice.
  const auto handle_totals = [&service, respond, handle_list](const RunTotals& totals) {
    pb::ClientRequest::ListRuns options;
    options.set_omit_ended_runs(true);
    options.set_is_approximate(true);
    service.workload.list_runs(
        options, forward_errors<pb::ClientResponse>(respond, std::bind_front(handle_list, totals)));
  };
  const auto handle_survey = [&service, respond, handle_totals](const pb::ClientResponse& survey) {
    const auto add_data_sets = [handle_totals, blob_count = count_degraded_blobs(survey),
                                record_count = count_degraded_records(survey)](RunTotals totals) {
      totals.degraded_input_count += blob_count;
      totals.degraded_record_count += record_count;
      handle_totals(totals);
    };
    service.ended_runs.update_totals(forward_errors<RunTotals>(respond, add_data_sets));
  };
  survey_data_sets(service.backend, forward_errors<pb::ClientResponse>(respond, handle_survey));
  return {};
}

}  // namespace parareal::api
