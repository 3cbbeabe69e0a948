#include "protocol/record/run_status.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "protocol/core/failure.h"
#include "protocol/membership/run_control.h"
#include "protocol/placement/delivering_node.h"
#include "protocol/placement/model_versions.h"
#include "protocol/placement/placement.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/reconfiguration.h"
#include "protocol/record/register_changes.h"
#include "protocol/slices/slice_replicator.h"
#include "scheme/certificate/inherited_error.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

constexpr size_t kMaxStallCauseCount = 3;

int count_references(const Copies& copies, const std::string& name) {
  return name.empty() ? 0 : std::ranges::count(copies, name, &pb::NodeReference::name);
}

// Clients try the copies in order, so those that can answer go first, and retired ones are omitted.
// So are the dead and unconfirmed ones once they have been replaced.
void order_copies(const Membership& membership, Copies& copies) {
  copies.erase(std::remove_if(copies.begin(), copies.end(),
                              [&](const auto& copy) { return membership.is_retired(copy); }),
               copies.end());
  std::stable_partition(copies.begin(), copies.end(),
                        [&](const auto& copy) { return membership.is_alive(copy); });
  const auto first_unconfirmed = std::stable_partition(
      copies.begin(), copies.end(), std::bind_front(is_confirmed_copy, std::cref(membership)));
  if (has_confirmed_copies(membership, copies)) copies.erase(first_unconfirmed, copies.end());
}

// Empty if the run is not stalled.
std::string find_stall_cause(const Membership& membership, const RecordState& state,
                             int saved_count) {
  const pb::Problem& problem = state.get_job().problem();
  if (saved_count == problem.slice_count()) return {};
  if (awaits_model(membership, problem)) {
    return fmt::format(
        "an earlier release stored the run without its model {}; it waits for `parareal model "
        "attach {} PATH`",
        problem.model().name(), state.get_run_id());
  }
  const auto find_owner = [&](int slice_index) {
    return find_slice_owner(membership, state.get_run_id(), state.get_register().definition(),
                            slice_index);
  };
  if (find_owner(saved_count).empty()) {
    const auto is_available = [&](const pb::Member* member) {
      return membership.is_eligible(member->name()) && has_cpu_class(*member, problem);
    };
    if (!problem.cpu_class().empty() &&
        std::ranges::none_of(membership.get_nodes(), is_available)) {
      return fmt::format("the run waits for a live, active node with cpu_class={}",
                         problem.cpu_class());
    }
    return fmt::format(
        "no live, active node has the model {}, {} solve slots, {} bytes of memory and free disk "
        "space, so the run waits for slots",
        get_model_id(problem), std::max(problem.slots_per_solve(), 1),
        get_required_memory_bytes(problem));
  }
  std::vector<std::string> causes;
  for (const pb::Member* member : membership.get_nodes()) {
    for (const pb::DeclinedSlice& decline : member->process().declined_slices()) {
      const std::string& cause =
          state.get_job().awaits_predecessor() ? decline.start_failure() : decline.stall_cause();
      if (decline.run_id() != state.get_run_id() || decline.saved_count() != saved_count ||
          cause.empty() || decline.slice_index() < 0 || causes.size() == kMaxStallCauseCount) {
        continue;
      }
      const std::string owner_name = find_owner(decline.slice_index());
      causes.push_back(cause);
      if (owner_name != member->name())
        causes.back() += fmt::format(" (now on node {})", owner_name);
    }
  }
  return fmt::format("{}", fmt::join(causes, "; "));
}

void describe_register(const pb::Register& value, pb::RunStatus& status) {
  const pb::Job& job = value.definition().job();
  status.set_run_id(value.summary().run_id());
  status.set_name(job.name());
  status.set_owner(job.owner());
  set_precedence(get_precedence(value.summary(), job), status);
  *status.mutable_control() = get_run_control(value.summary(), job);
  if (const pb::EnsembleMember* member = find_ensemble_member(value.definition()))
    *status.mutable_ensemble() = *member;
  status.set_has_ended_held(value.summary().control().is_held() && !is_held(value.summary()));
  if (job.has_retry_source()) *status.mutable_retry_source() = job.retry_source();
  status.set_state(value.summary().state());
  status.set_predecessor_run_id(job.predecessor_run_id());
  *status.mutable_data_set_ids() = job.data_set_ids();
  status.set_is_queued(job.awaits_predecessor() && status.state() == pb::RUN_STATE_RUNNING);
  status.set_awaits_start(awaits_queue(value.summary()));
  *status.mutable_index_entry() = make_index_entry(value.definition());
  if (value.has_failure()) *status.mutable_failure() = value.failure();
  status.set_submitted_at_ms(value.definition().submitted_at_ms());
  status.set_finished_at_ms(value.finished_at_ms());
  status.set_slice_count(job.problem().slice_count());
  status.set_step_count(job.problem().step_count());
  status.set_tolerance(job.problem().tolerance());
  status.set_problem_digest(compute_problem_digest(job.problem()));
  status.set_keep_every_slices(job.keep_every_slices());
  status.set_thinned_slice_count(value.summary().thinned_slice_count());
  status.set_cpu_class(job.problem().cpu_class());
  if (job.problem().model().has_bundle()) {
    *status.mutable_model_bundle() = job.problem().model().bundle();
    status.mutable_model_bundle()->clear_blobs();
  }
}

