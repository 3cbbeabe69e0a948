#include "simulator/convergence.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/blobs/blob_table.h"
#include "protocol/placement/settled_roster.h"
#include "protocol/record/record_state.h"
#include "protocol/slices/saved_blobs.h"
#include "simulator/client_requests.h"

namespace parareal::simulator {
namespace {

// In heartbeat intervals.
constexpr int kOutcomeTimeout = 900;
constexpr int kRepairTimeout = 300;
// A handover, the detection of a death, and kComputeNodeExpiry.
constexpr int kExpiryTimeout = 100;
constexpr int kMaxRequestAge = 30;

Duration get_repair_timeout(const SimulatedCluster& cluster) {
  return kRepairTimeout * cluster.get_options().heartbeat_interval;
}

int count_durable_domains(SimulatedCluster& cluster, const Digest& digest,
                          const std::set<std::string>& excluded_names) {
  std::set<std::string_view> failure_domains;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_compute_node() && !excluded_names.contains(node.get_name()) &&
        node.get_disk().has_durable_blob(digest)) {
      failure_domains.insert(node.get_config().failure_domain);
    }
  }
  return static_cast<int>(failure_domains.size());
}

std::string find_missing_copy(SimulatedCluster& cluster, const pb::RunStatus& status,
                              const std::set<std::string>& excluded_names) {
  std::vector<Digest> digests;
  for (const pb::SavedSlice& slice : status.slices()) {
    const Digest& digest = slice.certificate().output().digest();
    if (!cluster.get_checker().may_be_released(status.run_id(), digest)) digests.push_back(digest);
    if (slice.certificate().has_diagnostics()) {
      digests.push_back(slice.certificate().diagnostics().digest());
    }
  }
  for (const pb::ModelInput& input : status.job().problem().model().inputs()) {
    digests.push_back(input.blob().digest());
  }
  for (const Digest& digest : digests) {
    const int count = count_durable_domains(cluster, digest, excluded_names);
    if (count < kRequiredCopyCount) {
      return fmt::format("blob {} of run {} has {} copies", ShortDigest{digest}, status.run_id(),
                         count);
    }
  }
  return "";
}

// An empty message if the disk has no such row.
template <typename Message>
Message read_row(SimulatedNode& node, const std::string& key) {
  const auto messages = load_messages<Message>(node.get_disk().get_stored_state(), key);
  return messages.empty() ? Message() : messages.front();
}

bool has_stored_outcome(SimulatedNode& node, const std::string& run_id) {
  return read_row<pb::StoredRecord>(node, kRecordKeyPrefix + run_id).decided().summary().state() !=
         pb::RUN_STATE_RUNNING;
}

// A queued run may have replaced its provisional problem since a client last saw it.
const ReferenceRun& get_stored_reference(SimulatedCluster& cluster, const std::string& run_id,
                                         const HistoryChecker::RunHistory& run) {
  const bool has_started = std::ranges::any_of(cluster.get_nodes(), [&](SimulatedNode& node) {
    const auto record = read_row<pb::StoredRecord>(node, kRecordKeyPrefix + run_id);
    return record.decided().definition().job().has_replaced_state_digest();
  });
  return has_started && run.reference == run.provisional_reference ? *run.started_reference
                                                                   : *run.reference;
}

