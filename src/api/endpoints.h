// One function per operation of docs/openapi.yaml.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "api/data_set_survey.h"
#include "api/ended_run_survey.h"
#include "api/job_validator.h"
#include "api/message.h"
#include "api/model_attacher.h"
#include "api/node_client.h"
#include "api/predecessor_reader.h"
#include "api/workload.h"

namespace parareal::api {

struct ServerStatistics {
  int connection_count = 0;
  int64_t uploaded_bytes_total = 0;
  int64_t downloaded_bytes_total = 0;
  std::map<unsigned, int64_t> response_totals;  // By HTTP status.
};

// The state that the endpoints share. It outlives every request.
struct Service {
  std::string node_name;
  Backend& backend;
  Scheduler schedule;
  Workload workload{backend, schedule};
  JobValidator validator{backend};
  PredecessorReader predecessors{backend};
  ModelAttacher attacher{backend};
  EndedRunSurvey ended_runs{backend};
  ServerStatistics statistics{};
};

// An endpoint either returns an error, or returns success and calls `respond` then or later.
// `request` is valid only during the call.
using Endpoint = Result<void>(Service& service, const Request& request, const Responder& respond);

// job_endpoints.cpp
Endpoint submit_run, plan_jobs, renew_uploads, download_upload, get_upload_status;
// data_set_endpoints.cpp
Endpoint list_data_sets, open_data_set, get_data_set, delete_data_set, store_data_set_blobs,
    complete_data_set, download_data_set_blob;
// Returns a request for the data set with the name or ID `key`.
Result<pb::ClientRequest> address_data_set(const std::string& key);
// token_endpoints.cpp
Endpoint get_identity, list_tokens, issue_token, get_token, revoke_token;
// model_endpoints.cpp
Endpoint get_registered_model, attach_model;
// list_endpoint.cpp
Endpoint list_runs;
using StateNames = google::protobuf::RepeatedPtrField<std::string>;
// Reads the query of a change of a run, whose only parameter is expected_state.
Result<StateNames> read_expected_states(const Request& request);
// run_endpoints.cpp
Endpoint get_run, cancel_run, delete_run, list_slices, download_blob;
Result<std::string> get_run_id(const Request& request);
// control_endpoints.cpp
Endpoint update_run, hold_run, release_run;
// retry_endpoint.cpp
Endpoint retry_run;
// log_endpoint.cpp
Endpoint get_logs;
// ensemble_endpoints.cpp
Endpoint list_ensembles, get_ensemble, cancel_ensemble;
// delivery_endpoints.cpp
Endpoint get_delivery;
// node_endpoints.cpp
Endpoint get_health, get_cluster, get_demand, set_node_mode, get_drain_status, get_trace;
// Fails with kUnavailable if nodes that did not contribute to `list` may have created a run.
Result<void> check_list_quorum(const pb::ClientResponse& list);
// metrics_endpoints.cpp
Endpoint get_node_metrics, get_cluster_metrics;
// page_endpoints.cpp
Endpoint get_page_file;

// As send_node_request, for a request that answers with a run whose bounds a client will see.
void send_run_request(Service& service, const pb::ClientRequest& request,
                      const Callback<pb::ClientResponse>& callback);

nlohmann::json format_run_with_forecast(const pb::RunStatus& run, const WorkloadForecast& forecast);

// Answers with the run's status, its expected finish if it is active, and `extra_fields`.
void respond_with_run(Service& service, const pb::RunStatus& run, nlohmann::json extra_fields,
                      const Responder& respond);

}  // namespace parareal::api
