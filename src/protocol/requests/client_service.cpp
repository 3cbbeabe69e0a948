#include "protocol/requests/client_service.h"

#include <fmt/ranges.h>

#include <memory>

#include "protocol/core/failure.h"
#include "protocol/placement/failed_nodes.h"
#include "protocol/placement/model_versions.h"
#include "protocol/requests/blob_gathering.h"
#include "protocol/requests/data_set_references.h"
#include "protocol/requests/departure_service.h"
#include "protocol/requests/input_distribution.h"
#include "protocol/requests/log_keeper.h"
#include "protocol/requests/pending_blob.h"
#include "protocol/requests/registered_model_vote.h"
#include "protocol/requests/request_proxy.h"
#include "protocol/requests/run_retry.h"
#include "protocol/requests/submission.h"
#include "protocol/slices/slice_replicator.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

std::optional<pb::CopyRequest> find_copy_request(const pb::RunStatus& run, const Digest& digest) {
  for (const BlobRole role : {BlobRole::kOutput, BlobRole::kStartState, BlobRole::kDiagnostics}) {
    for (const pb::SavedSlice& slice : run.slices()) {
      if (digest.empty() || get_blob(slice.certificate(), role).digest() != digest) continue;
      if (is_released(slice, role)) continue;
      if (run.thinned_slice_count() == 0) return make_copy_request(slice, role);
      return make_copy_request(std::vector(run.slices().begin(), run.slices().end()),
                               slice.certificate().slice_index(), role);
    }
  }
  for (const JobBlob& input : list_job_blobs(run.job())) {
    if (input.blob.digest() != digest) continue;
    pb::CopyRequest request;
    request.set_digest(digest);
    request.set_size_bytes(input.blob.size_bytes());
    *request.mutable_source_names() = run.record_holder_names();
    return request;
  }
  return std::nullopt;
}

Error describe_absent_blob(const pb::RunStatus& run, const Digest& digest) {
  for (const pb::SavedSlice& slice : run.slices()) {
    if (slice.is_output_released() && slice.certificate().output().digest() == digest)
      return make_released_state_error(run, slice.certificate().slice_index());
  }
  return make_error(ErrorCode::kNotFound, "run_id={} has no blob sha256={}", run.run_id(),
                    format_hex(digest));
}

// A draining node still votes on new runs, and an operator may stop all of them together.
bool needs_draining_nodes(const NodeContext& context) {
  std::vector<Quorum::Voter> voters = context.settled_roster.get_voters();
  bool has_draining_node = false;
  for (Quorum::Voter& voter : voters) {
    const pb::Member* member = context.membership.find(voter.node.name());
    if (!member || context.membership.is_retired(voter.node)) continue;
    has_draining_node |= member->mode() == pb::NODE_MODE_DRAINING;
    voter.has_answered = voter.is_caught_up =
        member->mode() == pb::NODE_MODE_ACTIVE && context.membership.is_alive(member->name());
  }
  return has_draining_node && !context.settled_roster.make_quorum(std::move(voters)).is_met();
}

}  // namespace

ClientService::ClientService(NodeContext& context, const Gossip& gossip, BlobTable& blobs,
                             BlobExchange& exchange, BlobRestorer& copies, const LoadTable& loads,
                             RunLister& lister, RunQueue& queue, const RetryIndex& retries)
    : context_(context),
      gossip_(gossip),
      blobs_(blobs),
      exchange_(exchange),
      copies_(copies),
      loads_(loads),
      lister_(lister),
      queue_(queue),
      retries_(retries) {
  serve_blob_searches(context, blobs);
  serve_registered_model_votes(context);
  context.messenger.set_handler(pb::Envelope::kProxiedRequest,
                                std::bind_front(&ClientService::handle_proxied_request, this));
  context.messenger.set_run_handler(
      pb::Envelope::kStartRunRequest,
      [this](const pb::Envelope& message) { start_request_run_ids_.insert(message.run_id()); });
}

