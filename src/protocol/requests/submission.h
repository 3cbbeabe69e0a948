// Admits a job and creates its run.
#pragma once

#include "protocol/blobs/blob_table.h"
#include "protocol/gossip/load_table.h"
#include "protocol/queue/run_queue.h"
#include "protocol/requests/request_router.h"

namespace parareal {

// Fails unless the nodes that can store data now span two failure domains.
Result<void> check_failure_domains(const Membership& membership);

// Fails unless those nodes have `storage_bytes` free, besides what the active runs reserve.
Result<void> check_disk_space(NodeContext& context, const LoadTable& loads, int64_t storage_bytes);

// Fails if too few of the holders of `value` have disk space for the inputs of its job.
Result<void> check_input_space(const Membership& membership, const LoadTable& loads,
                               const pb::Register& value);

// Fails if no node can run the job, or none has its store.
Result<void> check_job_fits(const Membership& membership, const pb::Job& job);

// Passes on the answer to a submission, once the run that it awaits, if any, cannot expire.
void retain_predecessor(NodeContext& context, const ResponseHandler& handler,
                        const pb::ClientResponse& submitted);

// `handler` runs once, perhaps before the function returns. Repeating a request is safe.
void submit_job(NodeContext& context, BlobTable& blobs, const LoadTable& loads, RunQueue& queue,
                const pb::ClientRequest& request, ResponseHandler handler);

}  // namespace parareal
