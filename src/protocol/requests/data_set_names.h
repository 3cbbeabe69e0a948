// Finds and creates the record of a data set's name.
//
// A deleted ID is never used again, so a name has a sequence of IDs. Its data set has the first one
// that is neither deleted nor lost. An Open request whose import_id is in an earlier ID's tombstone
// is refused.
#pragma once

#include "protocol/requests/request_router.h"

namespace parareal {

std::string compute_data_set_id(const std::string& name, int generation);

// Passes `request` to the holders of the data set that it names. An Open request creates that if
// necessary. If too few nodes can deny that the name has one, another request gets kUnavailable
// with run.is_unavailable. `handler` runs once, perhaps before the function returns.
void route_data_set_request(NodeContext& context, const pb::DataSetRequest& request,
                            const ResponseHandler& handler);

}  // namespace parareal