void ClientService::handle_request(const pb::ClientRequest& request, ResponseHandler handler) {
  // The roster shows an operator why a node that has joined serves nothing else.
  const Result<void> readiness = request.has_get_cluster() || request.has_set_node_mode()
                                     ? gossip_.check_roster_access()
                                     : gossip_.check_joined();
  if (!readiness) return handler(make_error_response(readiness.error()));
  if (context_.membership.get_self().is_fenced() && !request.has_get_cluster()) {
    return handler(make_error_response(make_error(
        ErrorCode::kUnavailable, "node {} is being removed, or has been; ask another node",
        context_.runtime.get_name())));
  }
  if (context_.runtime.is_compute_node() && needs_storage_node(request))
    return proxy_client_request(context_, blobs_, request, std::move(handler));
  switch (request.request_case()) {
    case pb::ClientRequest::kSubmit:
      if (request.submit().is_dry_run()) {
        const Result<void> checked = check_job_fits(context_.membership, request.submit().job());
        return handler(checked ? pb::ClientResponse() : make_error_response(checked.error()));
      }
      return submit_with_references(
          context_, request.submit(),
          [this, request](ResponseHandler respond) {
            submit_job(context_, blobs_, loads_, queue_, request, std::move(respond));
          },
          std::bind_front(retain_predecessor, std::ref(context_), std::move(handler)));
    case pb::ClientRequest::kDataSet:
      return data_sets_.handle_request(request.data_set(), handler);
    case pb::ClientRequest::kGetRun:
      return route_request(
          context_, request.get_run().run_id(), request,
          [this, run_id = request.get_run().run_id(),
           handler = std::move(handler)](pb::ClientResponse response) {
            if (response.is_run_deleted() && response.disproving_failure_code().empty())
              response.set_disproving_failure_code(retries_.find_retry_failure_code(run_id));
            handler(std::move(response));
          });
    case pb::ClientRequest::kCancelRun:
      return route_request(context_, request.cancel_run().run_id(), request, std::move(handler));
    case pb::ClientRequest::kUpdateRun:
      return route_request(context_, request.update_run().run_id(), request, std::move(handler));
    case pb::ClientRequest::kRetryRun:
      return retry_run(context_, std::bind_front(&ClientService::handle_request, this),
                       request.retry_run(), std::move(handler));
    case pb::ClientRequest::kClaimDeadline:
      return deadline_claims_.handle_request(request.claim_deadline(), handler);
    case pb::ClientRequest::kDeleteRun:
      return delete_run(request, std::move(handler));
    case pb::ClientRequest::kDequeueRun:
      if (request.dequeue_run().has_node_fault() || request.dequeue_run().has_refusal()) {
        return decline_start(request.dequeue_run(), std::move(handler));
      }
      return dequeue_run(request, std::move(handler));
    case pb::ClientRequest::kTakeStartRequests:
      return handler(take_start_requests());
    case pb::ClientRequest::kListDeliveries:
      return handler(deliveries_.list_deliveries());
    case pb::ClientRequest::kReportDelivery:
      return route_request(context_, request.report_delivery().run_id(), request,
                           std::move(handler));
    case pb::ClientRequest::kListRuns:
      return lister_.list_runs(request.list_runs(), std::move(handler));
    case pb::ClientRequest::kFetchBlob:
      if (request.fetch_blob().run_id().empty())
        return data_sets_.fetch_part(request.fetch_blob().digest(), handler);
      return fetch_blob(request.fetch_blob(), std::move(handler));
    case pb::ClientRequest::kReadLog:
      return read_log(context_, request.read_log(), handler);
    case pb::ClientRequest::kRenewUploads:
      return gather_blobs(context_, blobs_, exchange_, request.renew_uploads(), std::move(handler));
    case pb::ClientRequest::kConfirmRegisteredModel:
      return confirm_registered_model(context_, request.confirm_registered_model(),
                                      std::move(handler));
    case pb::ClientRequest::kConfirmBounds:
      if (const auto code = retries_.find_disproof(request.confirm_bounds())) {
        pb::ClientResponse response;
        response.set_disproving_failure_code(*code);
        return handler(std::move(response));
      }
      return handler(make_error_response(make_error(ErrorCode::kUnavailable,
                                                    "the bounds of run_id={} need its record",
                                                    request.confirm_bounds().run_id())));
    case pb::ClientRequest::kAttachModel:
      return attach_model(request, handler);
    case pb::ClientRequest::kGetCluster:
      return handler(describe_cluster());
    case pb::ClientRequest::kSetNodeMode:
      return modes_.change_modes(request.set_node_mode(), std::move(handler));
    case pb::ClientRequest::kCheckDrain:
      return check_drain(context_, request.check_drain().node_name(), handler);
    default:
      return handler(make_error_response({ErrorCode::kInvalidArgument, "the request is empty"}));
  }
}