std::string find_unattended_run(SimulatedCluster& cluster,
                                const std::set<std::string>& excluded_names) {
  for (const auto& [run_id, run] : cluster.get_checker().get_runs()) {
    if (!run.knowledge.is_known || run.may_be_deleted || cluster.get_checker().may_be_lost(run_id))
      continue;
    if (std::ranges::none_of(cluster.get_nodes(), [&](SimulatedNode& node) {
          return has_stored_outcome(node, run_id);
        })) {
      return fmt::format("run {} does not end without a client", run_id);
    }
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (!node.is_running() || excluded_names.contains(node.get_name())) continue;
      const auto summary = read_row<pb::RunSummary>(node, "run/" + run_id);
      if (std::ranges::count(summary.holders(), node.get_name(), &pb::NodeReference::name) > 0 &&
          !has_stored_outcome(node, run_id)) {
        return fmt::format("{} lacks the outcome of run {} without a client", node.get_name(),
                           run_id);
      }
    }
    pb::RunStatus status;
    status.set_run_id(run_id);
    *status.mutable_job()->mutable_problem() =
        get_stored_reference(cluster, run_id, run).get_problem();
    for (int index = 0; index < run.knowledge.accepted_count; ++index) {
      *status.add_slices()->mutable_certificate() = run.reference->get_certificates()[index];
    }
    const std::string missing_copy = find_missing_copy(cluster, status, excluded_names);
    if (!missing_copy.empty()) return missing_copy + " without a client";
  }
  return "";
}

// A node that is merely down stays listed, since it may return.
std::string find_stale_reference(SimulatedCluster& cluster, const std::string& run_id) {
  pb::ClientRequest request = make_get_request(run_id);
  const pb::ClientResponse roster = cluster.execute_request(make_cluster_request());
  for (const pb::MemberStatus& member : roster.cluster().members()) {
    if (member.mode() == pb::NODE_MODE_ACTIVE) continue;
    request.mutable_get_run()->set_referenced_node_name(member.name());
    if (cluster.execute_request(request).run().node_reference_count() > 0) {
      return fmt::format("run {} still refers to {}", run_id, member.name());
    }
  }
  return "";
}

std::string find_pending_repair(SimulatedCluster& cluster, const std::string& run_id,
                                const std::set<std::string>& excluded_names) {
  pb::ClientRequest request = make_get_request(run_id);
  request.mutable_get_run()->set_include_job(true);
  const pb::ClientResponse response = cluster.execute_request(request);
  if (response.error_code() != 0) return "";
  const pb::RunStatus& status = response.run();
  if (status.control().retention_days() > 0 &&
      status.control().retention_days() < kLongRetentionDays) {
    return fmt::format("run {} does not expire", run_id);
  }
  if (status.degraded_slice_count() > 0) return fmt::format("run {} stays degraded", run_id);
  if (status.keep_every_slices() > 1 && status.state() == pb::RUN_STATE_COMPLETE &&
      status.thinned_slice_count() < status.slice_count()) {
    return fmt::format("run {} is not thinned", run_id);
  }
  const std::string missing_copy = find_missing_copy(cluster, status, excluded_names);
  return missing_copy.empty() ? find_stale_reference(cluster, run_id) : missing_copy;
}

// Fetches one output, and each start state that has no copy left and must be regenerated.
void fetch_states(SimulatedCluster& cluster, const std::string& run_id,
                  const std::set<std::string>& excluded_names) {
  const HistoryChecker::RunHistory& run = cluster.get_checker().get_runs().at(run_id);
  if (run.knowledge.accepted_count == 0 || run.knowledge.is_deleted) return;
  const auto certificates =
      std::span(run.reference->get_certificates()).first(run.knowledge.accepted_count);
  const pb::Blob& output = cluster.get_loop().get_random().draw_element(certificates).output();
  cluster.execute_request(make_fetch_request(run_id, output.digest()));
  for (const pb::Certificate& certificate : certificates) {
    const Digest& digest = certificate.start_state().digest();
    if (count_durable_domains(cluster, digest, excluded_names) == 0) {
      cluster.execute_request(make_fetch_request(run_id, digest));
    }
  }
}

std::string find_unlisted_run(SimulatedCluster& cluster) {
  const pb::ClientResponse list = cluster.execute_request(make_list_request());
  for (const auto& [run_id, run] : cluster.get_checker().get_runs()) {
    const auto status = std::ranges::find(list.runs(), run_id, &pb::RunStatus::run_id);
    if (run.is_retry && !run.knowledge.is_known) continue;
    if (!run.may_be_deleted && !cluster.get_checker().may_be_lost(run_id) &&
        (status == list.runs().end() || status->is_unavailable())) {
      return fmt::format("run {} is not listed", run_id);
    }
  }
  return "";
}

