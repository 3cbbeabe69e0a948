// Makes a new run of a failed or cancelled one. Its holders import the saved slices
// (record/slice_importer.h).
#pragma once

#include "protocol/requests/request_router.h"

namespace parareal {

// Serves a request as ClientService::handle_request does.
using RequestSender =
    std::function<void(const pb::ClientRequest& request, ResponseHandler handler)>;

// `handler` runs once, perhaps before the function returns. Repeating a request is safe, also after
// the retried run is deleted.
void retry_run(NodeContext& context, RequestSender send_request,
               const pb::ClientRequest::RetryRun& request, ResponseHandler handler);

// Enables SchemeParameters.checks_model_arrays for the slices that a retry solves. Those that it
// imports must stay recomputable as they were solved.
void enable_array_checks(int reused_slice_count, pb::Problem& problem);

// Refuses the default request ID of another run's retry, which that run's continuations follow.
// `retried_run_id` is empty for a submission.
Result<void> check_reserved_id(const std::string& request_id, const std::string& retried_run_id);

}  // namespace parareal
