#include "protocol/requests/submission.h"

#include <fmt/ranges.h>

#include <memory>

#include "common/input_parts.h"
#include "common/run_id.h"
#include "protocol/core/failure.h"
#include "protocol/placement/cpu_classes.h"
#include "protocol/placement/delivering_node.h"
#include "protocol/placement/failed_nodes.h"
#include "protocol/placement/record_group.h"
#include "protocol/placement/state_space.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/record_state.h"
#include "protocol/record/register_changes.h"
#include "protocol/requests/input_distribution.h"
#include "protocol/requests/record_creation.h"
#include "protocol/runs/run_directory.h"
#include "protocol/runs/storage_estimate.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {
namespace {

bool lacks_input_space(const LoadTable& loads, const pb::Job& job, const pb::Member* member) {
  int64_t size_bytes = 0;
  for (const JobBlob& input : list_job_blobs(job)) {
    size_bytes += input.blob.size_bytes();
  }
  return size_bytes > 0 && (member->process().is_disk_full() ||
                            loads.get_sample(*member).free_disk_bytes() < size_bytes);
}

Result<void> check_memory(const Membership& membership, const pb::Problem& problem) {
  int64_t largest_bytes = 0;
  for (const pb::Member* member : membership.get_nodes()) {
    if (is_equipped(*member, problem)) return {};
    if (!has_model(*member, get_model_id(problem))) continue;
    largest_bytes = std::max(largest_bytes, member->process().memory_bytes());
  }
  if (largest_bytes == 0) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the job has state_size_bytes={} and memory_gib={:g}, and needs at least {} "
                    "bytes of memory, but the "
                    "largest node has memory_bytes={}; use a smaller model or larger nodes",
                    problem.state_size_bytes(),
                    std::ldexp(static_cast<double>(problem.model_memory_bytes()), -30),
                    get_required_memory_bytes(problem), largest_bytes);
}

Result<void> check_state_space(const Membership& membership, const pb::Problem& problem) {
  int64_t largest_bytes = 0;
  for (const pb::Member* member : membership.get_nodes()) {
    if (!is_equipped(*member, problem) || member->process().is_disk_full()) continue;
    if (has_state_space(*member, problem)) return {};
    largest_bytes = std::max(largest_bytes, member->process().initial_free_disk_bytes());
  }
  if (largest_bytes == 0) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the job needs a node with disk space for {} states of state_size_bytes={}, "
                    "but the largest has free_disk_bytes={}; delete runs or add nodes",
                    kRequiredStateCount, problem.state_size_bytes(), largest_bytes);
}

Result<void> check_copy_space(const Membership& membership, const LoadTable& loads,
                              const pb::Problem& problem) {
  const auto get_free_bytes = [&](const pb::Member& member) {
    return loads.get_sample(member).free_disk_bytes();
  };
  if (has_copy_space(membership.get_roster(), problem, get_free_bytes)) return {};
  return make_error(
      ErrorCode::kResourceExhausted,
      "a state with state_size_bytes={} does not fit in two failure domains, but each "
      "result is saved twice; delete runs or add nodes",
      problem.state_size_bytes());
}

Result<void> check_cpu_class(const Membership& membership, const pb::Problem& problem) {
  std::set<std::string> cpu_classes;
  for (const pb::Member* member : membership.get_nodes()) {
    if (has_cpu_class(*member, problem)) return {};
    cpu_classes.insert(member->process().cpu_class());
  }
  return make_error(ErrorCode::kInvalidArgument, "no node has cpu_class={}; expected one of {}",
                    problem.cpu_class(), fmt::join(cpu_classes, ", "));
}

Result<void> check_uploads(const BlobTable& blobs, const pb::Job& job) {
  for (const JobBlob& input : list_job_blobs(job)) {
    if (blobs.contains(input.blob.digest())) continue;
    return make_error(ErrorCode::kUnavailable, "an intact copy of {} with sha256={} {}",
                      input.description, format_hex(input.blob.digest()), kMissingInputDescription);
  }
  return {};
}

// A part that another run pins, such as an earlier member of an ensemble, needs no further space.
int64_t count_new_part_bytes(const BlobTable& blobs, const pb::Job& job) {
  int64_t size_bytes = 0;
  for (const pb::ModelInput& part : job.input_parts()) {
    if (!blobs.has_any_pin(part.blob().digest())) size_bytes += part.blob().size_bytes();
  }
  return size_bytes;
}

