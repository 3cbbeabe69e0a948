#include "simulator/history_checker.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/run_id.h"
#include "protocol/membership/membership.h"
#include "protocol/node.h"
#include "protocol/record/record_state.h"
#include "protocol/slices/saved_blobs.h"
#include "scheme/selection/method.h"
#include "simulator/client_requests.h"

namespace parareal::simulator {
namespace {

// A single worker death must be retried.
constexpr int kMinFatalWorkerDeathCount = 2;

RunKnowledge get_knowledge(const KnowledgeSnapshot& snapshot, const std::string& run_id) {
  const auto entry = snapshot.find(run_id);
  return entry == snapshot.end() ? RunKnowledge{} : entry->second;
}

// The explicit error for a run of which only the ID is left.
bool is_lost_record(const pb::RunStatus& status) {
  return status.state() == pb::RUN_STATE_FAILED && status.problem_digest().empty();
}

bool is_short_retention(double days) { return days > 0 && days < kLongRetentionDays; }

bool has_problem(const pb::RunStatus& status, const ReferenceRun* reference) {
  return reference != nullptr && status.problem_digest() == reference->get_problem_digest();
}

// False for an input of a submission that lost the race for the run's request ID, and for a
// checkpoint's copy of a state whose own slice has not been reported.
bool pins_required_blob(const HistoryChecker::RunHistory& run, const pb::StoredPin& pin) {
  const Digest& digest = pin.digest();
  for (const pb::Certificate& certificate : run.reference->get_certificates()) {
    if (pin.expiry_saved_count() > 0 && certificate.slice_index() >= run.knowledge.accepted_count)
      break;
    for (const BlobRole role : list_blob_roles(certificate)) {
      if (get_blob(certificate, role).digest() == digest) return true;
    }
  }
  return std::ranges::any_of(run.reference->get_problem().model().inputs(),
                             [&](const auto& input) { return input.blob().digest() == digest; });
}

// Whether the first `slice_count` slices have the blob, and only as a state that keep_every_slices
// omits. This does not use protocol/slices/thinning.h, which it checks.
bool is_omitted_output(const HistoryChecker::RunHistory& run, const Digest& digest,
                       int slice_count) {
  bool is_output = false;
  for (const pb::Certificate& certificate :
       std::views::take(run.reference->get_certificates(), slice_count)) {
    const int end_index = certificate.slice_index() + 1;
    if (certificate.start_state().digest() == digest && (end_index == 1 || certificate.jump() > 0))
      return false;
    if (certificate.output().digest() != digest) continue;
    if (end_index % run.keep_every_slices == 0 ||
        end_index == run.reference->get_problem().slice_count()) {
      return false;
    }
    is_output = true;
  }
  return is_output;
}

}  // namespace

void HistoryChecker::add_disk(const std::string& node_name, const std::string& failure_domain,
                              const SimulatedDisk& disk) {
  disks_[node_name] = {failure_domain, &disk};
}

void HistoryChecker::end_record_loss() {
  if (!std::exchange(is_record_loss_allowed_, false)) return;
  for (const auto& [run_id, run] : runs_) exempt_run_ids_.insert(run_id);
}

void HistoryChecker::record_worker_death(const std::string& run_id, int node_index) {
  runs_[run_id].worker_death_node_indexes.insert(node_index);
  ++runs_[run_id].worker_death_count;
}

KnowledgeSnapshot HistoryChecker::record_request(const pb::ClientRequest& request) {
  KnowledgeSnapshot snapshot;
  if (request.has_list_runs()) {
    for (const auto& [run_id, run] : runs_) snapshot[run_id] = run.knowledge;
  }
  const std::string run_id = get_request_run_id(request);
  if (run_id.empty()) return snapshot;
  RunHistory& run = runs_[run_id];
  snapshot[run_id] = run.knowledge;
  if (request.has_submit()) {
    const ReferenceRun* reference = &references_.get_reference(request.submit().job().problem());
    if (std::ranges::count(run.candidates, reference) == 0) run.candidates.push_back(reference);
    run.serialized_jobs.insert(request.submit().job().SerializeAsString());
    if (is_short_retention(request.submit().job().retention_days())) record_short_retention(run_id);
    if (request.submit().job().awaits_predecessor() && run.provisional_reference == nullptr) {
      run.predecessor_run_id = request.submit().job().predecessor_run_id();
      run.provisional_reference = reference;
      run.started_reference = references_.find_started_reference(reference->get_problem());
      if (run.started_reference != nullptr) run.candidates.push_back(run.started_reference);
    }
    for (const ReferenceRun* candidate : run.candidates) {
      for (const pb::ModelInput& input : candidate->get_problem().model().inputs()) {
        input_digests_.insert(input.blob().digest());
      }
    }
  }
  run.may_be_cancelled |= request.has_cancel_run() || request.has_delete_run() ||
                          !request.submit().job().data_set_ids().empty();
  run.may_be_deleted |= request.has_delete_run();
  run.has_delete_request |= request.has_delete_run();
  if (request.has_update_run()) {
    const pb::RunControl& change = request.update_run().control();
    run.controls.record_request(change);
    if (is_short_retention(change.retention_days()) &&
        (change.version() >= run.knowledge.control_version || may_be_lost(run_id)))
      record_short_retention(run_id);
  }
  if (request.has_retry_run()) {
    record_retry(request.retry_run(), run);
    snapshot[request.retry_run().run_id()] = runs_[request.retry_run().run_id()].knowledge;
  }
  return snapshot;
}

void HistoryChecker::record_short_retention(const std::string& run_id) {
  RunHistory& run = runs_[run_id];
  run.may_be_deleted = run.has_had_short_retention = true;
  const auto retry = runs_.find(compute_run_id(format_retry_request_id(run_id)));
  if (retry != runs_.end() && !retry->second.knowledge.is_known)
    record_short_retention(retry->first);
}

void HistoryChecker::record_retry(const pb::ClientRequest::RetryRun& request, RunHistory& retry) {
  if (std::exchange(retry.is_retry, true)) return;
  const RunHistory& source = runs_[request.run_id()];
  retry.candidates = source.candidates;
  retry.provisional_reference = source.provisional_reference;
  retry.started_reference = source.started_reference;
  retry.has_had_short_retention = source.has_had_short_retention;
  retry.may_be_deleted |= source.has_had_short_retention;
}

void HistoryChecker::require_control(const std::string& run_id, const std::string& violation) {
  loop_.require(violation.empty() || may_be_lost(run_id), "control: run {}: {}", run_id, violation);
}

void HistoryChecker::check_update(const pb::RunControl& change, const pb::RunStatus& status) {
  RunHistory& run = runs_[status.run_id()];
  require_control(status.run_id(), run.controls.check_acknowledgement(change, status));
  // From now on, an expiry by an earlier retention is a violation.
  if (!is_short_retention(status.control().retention_days()) && !run.has_delete_request &&
      !may_be_lost(status.run_id()) &&
      !run.controls.may_shorten_retention(status.control().version(), kLongRetentionDays)) {
    run.may_be_deleted = false;
  }
}

void HistoryChecker::check_retry(const pb::ClientRequest::RetryRun& request,
                                 const KnowledgeSnapshot& snapshot,
                                 const pb::ClientResponse& response) {
  const std::string run_id = compute_run_id(request.request_id());
  if (may_be_lost(run_id) || may_be_lost(request.run_id())) return;
  const RunHistory& source = runs_[request.run_id()];
  const RunKnowledge earlier = get_knowledge(snapshot, request.run_id());
  if (response.error_code() == 0) {
    const pb::RetrySource& retry = response.run().retry_source();
    const bool reuses_all_slices =
        earlier.state == pb::RUN_STATE_RUNNING || get_knowledge(snapshot, run_id).is_known ||
        source.has_split_mismatch || retry.reused_slice_count() >= earlier.accepted_count;
    loop_.require(retry.run_id() == request.run_id() && reuses_all_slices &&
                      source.knowledge.state != pb::RUN_STATE_COMPLETE,
                  "retry: run {} reuses {} slices of run {}, which has {} and is {}", run_id,
                  retry.reused_slice_count(), request.run_id(), earlier.accepted_count,
                  pb::RunState_Name(source.knowledge.state));
    return;
  }
  const bool has_source_cause = has_error(response, ErrorCode::kNotFound)
                                    ? source.may_be_deleted || !earlier.is_known
                                    : earlier.state == pb::RUN_STATE_RUNNING ||
                                          earlier.state == pb::RUN_STATE_COMPLETE ||
                                          source.reference == source.provisional_reference;
  loop_.require(runs_[run_id].may_be_deleted ||
                    (has_source_cause && !get_knowledge(snapshot, run_id).is_known),
                "retry: run {} is refused without cause: {}", request.run_id(),
                response.error_message());
}

void HistoryChecker::check_response(const pb::ClientRequest& request,
                                    const KnowledgeSnapshot& snapshot,
                                    const pb::ClientResponse& response) {
  if (response.error_code() != 0) return check_error(request, snapshot, response);
  const std::string run_id = get_request_run_id(request);
  const pb::RunStatus& status = response.run();
  if (request.has_list_runs()) {
    const pb::ClientRequest::ListRuns& options = request.list_runs();
    if (!options.is_brief()) check_list(snapshot, response);
    const bool is_complete = response.is_list_exhaustive() ||
                             (disks_.size() <= kMaxFullMeshSize && !response.has_cluster());
    if (!is_complete || options.omit_ended_runs() || options.has_filter() ||
        options.max_count() > 0) {
      return;
    }
    for (const auto& [known_id, earlier] : snapshot) {
      if (std::ranges::count(response.runs(), known_id, &pb::RunStatus::run_id) == 0)
        check_absence(known_id, earlier);
    }
    return;
  }
  if (request.has_delete_run()) runs_[run_id].knowledge.is_deleted = true;
  if (!request.has_submit() && !request.has_get_run() && !request.has_cancel_run() &&
      !request.has_update_run() && !request.has_retry_run())
    return;

  loop_.require(status.run_id() == run_id, "answer: request for run {} is answered with run {}",
                run_id, status.run_id());
  check_status(status, snapshot);
  if (loop_.get_violation() || is_lost_record(status)) return;
  if (request.has_update_run()) check_update(request.update_run().control(), status);
  if (request.has_retry_run()) check_retry(request.retry_run(), snapshot, response);
  if (request.has_submit()) {
    const ReferenceRun& submitted = references_.get_reference(request.submit().job().problem());
    const ReferenceRun* started = references_.find_started_reference(submitted.get_problem());
    loop_.require(has_problem(status, &submitted) || has_problem(status, started),
                  "guarantee 6: run {} acknowledges a submission of another problem", run_id);
  }
  loop_.require(!request.has_cancel_run() || status.state() != pb::RUN_STATE_RUNNING,
                "guarantee 6: run {} is running after an acknowledged cancel", run_id);
  if (request.get_run().include_slices()) {
    check_slices(status, request.get_run().first_slice_index());
  }
}

void HistoryChecker::check_error(const pb::ClientRequest& request,
                                 const KnowledgeSnapshot& snapshot,
                                 const pb::ClientResponse& response) {
  const std::string run_id = get_request_run_id(request);
  if (run_id.empty() || is_retryable(response) || may_be_lost(run_id)) return;
  if (request.has_retry_run()) return check_retry(request.retry_run(), snapshot, response);
  const RunHistory& run = runs_[run_id];
  if (request.has_update_run() && has_error(response, ErrorCode::kConflict))
    return require_control(run_id, run.controls.check_conflict(request.update_run().control()));
  if (has_error(response, ErrorCode::kNotFound)) {
    return check_absence(run_id, get_knowledge(snapshot, run_id));
  }
  const bool is_valid_conflict =
      has_error(response, ErrorCode::kConflict) &&
      (request.has_submit() ? run.serialized_jobs.size() > 1 || run.may_be_deleted ||
                                  !request.submit().job().data_set_ids().empty()
                            : may_be_released(run_id, request.fetch_blob().digest()));
  loop_.require(is_valid_conflict, "answer: unexpected error_code={} for run {}: {}",
                response.error_code(), run_id, response.error_message());
}

void HistoryChecker::check_list(const KnowledgeSnapshot& snapshot,
                                const pb::ClientResponse& response) {
  std::set<std::string> listed_run_ids;
  for (const pb::RunStatus& status : response.runs()) {
    loop_.require(listed_run_ids.insert(status.run_id()).second, "answer: run {} is listed twice",
                  status.run_id());
    if (!status.is_unavailable()) check_status(status, snapshot);
  }
}

void HistoryChecker::check_absence(const std::string& run_id, const RunKnowledge& earlier) {
  if (!earlier.is_known || may_be_lost(run_id)) return;
  RunHistory& run = runs_[run_id];
  loop_.require(run.may_be_deleted, "guarantee 6: acknowledged run {} is unknown", run_id);
  run.knowledge.is_deleted = true;
}

void HistoryChecker::check_status(const pb::RunStatus& status, const KnowledgeSnapshot& snapshot) {
  RunHistory& run = runs_[status.run_id()];
  if (is_lost_record(status)) {
    loop_.require(may_be_lost(status.run_id()), "guarantee 6: the record of run {} is lost",
                  status.run_id());
    return;
  }
  const RunKnowledge earlier = get_knowledge(snapshot, status.run_id());
  require_control(status.run_id(), run.controls.check_status(status, earlier.control_version));
  run.knowledge.control_version =
      std::max(run.knowledge.control_version, status.control().version());
  if (run.is_retry) run.predecessor_run_id = status.predecessor_run_id();
  const bool is_provisional = has_problem(status, run.provisional_reference);
  loop_.require(status.is_queued() == (is_provisional && status.state() == pb::RUN_STATE_RUNNING),
                "answer: run {} has is_queued={} with is_provisional={}", status.run_id(),
                status.is_queued(), is_provisional);
  loop_.require(!status.awaits_start() || !earlier.has_started || run.controls.has_hold_request() ||
                    may_be_lost(status.run_id()),
                "guarantee 6: started run {} is in the queue again", status.run_id());
  run.knowledge.has_started |= !status.awaits_start();
  if (is_provisional && run.knowledge.has_left_queue && !may_be_lost(status.run_id())) {
    // Only an answer that was overtaken may still show the provisional problem.
    loop_.require(status.is_queued() && status.accepted_count() == 0 && !earlier.has_left_queue &&
                      !earlier.is_deleted,
                  "guarantee 6: started run {} has its provisional problem again", status.run_id());
    return;
  }
  if (!check_identity(status, run)) return;
  run.knowledge.has_left_queue = run.reference == run.started_reference;
  run.keep_every_slices = status.keep_every_slices();
  run.reused_slice_count = status.retry_source().reused_slice_count();
  check_outcome(status, run);
  check_progress(status, earlier, run);
}

bool HistoryChecker::check_identity(const pb::RunStatus& status, RunHistory& run) {
  const auto candidate =
      std::ranges::find(run.candidates, status.problem_digest(), &ReferenceRun::get_problem_digest);
  if (!loop_.require(candidate != run.candidates.end(),
                     "answer: run {} has a problem that nobody submitted", status.run_id())) {
    return false;
  }
  if (run.reference != *candidate) {
    const bool is_start = run.reference == run.provisional_reference &&
                          *candidate == run.started_reference &&
                          run.knowledge.state == pb::RUN_STATE_RUNNING;
    loop_.require(run.reference == nullptr || is_start || may_be_lost(status.run_id()),
                  "guarantee 6: run {} has changed its problem", status.run_id());
    run.reference = *candidate;
    run.knowledge.accepted_count = 0;
  }
  return loop_.require(status.accepted_count() <= std::ssize(run.reference->get_certificates()),
                       "guarantee 5: run {} reports accepted_count={}, but only {} can accept",
                       status.run_id(), status.accepted_count(),
                       run.reference->get_certificates().size());
}

bool HistoryChecker::has_predecessor_cause(const pb::RunStatus& status,
                                           const RunHistory& run) const {
  if (run.reference != run.provisional_reference) return false;
  const RunHistory& predecessor = runs_.at(run.predecessor_run_id);
  const pb::RunState state = predecessor.knowledge.state;
  const std::string& code = status.failure().code();
  return (code == "predecessor_deleted" && predecessor.may_be_deleted) ||
         (code == "predecessor_cancelled" && state == pb::RUN_STATE_CANCELLED) ||
         (code == "predecessor_failed" && state == pb::RUN_STATE_FAILED);
}

bool HistoryChecker::may_lack_first_holders(const RunHistory& run) {
  return std::ranges::any_of(run.first_holder_names, [&](const std::set<std::string>& names) {
    const int64_t removed_count = std::ranges::count_if(
        names, [&](const std::string& name) { return run.earlier_removed_names.contains(name); });
    return 2 * removed_count > std::ssize(names);
  });
}

void HistoryChecker::check_outcome(const pb::RunStatus& status, const RunHistory& run) {
  const int slice_count = run.reference->get_problem().slice_count();
  loop_.require(status.state() != pb::RUN_STATE_COMPLETE || status.accepted_count() == slice_count,
                "guarantee 1: run {} is complete with accepted_count={} of {}", status.run_id(),
                status.accepted_count(), slice_count);
  loop_.require(status.state() != pb::RUN_STATE_CANCELLED || run.may_be_cancelled,
                "guarantee 6: run {} is cancelled without a request", status.run_id());
  if (status.state() != pb::RUN_STATE_FAILED) return;
  loop_.require(!status.failure().code().empty(), "guarantee 5: run {} failed without an error",
                status.run_id());
  loop_.require(run.reference->has_failure() || may_be_lost(status.run_id()) ||
                    (may_lack_first_holders(run) && status.failure().code() == "record_lost") ||
                    run.has_split_mismatch || has_predecessor_cause(status, run) ||
                    (run.worker_death_count >= kMinFatalWorkerDeathCount &&
                     run.worker_death_node_indexes.size() > 1),
                "guarantee 6: run {} failed without cause: {}: {}", status.run_id(),
                status.failure().code(), status.failure().message());
}

void HistoryChecker::check_progress(const pb::RunStatus& status, const RunKnowledge& earlier,
                                    RunHistory& run) {
  const std::string& run_id = status.run_id();
  RunKnowledge& knowledge = run.knowledge;
  const bool is_running = status.state() == pb::RUN_STATE_RUNNING;
  if (!may_be_lost(run_id)) {
    loop_.require(!earlier.is_deleted, "guarantee 6: deleted run {} is back", run_id);
    loop_.require(status.accepted_count() >= earlier.accepted_count,
                  "guarantee 3: accepted_count of run {} went back from {} to {}", run_id,
                  earlier.accepted_count, status.accepted_count());
    const pb::RunState known_state = is_running ? earlier.state : knowledge.state;
    loop_.require(known_state == pb::RUN_STATE_RUNNING || known_state == status.state(),
                  "guarantee 6: run {} changed from {} to {}", run_id,
                  pb::RunState_Name(known_state), pb::RunState_Name(status.state()));
  }
  knowledge.is_known = true;
  if (!is_running) knowledge.state = status.state();
  for (; knowledge.accepted_count < status.accepted_count(); ++knowledge.accepted_count) {
    const pb::Certificate& certificate =
        run.reference->get_certificates()[knowledge.accepted_count];
    for (const BlobRole role : list_blob_roles(certificate)) {
      if (!is_solve_output(role)) continue;
      const Digest& digest = get_blob(certificate, role).digest();
      saved_outputs_.emplace(digest, std::pair(run_id, knowledge.accepted_count));
      check_copies(run_id, knowledge.accepted_count, digest);
    }
  }
}

void HistoryChecker::check_slices(const pb::RunStatus& status, int first_slice_index) {
  if (!loop_.require(
          status.slices_size() == std::max(0, status.accepted_count() - first_slice_index),
          "guarantee 3: run {} returns {} slices from index {} with accepted_count={}",
          status.run_id(), status.slices_size(), first_slice_index, status.accepted_count())) {
    return;
  }
  const auto& certificates = runs_[status.run_id()].reference->get_certificates();
  int slice_index = first_slice_index;
  for (const pb::SavedSlice& slice : status.slices()) {
    loop_.require(
        slice.certificate().SerializeAsString() == certificates[slice_index].SerializeAsString(),
        "guarantee 4: certificate {} of run {} differs from the in-process executor's", slice_index,
        status.run_id());
    ++slice_index;
  }
}

void HistoryChecker::check_blob_removal(const Digest& digest) {
  const auto [begin, end] = saved_outputs_.equal_range(digest);
  for (auto entry = begin; entry != end; ++entry) {
    const auto& [run_id, slice_index] = entry->second;
    check_copies(run_id, slice_index, digest);
  }
}

// Unlike check_copies, this covers start states and inputs, and counts no file without a pin.
void HistoryChecker::check_pin_release(const std::string& key, const pb::StoredPin& pin) {
  const auto run = runs_.find(pin.run_id());
  if (run == runs_.end() || !run->second.knowledge.is_known || run->second.may_be_deleted ||
      may_be_lost(pin.run_id()) || !pins_required_blob(run->second, pin) ||
      may_be_released(pin.run_id(), pin.digest())) {
    return;
  }
  std::set<std::string_view> failure_domains;
  for (const auto& [node_name, entry] : disks_) {
    if ((entry.disk->has_durable_blob(pin.digest()) && entry.disk->has_metadata_key(key)) ||
        entry.disk->get_destroyed_copy_count(pin.digest()) > 0) {
      failure_domains.insert(entry.failure_domain);
    }
  }
  loop_.require(failure_domains.size() >= kRequiredCopyCount,
                "guarantee 2: a release leaves blob {} of run {} pinned in {} domains",
                ShortDigest{pin.digest()}, pin.run_id(), failure_domains.size());
}

void HistoryChecker::record_creation(const pb::RunSummary& summary) {
  const auto run = runs_.find(summary.run_id());
  if (run == runs_.end()) return;
  std::set<std::string> names;
  for (const pb::NodeReference& holder : summary.holders()) names.insert(holder.name());
  run->second.first_holder_names.insert(std::move(names));
}

void HistoryChecker::check_removal(const pb::Member& member) {
  if (!removed_names_.insert(member.name()).second || !member.is_fenced()) return;
  for (auto& [run_id, run] : runs_) {
    if (!run.knowledge.is_known) run.earlier_removed_names.insert(member.name());
  }
  for (const auto& [digest, slice] : saved_outputs_) {
    const auto& [run_id, slice_index] = slice;
    if (runs_[run_id].may_be_deleted || may_be_lost(run_id) || may_be_released(run_id, digest))
      continue;
    bool has_copy = false;
    for (const auto& [name, entry] : disks_) {
      has_copy |=
          !removed_names_.contains(name) && (entry.disk->has_durable_blob(digest) ||
                                             entry.disk->get_destroyed_copy_count(digest) > 0);
    }
    loop_.require(has_copy,
                  "guarantee 2: the removal of {} retires the last copy of slice {} of run {}",
                  member.name(), slice_index, run_id);
  }
}

bool HistoryChecker::is_thinnable(const std::string& run_id, const Digest& digest) const {
  const RunHistory& run = runs_.at(run_id);
  return run.keep_every_slices > 1 &&
         is_omitted_output(run, digest, run.reference->get_problem().slice_count());
}

bool HistoryChecker::may_be_released(const std::string& run_id, const Digest& digest) const {
  const RunHistory& run = runs_.at(run_id);
  if (run.keep_every_slices < 2) return false;
  const pb::Problem& problem = run.reference->get_problem();
  bool may_be_complete = run.may_be_deleted;
  int stored_count = 0;
  for (const auto& [node_name, entry] : disks_) {
    const auto& rows = entry.disk->get_image().metadata;
    const auto row = rows.find(kRecordKeyPrefix + run_id);
    pb::StoredRecord record;
    may_be_complete |= row != rows.end() && record.ParseFromString(row->second) &&
                       record.decided().summary().state() == pb::RUN_STATE_COMPLETE;
    while (rows.contains(get_saved_slice_key_prefix(run_id) + std::to_string(stored_count)))
      ++stored_count;
  }
  if (may_be_complete && is_thinnable(run_id, digest)) return true;
  // A retry takes over its source's releases before it has imported all slices.
  stored_count = std::min(std::max(stored_count, run.reused_slice_count), problem.slice_count());
  if (get_method(problem) != Method::kSequential || stored_count < 3) return false;
  const auto& certificates = run.reference->get_certificates();
  return is_omitted_output(run, digest, stored_count) &&
         certificates[stored_count - 1].output().digest() != digest &&
         certificates[stored_count - 2].output().digest() != digest;
}

// Only a fault may leave a saved output with fewer than two fsynced copies.
void HistoryChecker::check_copies(const std::string& run_id, int slice_index,
                                  const Digest& digest) {
  if (runs_[run_id].may_be_deleted || may_be_lost(run_id) || may_be_released(run_id, digest))
    return;
  std::set<std::string_view> failure_domains;
  for (const auto& [node_name, entry] : disks_) {
    if (entry.disk->has_durable_blob(digest) || entry.disk->get_destroyed_copy_count(digest) > 0) {
      failure_domains.insert(entry.failure_domain);
      if (failure_domains.size() >= kRequiredCopyCount) break;
    }
  }
  loop_.require(failure_domains.size() >= kRequiredCopyCount,
                "guarantee 2: output {} of saved slice {} of run {} is fsynced in {} domains",
                ShortDigest{digest}, slice_index, run_id, failure_domains.size());
}

}  // namespace parareal::simulator
