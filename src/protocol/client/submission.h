// Admits a job and creates its run.
#pragma once

#include "protocol/blobs/blob_table.h"
#include "protocol/client/request_router.h"
#include "protocol/client/run_reservations.h"
#include "protocol/gossip/load_table.h"

namespace parareal {

// `handler` runs once, perhaps before the function returns. Repeating a request is safe.
void submit_job(NodeContext& context, BlobTable& blobs, const LoadTable& loads,
                RunReservations& reservations, const pb::ClientRequest& request,
                ResponseHandler handler);

}  // namespace parareal
