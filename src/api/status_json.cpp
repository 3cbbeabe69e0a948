#include "api/status_json.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <unordered_map>

#include "api/deadline_admission.h"
#include "job/bundle_json.h"
#include "job/certificate_json.h"
#include "job/deadline.h"
#include "job/ensemble_json.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "protocol/core/node_config.h"
#include "protocol/queue/index_entry.h"
#include "scheme/certificate/disproof.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_variables.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {
namespace {

using nlohmann::json;
using UrlsByName = std::unordered_map<std::string_view, std::string_view>;

// Indexed by pb::SliceActivity::Phase.
constexpr std::array<std::string_view, 7> kPhaseNames{"waiting_for_predecessor",
                                                      "fetching",
                                                      "queued",
                                                      "correcting",
                                                      "solving",
                                                      "saving",
                                                      "unreachable"};

constexpr size_t kDigestPrefixSizeBytes = 8;

json format_outcome(const pb::RunStatus& run) {
  json document{{"state", format_run_state(run)},
                {"accepted_count", run.accepted_count()},
                {"slice_count", run.slice_count()}};
  if (run.state() == pb::RUN_STATE_FAILED) {
    document["error"] = {{"code", run.failure().code()}, {"message", run.failure().message()}};
  }
  if (!run.disproving_failure_code().empty())
    document["bounds_disproved_by"] = run.disproving_failure_code();
  return document;
}

void add_holders(json& slice, const std::string& key_prefix,
                 const google::protobuf::RepeatedPtrField<pb::NodeReference>& copies,
                 const UrlsByName& live_urls) {
  json names = json::array();
  json urls = json::array();
  for (const pb::NodeReference& copy : copies) {
    names.push_back(copy.name());
    if (const auto url = live_urls.find(copy.name()); url != live_urls.end()) {
      urls.push_back(url->second);
    }
  }
  slice[key_prefix + "holders"] = std::move(names);
  slice[key_prefix + "holder_urls"] = std::move(urls);
}

json format_digest_prefixes(const google::protobuf::RepeatedPtrField<pb::Blob>& blobs) {
  json prefixes = json::array();
  for (const pb::Blob& blob : blobs) {
    prefixes.push_back(format_hex(blob.digest().substr(0, kDigestPrefixSizeBytes)));
  }
  return prefixes;
}

// A number that identifies the node when the traces of several nodes are concatenated.
uint32_t compute_trace_process_id(const std::string& node_name) {
  const Digest digest = compute_digest(node_name);
  return std::stoul(format_hex(digest.substr(0, 4)), nullptr, 16) >> 1;
}

}  // namespace

std::string format_task_kind(pb::TaskKind kind) {
  return boost::to_lower_copy(boost::erase_first_copy(pb::TaskKind_Name(kind), "TASK_KIND_"));
}

bool is_active(const pb::RunStatus& run) {
  return !run.is_unavailable() && run.state() == pb::RUN_STATE_RUNNING;
}

std::string_view format_run_state(const pb::RunStatus& run) {
  if (run.is_unavailable()) return "unavailable";
  if (run.is_queued() || run.awaits_start() || run.control().is_held()) return "queued";
  return get_choice_name(std::span(kRunStateNames).first(pb::RunState_ARRAYSIZE), run.state());
}

void format_run_control(const pb::RunStatus& run, json& document) {
  document["control_version"] = run.control().version();
  if (run.control().is_held()) document["held"] = true;
  if (run.control().retention_days() > 0)
    document["retention_days"] = run.control().retention_days();
  if (run.has_ensemble()) document["ensemble"] = format_ensemble_member(run.ensemble());
  if (!run.has_retry_source()) return;
  document.update({{"retried_run_id", run.retry_source().run_id()},
                   {"retry_count", run.retry_source().retry_count()}});
  if (run.retry_source().reused_slice_count() > 0)
    document["reused_slice_count"] = run.retry_source().reused_slice_count();
}