std::set<Digest> get_saved_digests(const HistoryChecker& checker) {
  std::set<Digest> digests;
  for (const auto& [run_id, run] : checker.get_runs()) {
    if (run.reference == nullptr || run.knowledge.is_deleted) continue;
    for (const pb::Certificate& certificate : run.reference->get_certificates()) {
      for (const BlobRole role : list_blob_roles(certificate)) {
        const Digest& digest = get_blob(certificate, role).digest();
        if (run.knowledge.state != pb::RUN_STATE_COMPLETE || !checker.is_thinnable(run_id, digest))
          digests.insert(digest);
      }
    }
  }
  return digests;
}

// The checkpoints that the node keeps for the retry of a failed or cancelled run.
std::set<Digest> list_retained_checkpoints(const HistoryChecker& checker, SimulatedNode& node) {
  std::set<Digest> digests;
  for (const auto& pin :
       load_messages<pb::StoredPin>(node.get_disk().get_stored_state(), kPinKeyPrefix)) {
    const auto run = checker.get_runs().find(pin.run_id());
    if (pin.expiry_saved_count() == 0 || run == checker.get_runs().end()) continue;
    const RunKnowledge& knowledge = run->second.knowledge;
    if (!knowledge.is_deleted &&
        (knowledge.state == pb::RUN_STATE_FAILED || knowledge.state == pb::RUN_STATE_CANCELLED))
      digests.insert(pin.digest());
  }
  return digests;
}

// Uploaded inputs are exempt: they are kept for a fixed time whether or not a run refers to them.
std::string find_leak(SimulatedCluster& cluster, const std::set<Digest>& saved_digests) {
  const Instant oldest_allowed_time =
      cluster.get_loop().get_time() - kMaxRequestAge * cluster.get_options().heartbeat_interval;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_running()) continue;
    if (node.get_processor().get_task_count() > 0) return node.get_name() + " still computes";
    if (node.get_statistics().active_slice_count > 0) return node.get_name() + " keeps a slice";
    if (node.is_compute_node() && node.get_statistics().known_run_count > 0)
      return node.get_name() + " knows of an ended run";
    if (node.get_oldest_request_time().value_or(Instant::max()) < oldest_allowed_time) {
      return node.get_name() + " never answers a request";
    }
    std::set<Digest> kept_digests = list_retained_checkpoints(cluster.get_checker(), node);
    kept_digests.insert(saved_digests.begin(), saved_digests.end());
    for (const auto& [digest, blob] : node.get_disk().get_image().blobs) {
      if ((node.is_compute_node() || !kept_digests.contains(digest)) &&
          !cluster.get_checker().is_input_blob(digest)) {
        return fmt::format("{} keeps blob {}", node.get_name(), ShortDigest{digest});
      }
    }
  }
  return "";
}

// A removed node learns of that only from a member, and keeps its data directory either way. One
// that has joined must stop by itself.
void stop_unjoined_removed_nodes(SimulatedCluster& cluster) {
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_running() || node.is_ready()) continue;
    const auto is_removal_stored = [&](SimulatedNode& other) {
      return read_row<pb::Member>(other, kMemberKeyPrefix + node.get_name()).mode() ==
             pb::NODE_MODE_REMOVED;
    };
    if (std::ranges::any_of(cluster.get_nodes(), is_removal_stored))
      node.crash(CrashKind::kProcess);
  }
}

std::string find_stale_compute_node(SimulatedCluster& cluster) {
  std::set<std::string> expected_names;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.is_compute_node() && node.is_ready()) expected_names.insert(node.get_name());
  }
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_ready()) continue;
    const pb::ClientResponse response = cluster.execute_request(node, make_cluster_request());
    std::set<std::string> names;
    for (const pb::MemberStatus& member : response.cluster().members()) {
      if (member.role() == pb::NODE_ROLE_COMPUTE) names.insert(member.name());
    }
    if (names != expected_names) {
      return fmt::format("{} lists the compute nodes {}; expected {}", node.get_name(), names,
                         expected_names);
    }
  }
  return "";
}