void add_inherited_error(const RecordState& state, pb::RunStatus& status) {
  const pb::Job& job = state.get_job();
  status.set_has_unknown_initial_error(!job.predecessor_run_id().empty() &&
                                       !job.has_inherited_error_bound());
  if (job.inherited_error_bound() == 0) return;
  std::vector<pb::Certificate> certificates(status.accepted_count());
  for (size_t index = 0; index < certificates.size(); ++index) {
    certificates[index] = state.get_slices()[index].certificate();
  }
  const std::vector<double> bounds =
      compute_total_error_bounds(job.problem(), job.inherited_error_bound(), certificates);
  status.set_own_error_bound(status.error_bound());
  status.set_error_bound(bounds.empty() ? job.inherited_error_bound() : bounds.back());
  status.mutable_total_error_bounds()->Assign(bounds.end() - status.slices_size(), bounds.end());
}

// A job that lists no ancestors may rest on any slice of its predecessor or of its retry source.
void add_unfinished_ancestors(const pb::Job& job, pb::RunStatus& status) {
  *status.mutable_unfinished_ancestors() = job.unfinished_ancestors();
  if (job.lists_ancestors()) return;
  if (!job.predecessor_run_id().empty() && !job.awaits_predecessor()) {
    pb::UnfinishedAncestor& predecessor = *status.add_unfinished_ancestors();
    predecessor.set_run_id(job.predecessor_run_id());
    predecessor.set_error_bound(job.has_inherited_error_bound() ? job.inherited_error_bound() : 1);
  }
  if (job.has_retry_source() && status.state() != pb::RUN_STATE_COMPLETE) {
    pb::UnfinishedAncestor& source = *status.add_unfinished_ancestors();
    source.set_run_id(job.retry_source().run_id());
    source.set_error_bound(1);
    source.set_is_retry_source(true);
  }
}

}  // namespace

// A replaced disk's node keeps its name, but has no copy of the record until it is a holder again.
void describe_holders(const Membership& membership, const pb::RunSummary& summary,
                      pb::RunStatus& status) {
  for (const pb::NodeReference& holder : summary.holders()) {
    if (!membership.is_retired(holder)) status.add_record_holder_names(holder.name());
  }
  status.set_retired_holder_count(summary.holders_size() - status.record_holder_names_size());
  status.set_missing_holder_count(count_missing_holders(summary, membership));
}

pb::RunStatus make_run_status(const Membership& membership, const RecordState& state,
                              int saved_count, const pb::ClientRequest::GetRun& request) {
  CHECK(saved_count <= state.get_saved_count(),
        "run_id={} reports saved_count={}, but its certificate chain has {}", state.get_run_id(),
        saved_count, state.get_saved_count());
  pb::RunStatus status;
  describe_register(state.get_register(), status);
  describe_holders(membership, state.get_summary(), status);
  if (request.include_job()) *status.mutable_job() = state.get_job();
  status.set_accepted_count(saved_count);
  if (status.state() == pb::RUN_STATE_COMPLETE && saved_count < status.slice_count()) {
    status.set_state(pb::RUN_STATE_FAILED);
    *status.mutable_failure() =
        make_failure("record_lost", "every disk that had some of the run's certificates is lost");
  }
  if (status.state() == pb::RUN_STATE_RUNNING) {
    if (!is_held(state.get_summary()))
      status.set_stall_cause(find_stall_cause(membership, state, saved_count));
    status.set_awaits_model(awaits_model(membership, state.get_job().problem()));
  }

  const std::string& node_name = request.referenced_node_name();
  int reference_count = count_references(state.get_summary().holders(), node_name);
  double work = 0;
  int64_t step_count = 0;
  for (int index = 0; index < std::ssize(state.get_slices()); ++index) {
    const pb::SavedSlice& slice = state.get_slices()[index];
    for (const BlobRole role : list_blob_roles(slice)) {
      reference_count += count_references(get_copies(slice, role), node_name);
    }
    if (index >= saved_count) continue;
    work += slice.certificate().work();
    step_count += get_step_range(state.get_job().problem(), index).step_count;
    status.set_error_bound(std::max(status.error_bound(), slice.certificate().error_bound()));
    status.set_last_saved_at_ms(std::max(status.last_saved_at_ms(), slice.saved_at_ms()));
    status.set_degraded_slice_count(status.degraded_slice_count() + is_degraded(membership, slice));
    if (request.include_slices() && index >= request.first_slice_index()) {
      pb::SavedSlice& listed = *status.add_slices() = slice;
      if (listed.has_checkpoint()) listed.mutable_checkpoint()->clear_link_history();
      for (const BlobRole role : list_blob_roles(slice)) {
        order_copies(membership, get_mutable_copies(listed, role));
      }
    }
  }
  status.set_node_reference_count(reference_count);
  add_inherited_error(state, status);
  add_unfinished_ancestors(state.get_job(), status);
  status.set_disproving_failure_code(get_disproving_failure_code(state.get_register()));
  if (step_count > 0) status.set_work_ratio(work / step_count);
  return status;
}

void describe_delivery(const Membership& membership, const pb::Register& value,
                       const pb::DeliveryProgress& report, pb::RunStatus& status) {
  status.set_deliver_to(value.definition().job().deliver_to());
  if (status.deliver_to().empty()) return;
  pb::DeliveryProgress& delivery = *status.mutable_delivery();
  delivery = value.has_delivery() ? value.delivery() : value.delivered_prefix();
  // A holder will reopen a short delivery.
  if (value.has_delivery() && !has_short_delivery(value, status.accepted_count())) return;
  delivery.clear_confirmed_at_ms();
  // A recovery may have left the run with fewer slices than its store.
  delivery.set_slice_count(std::min(delivery.slice_count(), status.accepted_count()));
  delivery.set_reported_slice_count(report.slice_count());
  delivery.set_error(report.error());
  const std::string& store_name = value.summary().store_name();
  delivery.set_node_name(find_delivering_node(membership, value.summary()));
  if (delivery.node_name().empty())
    delivery.set_error(fmt::format("no live storage node has the store {}", store_name));
}

}  // namespace parareal
