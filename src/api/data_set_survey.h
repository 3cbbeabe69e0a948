// The state of all data sets and tokens, for their list and for the cluster's metrics.
#pragma once

#include "api/backend.h"

namespace parareal::api {

bool is_token(const pb::RunStatus& record);

// Answers with the list of the records of all data sets and tokens. The status of each data set
// describes its copies. A record that cannot be read has is_unavailable.
void survey_data_sets(Backend& backend, const Callback<pb::ClientResponse>& callback);

// Whether the record of a run, data set or token has yet to replace or to add holders.
inline bool is_record_degraded(const pb::RunStatus& record) {
  return record.retired_holder_count() > 0 || record.missing_holder_count() > 0;
}

// Of a survey. It includes the unavailable records.
int64_t count_degraded_records(const pb::ClientResponse& survey);
// Of a survey. It includes the blobs that no live node has.
int64_t count_degraded_blobs(const pb::ClientResponse& survey);

}  // namespace parareal::api