// Returns version 1 of the run's register.
Result<pb::Register> admit_job(NodeContext& context, BlobTable& blobs, const LoadTable& loads,
                               const std::string& run_id, const pb::Job& job) {
  RETURN_IF_ERROR(check_failure_domains(context.membership));
  RETURN_IF_ERROR(check_copy_space(context.membership, loads, job.problem()));
  const bool may_await_slots = expects_compute_nodes(context.membership);
  RETURN_IF_ERROR(check_job_fits(context.membership, job));
  RETURN_IF_ERROR(check_uploads(blobs, job));
  pb::Register value;
  pb::RunDefinition& definition = *value.mutable_definition();
  *definition.mutable_job() = job;
  // This node has computed that state, which may have other bits on the run's nodes.
  if (job.has_model_description() &&
      (needs_cpu_class(job.problem()) ||
       !has_cpu_class(context.membership.get_self(), job.problem()))) {
    definition.mutable_job()->mutable_model_description()->clear_initial_state();
  }
  definition.set_submitted_at_ms(context.runtime.get_environment().get_wall_time_ms());
  // The retry of a continuation has the verdict of the run that it repeats.
  if (job.has_retry_source() && job.deadline_at_ms() > 0 &&
      job.deadline_at_ms() <= definition.submitted_at_ms())
    definition.mutable_job()->set_is_deadline_infeasible(true);
  for (std::string& name : choose_placement(context.membership, run_id, job.problem())) {
    definition.add_placement(std::move(name));
  }
  if (!is_valid_definition(definition) ||
      (!may_await_slots && find_placed_name(context.membership, run_id, definition, 0).empty())) {
    return make_error(ErrorCode::kUnavailable, "no live node can run {} slices of the model {}",
                      job.problem().slice_count(), get_model_id(job.problem()));
  }
  pb::RunSummary& summary = *value.mutable_summary();
  summary = choose_first_holders(context.membership, run_id);
  summary.set_version(1);
  summary.set_awaits_delivery(!job.deliver_to().empty());
  summary.set_store_name(get_store_name(job));
  summary.set_storage_bytes(estimate_storage_bytes(job));
  // The job's blobs are stored before the run exists, so the free space then reflects them.
  const int64_t blob_bytes = get_quorum_size(context, summary) *
                             (count_bundle_bytes(job.problem()) + count_new_part_bytes(blobs, job));
  RETURN_IF_ERROR(check_disk_space(context, loads, summary.storage_bytes() + blob_bytes));
  return value;
}

// Stores the inputs on the first holders, decides version 1, and has a holder confirm it.
class Creation : public std::enable_shared_from_this<Creation> {
 public:
  Creation(NodeContext& context, const BlobTable& blobs, const LoadTable& loads, pb::Register value,
           pb::ClientRequest request, ResponseHandler handler)
      : context_(context),
        blobs_(blobs),
        loads_(loads),
        value_(std::move(value)),
        request_(std::move(request)),
        handler_(std::move(handler)) {}

  void start() {
    distribute_inputs(context_, value_,
                      std::bind_front(&Creation::handle_inputs, shared_from_this()),
                      submission_id_);
  }

 private:
  void handle_inputs(bool is_on_majority) {
    if (is_on_majority) {
      return create_record(context_, value_, request_,
                           std::bind_front(&Creation::release_uploads, shared_from_this()),
                           handler_);
    }
    // The copies may have exposed a damaged upload, which only the client can replace.
    if (const auto uploads = check_uploads(blobs_, value_.definition().job()); !uploads) {
      return refuse_submission(make_error_response(uploads.error()));
    }
    if (const auto space = check_input_space(context_.membership, loads_, value_); !space) {
      return refuse_submission(make_error_response(space.error()));
    }
    refuse_submission(make_unavailable_response(context_.membership, value_.summary()));
  }

  void release_uploads() { release_inputs(context_, value_, submission_id_); }

  void refuse_submission(pb::ClientResponse response) {
    release_uploads();
    handler_(std::move(response));
  }

  NodeContext& context_;
  const BlobTable& blobs_;
  const LoadTable& loads_;
  pb::Register value_;
  pb::ClientRequest request_;
  ResponseHandler handler_;
  const uint64_t submission_id_ = context_.runtime.generate_id();
};

}  // namespace

Result<void> check_failure_domains(const Membership& membership) {
  std::set<std::string> domains;
  std::set<std::string> eligible_domains;
  for (const pb::Member* member : membership.get_roster()) {
    if (member->mode() != pb::NODE_MODE_ACTIVE || member->process().is_disk_full()) continue;
    domains.insert(member->process().failure_domain());
    if (membership.is_eligible(member->name())) {
      eligible_domains.insert(member->process().failure_domain());
    }
  }
  if (eligible_domains.size() >= kRequiredCopyCount) return {};
  return make_error(
      domains.size() < kRequiredCopyCount ? ErrorCode::kResourceExhausted : ErrorCode::kUnavailable,
      "the cluster has {} failure domains that are up and have disk space; expected at least {}, "
      "since each result is saved twice",
      eligible_domains.size(), kRequiredCopyCount);
}

