// Decides version 1 of a record.
#pragma once

#include "protocol/requests/request_router.h"

namespace parareal {

// Proposes `value`, and passes `request` to the holders of whichever version 1 is decided. Calls
// `handle_abort` if it fails before any node could accept `value`. `handler` runs once, perhaps
// before the function returns.
void create_record(NodeContext& context, pb::Register value, pb::ClientRequest request,
                   Callback handle_abort, ResponseHandler handler);

}  // namespace parareal