json format_brief_run(const pb::RunStatus& run) {
  json document{{"run_id", run.run_id()},
                {"name", run.name()},
                {"owner", run.owner()},
                {"state", format_run_state(run)}};
  if (run.is_unavailable()) return document;
  document.update(
      {{"priority", format_priority(run.priority())}, {"submitted_at_ms", run.submitted_at_ms()}});
  if (!run.predecessor_run_id().empty()) document["predecessor_run_id"] = run.predecessor_run_id();
  if (run.is_queued()) document["awaits_predecessor"] = true;
  if (run.queue_position() > 0) document["queue_position"] = run.queue_position();
  format_run_control(run, document);
  return document;
}

json format_run(const pb::RunStatus& run) {
  json document = format_brief_run(run);
  if (run.is_unavailable()) return document;
  document.update(format_outcome(run));
  document.update(
      {{"step_count", run.step_count()},
       {"tolerance", run.tolerance()},
       {"problem_sha256", format_hex(run.problem_digest())},
       {"record_holders", run.record_holder_names()},
       {"error_bound", get_valid_bound(run.disproving_failure_code(), run.error_bound())},
       {"work_ratio", run.work_ratio()},
       {"degraded_slice_count", run.degraded_slice_count()}});
  if (run.deadline_at_ms() > 0) {
    document["deadline"] = format_deadline(run.deadline_at_ms());
    document["deadline_at_ms"] = run.deadline_at_ms();
    document["deadline_accepted"] = !run.is_deadline_infeasible();
    if (run.state() == pb::RUN_STATE_COMPLETE)
      document.update(format_slack(run.deadline_at_ms(), run.finished_at_ms()));
  }
  if (run.degraded_input_count() > 0) document["degraded_input_count"] = run.degraded_input_count();
  if (run.retired_holder_count() > 0) document["retired_holder_count"] = run.retired_holder_count();
  if (run.missing_holder_count() > 0) document["missing_holder_count"] = run.missing_holder_count();
  if (run.has_own_error_bound()) document["own_error_bound"] = run.own_error_bound();
  if (!run.stall_cause().empty()) document["stall_cause"] = run.stall_cause();
  if (!run.cpu_class().empty()) document["cpu_class"] = run.cpu_class();
  if (run.cpu_class().empty() && run.model_bundle().is_cpu_dependent() &&
      !run.model_bundle().is_attached() && is_active(run)) {
    document["awaits_cpu_class"] = true;
  }
  if (run.keep_every_slices() > 1)
    document.update({{"keep_every_slices", run.keep_every_slices()},
                     {"thinned", run.thinned_slice_count() == run.slice_count()},
                     {"thinned_slice_count", run.thinned_slice_count()}});
  if (run.has_model_bundle()) document.update(format_bundle_status(run.model_bundle()));
  if (!run.deliver_to().empty()) document["delivery"] = format_delivery(run);
  if (run.awaits_model()) document["awaits_model"] = true;
  if (run.recomputing_slice_count() > 0)
    document["recomputing_slice_count"] = run.recomputing_slice_count();
  if (run.accepted_count() > 0) document["last_saved_at_ms"] = run.last_saved_at_ms();
  if (!is_active(run)) document["finished_at_ms"] = run.finished_at_ms();
  return document;
}

json format_delivery(const pb::RunStatus& run) {
  const pb::DeliveryProgress& delivery = run.delivery();
  json document{{"deliver_to", run.deliver_to()},
                {"state", "pending"},
                {"slice_count", delivery.slice_count()},
                {"size_bytes", delivery.size_bytes()}};
  if (!delivery.node_name().empty()) document["node"] = delivery.node_name();
  if (!delivery.url().empty()) document["url"] = delivery.url();
  if (!delivery.error().empty())
    document.update({{"state", "retrying"}, {"error", delivery.error()}});
  if (delivery.confirmed_at_ms() != 0)
    document.update({{"state", "delivered"}, {"delivered_at_ms", delivery.confirmed_at_ms()}});
  return document;
}