void ClientService::handle_proxied_request(const pb::Envelope& message) {
  if (context_.runtime.is_compute_node() || !context_.is_ready)
    return context_.messenger.reply(Caller(message), {});
  const auto send_reply = [this, caller = Caller(message)](pb::ClientResponse response) {
    pb::Envelope reply;
    *reply.mutable_client_response() = response_parts_.split_response(std::move(response));
    context_.messenger.reply(caller, std::move(reply));
  };
  if (message.proxied_request().response_id() != 0)
    return send_reply(response_parts_.read_part(message.proxied_request()));
  const auto serve_request = [this, message, send_reply](const pb::ClientResponse& gathering) {
    const pb::ClientRequest& request = message.proxied_request().request();
    if (!gathering.missing_digests().empty()) {
      send_reply(make_error_response(
          make_error(ErrorCode::kUnavailable, "node {} cannot copy the blob sha256={} from node {}",
                     context_.runtime.get_name(), format_hex(gathering.missing_digests(0)),
                     message.sender().name())));
    } else if (message.run_id().empty()) {
      handle_request(request, send_reply);
    } else {
      route_request(context_, message.run_id(), request, send_reply);
    }
  };
  gather_proxied_blobs(context_, blobs_, exchange_, message, serve_request);
}

void ClientService::delete_run(const pb::ClientRequest& request, ResponseHandler handler) {
  const std::string& run_id = request.delete_run().run_id();
  if (const pb::RunSummary* summary = context_.catalog.find(run_id);
      summary != nullptr && summary->is_data_set()) {
    return handler(make_unknown_run_response(run_id));
  }
  const auto handle_response = [run_id, handler = std::move(handler)](pb::ClientResponse response) {
    // Finding the run deleted is the success of this request, whether or not it is a retry.
    if (response.is_run_deleted()) {
      response.Clear();
      response.mutable_run()->set_run_id(run_id);
    }
    handler(std::move(response));
  };
  route_request(context_, run_id, request, handle_response);
}

void ClientService::dequeue_run(const pb::ClientRequest& request, ResponseHandler handler) {
  const std::string& run_id = request.dequeue_run().run_id();
  const pb::RunSummary* summary = context_.catalog.find(run_id);
  if (!summary) {
    return handler(make_error_response(
        make_error(ErrorCode::kUnavailable, "run_id={} is not in this node's catalog", run_id)));
  }
  if (context_.catalog.has_ended(run_id)) {
    return route_request(context_, run_id, request, std::move(handler));
  }
  // As in a creation, a majority has the inputs before the register names them.
  pb::Register value;
  *value.mutable_summary() = *summary;
  *value.mutable_definition()->mutable_job() = extract_stored_job(request);
  const auto handle_inputs = [this, request, value, run_id, handler](bool is_on_majority) {
    if (is_on_majority) return route_request(context_, run_id, request, handler);
    const Result<void> space = check_input_space(context_.membership, loads_, value);
    if (space) return handler(make_unavailable_response(context_.membership, value.summary()));
    pb::ClientRequest::DequeueRun fault;
    fault.set_run_id(run_id);
    fault.set_node_fault(space.error().message);
    decline_start(fault, handler);
  };
  distribute_inputs(context_, value, handle_inputs);
}

void ClientService::attach_model(const pb::ClientRequest& request, const ResponseHandler& handler) {
  const std::string& run_id = request.attach_model().run_id();
  const pb::RunSummary* summary = context_.catalog.find(run_id);
  if (!summary) {
    return handler(make_error_response(
        make_error(ErrorCode::kUnavailable, "run_id={} is not in this node's catalog", run_id)));
  }
  if (summary->is_deleted()) return route_request(context_, run_id, request, handler);
  // As in a creation, a majority has the blobs before the register names them.
  pb::Register value;
  *value.mutable_summary() = *summary;
  *value.mutable_definition()->mutable_job() = extract_stored_job(request);
  distribute_inputs(context_, value, [this, request, value, run_id, handler](bool is_on_majority) {
    if (is_on_majority) return route_request(context_, run_id, request, handler);
    const Result<void> space = check_input_space(context_.membership, loads_, value);
    handler(space ? make_unavailable_response(context_.membership, value.summary())
                  : make_error_response(space.error()));
  });
}