Result<void> check_disk_space(NodeContext& context, const LoadTable& loads, int64_t storage_bytes) {
  int64_t available_bytes = 0;
  int unreachable_count = 0;
  int64_t unreachable_bytes = 0;
  for (const pb::Member* member : context.membership.get_roster()) {
    const int64_t free_bytes = loads.get_sample(*member).free_disk_bytes();
    if (context.membership.is_eligible(member->name())) {
      available_bytes += free_bytes;
    } else if (member->mode() == pb::NODE_MODE_ACTIVE && !member->process().is_disk_full()) {
      ++unreachable_count;
      unreachable_bytes += free_bytes > 0 ? free_bytes : storage_bytes;  // 0 is unknown.
    }
  }
  // This total also has the runs whose records are lost, but needs no pass over the queue.
  if (storage_bytes <= available_bytes - context.catalog.get_active_storage_bytes()) return {};
  available_bytes -= count_reserved_disk_bytes(context);
  if (storage_bytes <= available_bytes) return {};
  if (storage_bytes <= available_bytes + unreachable_bytes) {
    return make_error(ErrorCode::kUnavailable,
                      "the run needs storage_bytes={}, which the cluster lacks without the {} "
                      "nodes that node {} does not reach",
                      storage_bytes, unreachable_count, context.runtime.get_name());
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "the run needs storage_bytes={}, but the cluster has {} bytes that active runs "
                    "have not reserved; delete runs, add nodes or use fewer slices",
                    storage_bytes, std::max<int64_t>(available_bytes, 0));
}

Result<void> check_input_space(const Membership& membership, const LoadTable& loads,
                               const pb::Register& value) {
  std::vector<std::string> full_names;
  for (const pb::NodeReference& holder : value.summary().holders()) {
    if (membership.is_alive(holder) &&
        lacks_input_space(loads, value.definition().job(), membership.find(holder.name()))) {
      full_names.push_back(holder.name());
    }
  }
  if (2 * std::ssize(full_names) < value.summary().holders_size()) return {};
  std::ranges::sort(full_names);
  return make_error(ErrorCode::kResourceExhausted,
                    "the job's inputs need space on a majority of its {} record holders, but the "
                    "nodes {} are full; delete runs or add nodes",
                    value.summary().holders_size(), fmt::join(full_names, ", "));
}

Result<void> check_job_fits(const Membership& membership, const pb::Job& job) {
  if (!expects_compute_nodes(membership)) {
    RETURN_IF_ERROR(check_cpu_class(membership, job.problem()));
    RETURN_IF_ERROR(check_memory(membership, job.problem()));
    RETURN_IF_ERROR(check_state_space(membership, job.problem()));
  }
  return check_store(membership, job);
}

void retain_predecessor(NodeContext& context, const ResponseHandler& handler,
                        const pb::ClientResponse& submitted) {
  if (!submitted.run().is_queued()) return handler(submitted);
  pb::ClientRequest request;
  request.mutable_add_continuation()->set_run_id(submitted.run().run_id());
  route_request(context, submitted.run().predecessor_run_id(), request,
                [handler, submitted](const pb::ClientResponse& response) {
                  handler(has_error(response, ErrorCode::kUnavailable) ? response : submitted);
                });
}

void submit_job(NodeContext& context, BlobTable& blobs, const LoadTable& loads, RunQueue& queue,
                const pb::ClientRequest& request, ResponseHandler handler) {
  const std::string run_id = compute_run_id(request.submit().request_id());
  if (context.catalog.find(run_id)) {
    route_request(context, run_id, request, std::move(handler));
    return;
  }
  Result<pb::Register> value = admit_job(context, blobs, loads, run_id, request.submit().job());
  if (!value) {
    handler(make_error_response(value.error()));
    return;
  }
  value->mutable_summary()->set_thinned_slice_count(request.submit().thinned_slice_count());
  const Result<bool> awaits_start = queue.begin_submission(run_id);
  if (!awaits_start) return handler(make_error_response(awaits_start.error()));
  value->mutable_summary()->set_awaits_start(*awaits_start);
  queue.assign_position(*value);
  if (request.submit().is_held()) {
    pb::RunControl hold;
    hold.set_is_held(true);
    update_control(*value, hold);
  }
  update_index_entry(*value);
  const auto respond = [&queue, run_id, handler = std::move(handler)](pb::ClientResponse response) {
    queue.end_submission(run_id, /*may_exist=*/response.error_code() == 0 ||
                                     has_error(response, ErrorCode::kUnavailable));
    handler(std::move(response));
  };
  std::make_shared<Creation>(context, blobs, loads, std::move(*value), request, respond)->start();
}

}  // namespace parareal