json format_job_details(const pb::Job& job) {
  json variables = json::array();
  for (const pb::StateVariable& variable : job.problem().state_variables()) {
    variables.push_back({{"name", variable.name()},
                         {"units", variable.units()},
                         {"shape", variable.shape()},
                         {"scale", get_variable_scale(job.problem(), variable.name())}});
  }
  json details{{"job", format_job(job)},
               {"explicit_sampling", job.is_sampling_explicit()},
               {"model_version", job.problem().model().version()},
               {"problem", format_hex(serialize_canonical_problem(job.problem()))},
               {"lipschitz_bounds", job.problem().error_bounds().lipschitz_bounds()},
               {"rounding_bounds", job.problem().error_bounds().rounding_bounds()},
               {"state_size_bytes", job.problem().state_size_bytes()},
               {"state_shape", job.problem().state_shape()},
               {"state_units", job.problem().state_units()},
               {"state_variables", variables},
               {"error_budgets", job.problem().error_bounds().budgets()}};
  // A client of format 1 ignores these fields of the clock, but refuses an unknown key of the job.
  const pb::OutputClock& clock = job.problem().output_plan().clock();
  if (clock.origin_year() != 0 || clock.has_exact_midpoints())
    details["job"]["min_client_format"] = 2;
  if (job.has_state_description())
    details["state_description"] = format_hex(job.state_description().SerializeAsString());
  if (job.has_model_description())
    details["model_description"] = format_hex(job.model_description().SerializeAsString());
  if (job.awaits_predecessor() && job.has_given_keys())
    details["given_keys"] = format_hex(job.given_keys().SerializeAsString());
  if (!job.overrides_digest().empty())
    details["overrides_sha256"] = format_hex(job.overrides_digest());
  if (job.has_other_initial_state()) details["has_other_initial_state"] = true;
  if (!job.input_report().empty()) details["input_report"] = job.input_report();
  return details;
}

json format_activity(const pb::RunStatus& run) {
  json slices = json::array();
  for (const pb::SliceActivity& slice : run.activity()) {
    slices.push_back({{"slice_index", slice.slice_index()},
                      {"node", slice.node_name()},
                      {"phase", get_choice_name(kPhaseNames, slice.phase())},
                      {"consumed_input_count", slice.consumed_input_count()},
                      {"fine_solve_count", slice.fine_solve_count()}});
    if (slice.gang_size() > 0) slices.back()["gang_size"] = slice.gang_size();
    if (!slice.blocking_run_id().empty()) {
      slices.back()["blocking_run_id"] = slice.blocking_run_id();
    }
  }
  return slices;
}

json format_gang_usage(const pb::SlotDemand& chain, std::span<const pb::SlotDemand> segments) {
  int gang_count = 0;
  int slot_count = 0;
  double serial_us = 0;
  double wasted_us = 0;
  const auto add_gang = [&](const pb::SlotDemand& demand) {
    gang_count += demand.member_node_hashes_size() > 0;
    slot_count += demand.member_node_hashes_size();
    serial_us += static_cast<double>(demand.gang_usage().total_work()) * demand.fine_solve_us();
    wasted_us += demand.gang_usage().wasted_slot_us();
  };
  add_gang(chain);
  std::ranges::for_each(segments, add_gang);
  return {{"gang_count", gang_count},
          {"gang_size", slot_count},
          {"gang_wasted_slot_s", wasted_us / 1e6},
          {"gang_waste_ratio", serial_us > 0 ? wasted_us / serial_us : 0}};
}

json format_slice_list(const pb::RunStatus& run, const pb::ClusterStatus& cluster) {
  UrlsByName live_urls;
  for (const pb::MemberStatus& member : cluster.members()) {
    if (member.is_alive()) live_urls.emplace(member.name(), member.api_url());
  }
  json document = format_outcome(run);
  json& slices = document["slices"] = json::array();
  for (const pb::SavedSlice& saved_slice : run.slices()) {
    json& slice = slices.emplace_back(format_certificate(saved_slice.certificate()));
    const int index = static_cast<int>(slices.size()) - 1;
    const bool inherits_error = index < run.total_error_bounds_size();
    const double own_bound = saved_slice.certificate().error_bound();
    const double bound = get_valid_bound(
        run.disproving_failure_code(), inherits_error ? run.total_error_bounds(index) : own_bound);
    if (inherits_error || bound != own_bound)
      slice.update({{"own_error_bound", own_bound}, {"error_bound", bound}});
    slice["saved_at_ms"] = saved_slice.saved_at_ms();
    if (saved_slice.is_output_released()) slice["released"] = true;
    if (saved_slice.is_start_state_released()) slice["start_released"] = true;
    add_holders(slice, "", saved_slice.output_copies(), live_urls);
    add_holders(slice, "start_", saved_slice.start_state_copies(), live_urls);
    if (saved_slice.certificate().has_diagnostics()) {
      add_holders(slice, "diagnostics_", saved_slice.diagnostics_copies(), live_urls);
    }
  }
  return document;
}