// The holders ask the owner of slice 0 to start a run, so declining that slice moves the start.
void ClientService::decline_start(const pb::ClientRequest::DequeueRun& request,
                                  ResponseHandler handler) {
  const auto handle_run = [this, request,
                           handler = std::move(handler)](pb::ClientResponse response) {
    if (!response.run().is_queued()) return handler(std::move(response));
    const std::string& run_id = request.run_id();
    const pb::DeclinedSlice* published =
        find_declined_slice(context_.membership.get_self(), run_id, 0);
    pb::DeclinedSlice decline = published ? *published : pb::DeclinedSlice();
    decline.set_run_id(run_id);
    const auto failed_names = confirm_own_failure(context_.runtime, context_.membership,
                                                  response.run().job().problem(), decline);
    if (request.has_refusal() && failed_names) {
      pb::ClientRequest failure_request;
      failure_request.mutable_dequeue_run()->set_run_id(run_id);
      *failure_request.mutable_dequeue_run()->mutable_failure() = make_failure(
          "invalid_continuation",
          fmt::format("the nodes {} refuse the job with its predecessor's final state: {}",
                      fmt::join(*failed_names, ", "), request.refusal()));
      return handle_request(failure_request, handler);
    }
    decline.set_decline_count(decline.decline_count() + 1);
    decline.set_has_worker_died(request.has_refusal());
    decline.set_start_failure(
        fmt::format("node {} could not start the run: {:.300}", context_.runtime.get_name(),
                    request.has_refusal() ? request.refusal() : request.node_fault()));
    context_.runtime.write_log(LogLevel::kWarning, "run_id={}: {}", run_id,
                               decline.start_failure());
    context_.health.decline_slice(std::move(decline));
    handler(std::move(response));
  };
  pb::ClientRequest job_request;
  job_request.mutable_get_run()->set_run_id(request.run_id());
  job_request.mutable_get_run()->set_include_job(true);
  route_request(context_, request.run_id(), job_request, handle_run);
}

pb::ClientResponse ClientService::take_start_requests() {
  pb::ClientResponse response;
  for (const std::string& run_id : std::exchange(start_request_run_ids_, {})) {
    response.add_runs()->set_run_id(run_id);
  }
  return response;
}

void ClientService::fetch_blob(const pb::ClientRequest::FetchBlob& request,
                               ResponseHandler handler) {
  if (request.is_retained()) {
    handler = [this, digest = request.digest(), respond = handler](pb::ClientResponse response) {
      blobs_.retain_upload(digest);
      respond(std::move(response));
    };
  }
  // A pinned blob needs the record too, because this node may have missed the run's deletion.
  const bool is_pinned = blobs_.is_pinned(request.run_id(), request.digest());
  pb::ClientRequest query;
  query.mutable_get_run()->set_include_job(!is_pinned);
  query.mutable_get_run()->set_include_slices(!is_pinned);
  const auto handle_response = [this, is_pinned, digest = request.digest(),
                                handler = std::move(handler)](pb::ClientResponse response) {
    if (response.error_code() != 0) return handler(std::move(response));
    if (is_pinned) return handler({});
    copy_blob(response.run(), digest, handler);
  };
  route_request(context_, request.run_id(), query, handle_response);
}

