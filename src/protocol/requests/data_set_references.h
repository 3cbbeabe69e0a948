// Keeps a data set for as long as a run needs it.
//
// A submission stores a reference in the data set's register before it creates its run, and
// confirms it before it acknowledges the run. A deletion looks up the run of each reference, and
// succeeds only if no reference was added or confirmed since it read them. It has therefore looked
// up every acknowledged run after that run's creation. Beyond kMaxReferenceCount, the published
// runs lose their references, and the deletion finds them in a list that covers every creation.
#pragma once

#include "protocol/requests/request_router.h"
#include "protocol/requests/run_listing.h"

namespace parareal {

// Each `handler` runs once, perhaps before the function returns.

// Calls `submit`, which creates the run of `request`, between the two changes of each data set.
void submit_with_references(NodeContext& context, const pb::ClientRequest::Submit& request,
                            const std::function<void(ResponseHandler)>& submit,
                            const ResponseHandler& handler);

// `data_set` is from any version of the register. Fails with kConflict if a run needs it.
void delete_data_set(NodeContext& context, RunLister& lister, const std::string& data_set_id,
                     const pb::DataSet& data_set, const ResponseHandler& handler,
                     bool is_dry_run = false);
// The second part of delete_data_set, for a `deletion` that has the outcome of a dry run.
void send_data_set_deletion(NodeContext& context, const std::string& data_set_id,
                            const pb::DataSetRequest::Delete& deletion,
                            const ResponseHandler& handler);

// Adds a reference for each run in this node's catalog that names the data set and has none.
void add_unreferenced_runs(const Catalog& catalog, const std::string& data_set_id,
                           pb::DataSet& data_set);

// False only if the run's job is known and does not name the data set. A recovery can bring back a
// run whose record is lost.
bool may_need_data_set(const pb::RunStatus& run, const std::string& data_set_id);

}  // namespace parareal
