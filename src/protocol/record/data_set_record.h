// What a holder of a data set's record does with a DataSetRequest.
#pragma once

#include "protocol/membership/catalog.h"
#include "protocol/membership/membership.h"

namespace parareal {

// Each submission copies and stores the whole register, so older runs lose their references.
inline constexpr int kMaxReferenceCount = 64;

// A stored copy_count of 0 selects the default, which follows the size of the roster.
int get_copy_count(const Membership& membership, const pb::DataSet& data_set);
// The higher of two stored counts. The default counts as slightly above its minimum.
int merge_copy_counts(int first_count, int second_count);

// An incomplete data set, and a temporary one that no run has named, expire this long after the
// latest Open request.
inline constexpr double kIncompleteRetentionDays = 7;
inline constexpr double kTemporaryRetentionDays = 1;

// Returns whether `value` is to be proposed. A request that is refused needs no new version.
bool apply_data_set_request(pb::Register& value, const pb::DataSetRequest& request,
                            const Catalog& catalog, int64_t wall_time_ms);

// `value` is decided and not deleted, and apply_data_set_request would not change it. The answer
// omits the references of deleted runs.
pb::ClientResponse answer_data_set_request(const pb::Register& value,
                                           const pb::DataSetRequest& request,
                                           const Catalog& catalog);

// Fails with kConflict if `data_set` has a reference that `request` does not list as stale.
Result<void> check_references_are_stale(const pb::DataSet& data_set,
                                        const pb::DataSetRequest::Delete& request);

}  // namespace parareal