void ClientService::copy_blob(const pb::RunStatus& run, const Digest& digest,
                              const ResponseHandler& handler) {
  const std::optional<pb::CopyRequest> request = find_copy_request(run, digest);
  if (!request) return handler(make_error_response(describe_absent_blob(run, digest)));
  const bool has_source = std::ranges::any_of(request->source_names(), [&](const auto& name) {
    return context_.membership.is_alive(name);
  });
  std::optional<Error> final_error;
  if (run.has_recomputation_failure() && request->may_replay() && !has_source) {
    final_error = make_error(ErrorCode::kConflict,
                             "blob sha256={} has no copy on a live node, and its recomputation "
                             "fails with {}: {}",
                             format_hex(digest), run.recomputation_failure().code(),
                             run.recomputation_failure().message());
  }
  const auto answer = [pending_handler = std::make_shared<ResponseHandler>(handler), digest,
                       final_error](std::string_view description) {
    if (!*pending_handler) return;
    const Error error = final_error.value_or(
        make_error(ErrorCode::kUnavailable, "blob sha256={} {}", format_hex(digest), description));
    std::exchange(*pending_handler,
                  nullptr)(description.empty() ? pb::ClientResponse() : make_error_response(error));
  };
  std::string loss_description = "has no readable copy on a live node, and cannot be replayed: ";
  if (!request->may_replay()) {
    loss_description += "it is an input of the job";
  } else if (awaits_model(context_.membership, run.job().problem())) {
    loss_description += fmt::format("the run needs `parareal model attach {} PATH`", run.run_id());
  } else if (const auto failure = find_version_failure(context_.membership, run.job().problem())) {
    loss_description += failure->message();
  } else {
    loss_description += "the live nodes lack the job's inputs, its model or disk space";
  }
  copies_.make_copy(
      run.run_id(), *request, /*must_persist=*/false,
      [answer, loss_description](bool is_present) { answer(is_present ? "" : loss_description); });
  const std::string delay_description =
      run.awaited_input_name().empty()
          ? std::string(kPendingBlobDescription)
          : fmt::format(
                "is not restored: the run's recomputation needs {}, which has "
                "no readable copy on a live node",
                run.awaited_input_name());
  // Answers before the request expires, so that the client's retry keeps the run's priority.
  context_.messenger.start_timer(kQuorumTimeout, [this, answer, delay_description, digest,
                                                  size_bytes = request->size_bytes()] {
    const Environment& environment = context_.runtime.get_environment();
    const bool can_store =
        size_bytes <= environment.get_free_disk_bytes() || environment.has_blob_file(digest);
    // The others then pass this node over for the run's delivery.
    if (!can_store &&
        size_bytes <= context_.membership.get_self().process().initial_free_disk_bytes())
      context_.membership.update_own_process([](pb::Member::Process&) {});
    answer(can_store ? std::string_view(delay_description) : kOversizedBlobDescription);
  });
}

pb::ClientResponse ClientService::describe_cluster() {
  pb::ClientResponse response;
  response.mutable_cluster()->set_answering_node_name(context_.runtime.get_name());
  response.mutable_cluster()->set_cluster_id(format_cluster_id(gossip_.get_cluster_id()));
  response.mutable_cluster()->set_needs_draining_nodes(needs_draining_nodes(context_));
  const pb::QueueStatus& queue = *response.mutable_cluster()->mutable_queue() = queue_.get_status();
  response.mutable_cluster()->set_active_run_count(queue.started_count() + queue.queued_count());
  response.mutable_cluster()->set_reserved_disk_bytes(count_reserved_disk_bytes(context_));
  std::vector<const pb::Member*> members = context_.membership.get_nodes();
  for (const auto& [name, member] : context_.membership.get_table().get_entries()) {
    if (member.mode() == pb::NODE_MODE_REMOVED) members.push_back(&member);
  }
  std::ranges::sort(members, {}, &pb::Member::name);
  for (const pb::Member* entry : members) {
    const pb::Member& member = *entry;
    const std::string& name = member.name();
    const pb::LoadSample sample = loads_.get_sample(member);
    pb::MemberStatus& status = *response.mutable_cluster()->add_members();
    status.set_name(name);
    status.set_role(member.role());
    status.set_api_url(member.process().api_url());
    status.set_address(member.process().address());
    status.set_failure_domain(member.process().failure_domain());
    status.set_is_alive(context_.membership.is_alive(name));
    status.set_mode(member.mode());
    status.set_mode_version(member.mode_version());
    status.set_is_fenced(member.is_fenced());
    status.set_solve_slot_count(member.process().solve_slot_count());
    status.set_free_disk_bytes(sample.free_disk_bytes());
    *status.mutable_models() = member.process().models();
    status.set_cpu_class(member.process().cpu_class());
    *status.mutable_store_names() = member.process().store_names();
    *status.mutable_bundle_runtimes() = member.process().bundle_runtimes();
    status.set_memory_bytes(member.process().memory_bytes());
    if (!status.is_alive()) continue;
    status.set_is_leaving(member.process().is_leaving());
    status.set_recomputation_slot_count(member.process().recomputation_slot_count());
    status.set_is_disk_full(member.process().is_disk_full());
    status.set_has_bad_links(context_.membership.has_bad_links(name));
    status.set_load(sample.load());
    *status.mutable_model_faults() = member.process().model_faults();
    *status.mutable_unreachable_names() = sample.unreachable_names();
  }
  return response;
}

}  // namespace parareal