json format_cluster(const pb::ClusterStatus& cluster) {
  json nodes = json::array();
  for (const pb::MemberStatus& member : cluster.members()) {
    nodes.push_back(
        {{"name", member.name()},
         {"api_url", member.api_url()},
         {"address", member.address()},
         {"failure_domain", member.failure_domain()},
         {"role", get_choice_name(kNodeRoleNames, member.role())},
         {"alive", member.is_alive()},
         {"mode", get_choice_name(kNodeModeNames, member.mode())},
         {"mode_version", member.mode_version()},
         {"fenced", member.is_fenced()},
         {"solve_slots", member.solve_slot_count()},
         {"free_disk_bytes", member.free_disk_bytes()},
         {"disk_full", member.is_disk_full()},
         {"bad_links", member.has_bad_links()},
         {"models", member.models()},
         {"allow_job_code", std::ranges::any_of(member.bundle_runtimes(), is_uploaded_runtime)},
         {"cpu_class", member.cpu_class()},
         {"stores", member.store_names()},
         {"bundle_runtimes", member.bundle_runtimes()},
         {"memory_bytes", member.memory_bytes()},
         {"load", member.load()}});
    for (const pb::ModelFault& fault : member.model_faults()) {
      nodes.back()["model_faults"].push_back({{"model", fault.model_id()},
                                              {"message", fault.message()},
                                              {"retry_at_ms", fault.retry_at_ms()}});
    }
    if (!member.unreachable_names().empty())
      nodes.back()["relayed_peers"] = member.unreachable_names();
  }
  return {{"answering_node", cluster.answering_node_name()},
          {"cluster_id", cluster.cluster_id()},
          {"active_run_count", cluster.active_run_count()},
          {"queued_run_count", cluster.queue().queued_count()},
          {"active_run_limit", cluster.queue().active_limit()},
          {"started_run_limit", cluster.queue().started_limit()},
          {"reserved_disk_bytes", cluster.reserved_disk_bytes()},
          {"nodes", std::move(nodes)}};
}

json format_trace(const std::string& node_name, std::span<const TaskSpan> spans) {
  constexpr std::array kRoleNames = {"task", "member", "collector"};
  const uint32_t process_id = compute_trace_process_id(node_name);
  json events = json::array();
  events.push_back({{"name", "process_name"},
                    {"ph", "M"},
                    {"pid", process_id},
                    {"args", {{"name", node_name}}}});
  for (const TaskSpan& span : spans) {
    const std::string kind = format_task_kind(span.task.kind());
    events.push_back({{"name", fmt::format("{} {}", kind, span.task.slice_index())},
                      {"cat", kind},
                      {"ph", "X"},
                      {"pid", process_id},
                      {"tid", span.slot_index},
                      {"ts", span.start_time_us},
                      {"dur", span.duration_us},
                      {"args",
                       {{"run_id", span.run_id},
                        {"slice_index", span.task.slice_index()},
                        {"kind", kind},
                        {"solver_index", span.task.solver_index()},
                        {"is_chain", span.task.is_chain()},
                        {"role", kRoleNames.at(static_cast<size_t>(span.role))},
                        {"outcome", span.outcome},
                        {"work", span.result.work()},
                        {"inputs", format_digest_prefixes(span.task.inputs())},
                        {"outputs", format_digest_prefixes(span.result.outputs())}}}});
  }
  return {{"traceEvents", std::move(events)}};
}

}  // namespace parareal::api
