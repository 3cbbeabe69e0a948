// Explicit errors: of a run, and of a client request.
#pragma once

#include <string>

#include "common/result.h"
#include "protocol/client.pb.h"
#include "protocol/state.pb.h"

namespace parareal {

inline pb::Failure make_failure(const std::string& code, const std::string& message) {
  pb::Failure failure;
  failure.set_code(code);
  failure.set_message(message);
  return failure;
}

inline pb::Failure make_nondeterminism_failure(int slice_index) {
  return make_failure("nondeterministic_model",
                      fmt::format("two computations at or before slice_index={} gave different "
                                  "bytes; the model is not repeatable, or a machine is faulty",
                                  slice_index));
}

inline pb::Failure make_duplicate_run_failure() {
  return make_failure("duplicate_run",
                      "the request ID was accepted twice, by nodes with different rosters; submit "
                      "the job again with a new request ID");
}

inline pb::ClientResponse make_error_response(const Error& error) {
  pb::ClientResponse response;
  response.set_error_code(static_cast<int>(error.code));
  response.set_error_message(error.message);
  return response;
}

inline bool has_error(const pb::ClientResponse& response, ErrorCode code) {
  return response.error_code() == static_cast<int>(code);
}

inline pb::ClientResponse make_unknown_run_response(const std::string& run_id) {
  return make_error_response(make_error(ErrorCode::kNotFound, "run_id={} is unknown", run_id));
}

inline pb::ClientResponse make_deleted_run_response(const pb::RunSummary& tombstone) {
  pb::ClientResponse response = make_error_response(
      make_error(ErrorCode::kNotFound, "run_id={} was deleted", tombstone.run_id()));
  response.set_is_run_deleted(true);
  response.set_deleted_import_id(tombstone.deleted_import_id());
  response.set_disproving_failure_code(tombstone.disproving_failure_code());
  return response;
}

}  // namespace parareal