// The nodes that a disk lists as members, voters, holders or copies.
std::set<std::string> list_stored_names(const StoredState& state) {
  std::set<std::string> names;
  for (const auto& member : load_messages<pb::Member>(state, kMemberKeyPrefix))
    names.insert(member.name());
  for (const auto& roster : load_messages<pb::SettledRoster>(state, kSettledRosterKey)) {
    for (const auto& entry : roster.entries()) names.insert(entry.node().name());
  }
  for (const auto& summary : load_messages<pb::RunSummary>(state, kRunKeyPrefix)) {
    for (const pb::NodeReference& holder : summary.holders()) names.insert(holder.name());
  }
  for (const auto& slice : load_messages<pb::SavedSlice>(state, kSavedSliceKeyPrefix)) {
    for (const BlobRole role : list_blob_roles(slice)) {
      for (const pb::NodeReference& copy : get_copies(slice, role)) names.insert(copy.name());
    }
  }
  return names;
}

}  // namespace

void wait_for_outcomes(SimulatedCluster& cluster, int timeout_scale) {
  for (const auto& [run_id, run] : cluster.get_checker().get_runs()) {
    cluster.wait_for_outcome(
        run_id, timeout_scale * kOutcomeTimeout * cluster.get_options().heartbeat_interval);
  }
}

void wait_for_recovery(SimulatedCluster& cluster, const std::set<std::string>& excluded_names,
                       int timeout_scale) {
  wait_for_outcomes(cluster, timeout_scale);
  const HistoryChecker& checker = cluster.get_checker();
  if (checker.is_record_loss_allowed()) return;
  for (const auto& entry : checker.get_runs()) {
    const std::string& run_id = entry.first;
    if (checker.may_be_lost(run_id)) continue;
    cluster.wait_until_clear([&] { return find_pending_repair(cluster, run_id, excluded_names); },
                             timeout_scale * get_repair_timeout(cluster));
    fetch_states(cluster, run_id, excluded_names);
  }
  cluster.wait_until_clear([&] { return find_unlisted_run(cluster); }, get_repair_timeout(cluster));
}

void wait_for_unattended_recovery(SimulatedCluster& cluster,
                                  const std::set<std::string>& excluded_names) {
  if (cluster.get_checker().is_record_loss_allowed()) return;
  cluster.wait_until_clear([&] { return find_unattended_run(cluster, excluded_names); },
                           kOutcomeTimeout * cluster.get_options().heartbeat_interval);
}

void wait_for_compute_node_expiry(SimulatedCluster& cluster) {
  cluster.wait_until_clear([&] { return find_stale_compute_node(cluster); },
                           kExpiryTimeout * cluster.get_options().heartbeat_interval);
  for (SimulatedNode& node : cluster.get_nodes()) {
    for (const std::string& name : list_stored_names(node.get_disk().get_stored_state())) {
      cluster.get_loop().require(!cluster.get_node(name).is_compute_node(),
                                 "roles: the disk of {} lists the compute node {}", node.get_name(),
                                 name);
    }
  }
}

void wait_for_cleanup(SimulatedCluster& cluster) {
  const HistoryChecker& checker = cluster.get_checker();
  if (std::ranges::any_of(checker.get_runs(),
                          [&](const auto& entry) { return checker.may_be_lost(entry.first); }))
    return;
  stop_unjoined_removed_nodes(cluster);
  const std::set<Digest> saved_digests = get_saved_digests(checker);
  cluster.wait_until_clear([&] { return find_leak(cluster, saved_digests); },
                           get_repair_timeout(cluster));
  for (const auto& [run_id, run] : checker.get_runs()) {
    cluster.execute_request(make_delete_request(run_id));
  }
  cluster.wait_until_clear([&] { return find_leak(cluster, {}); }, get_repair_timeout(cluster));
  cluster.execute_request(make_list_request());
}

}  // namespace parareal::simulator
