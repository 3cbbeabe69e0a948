#include "protocol/requests/data_set_names.h"

#include "common/run_id.h"
#include "protocol/core/failure.h"
#include "protocol/placement/record_group.h"
#include "protocol/record/data_set_record.h"
#include "protocol/record/register_changes.h"
#include "protocol/requests/record_creation.h"

namespace parareal {
namespace {

void create_data_set(NodeContext& context, const std::string& data_set_id,
                     const pb::ClientRequest& request, const ResponseHandler& handler) {
  const pb::DataSetRequest::Open& options = request.data_set().open();
  pb::Register value;
  pb::RunSummary& summary = *value.mutable_summary();
  summary = choose_first_holders(context.membership, data_set_id);
  summary.set_version(1);
  summary.set_state(pb::RUN_STATE_COMPLETE);
  summary.set_is_data_set(true);
  pb::RunDefinition& definition = *value.mutable_definition();
  definition.set_submitted_at_ms(context.runtime.get_environment().get_wall_time_ms());
  value.set_finished_at_ms(definition.submitted_at_ms());
  pb::DataSet& data_set = *definition.mutable_data_set();
  if (options.has_access_token()) {
    *data_set.mutable_access_token() = options.access_token();
  } else {
    definition.mutable_job()->set_retention_days(options.is_temporary() ? kTemporaryRetentionDays
                                                                        : kIncompleteRetentionDays);
  }
  data_set.set_name(request.data_set().name());
  data_set.set_owner(options.owner());
  data_set.set_copy_count(options.copy_count());
  data_set.set_is_temporary(options.is_temporary());
  data_set.set_import_id(options.import_id());
  create_record(context, std::move(value), request, /*handle_abort=*/[] {}, handler);
}

// A paused node may execute an Open request after its repetition, and after the deletion.
Result<void> check_new_import(const pb::ClientRequest& request, uint64_t deleted_import_id) {
  const pb::DataSetRequest::Open& options = request.data_set().open();
  if (deleted_import_id == 0 || deleted_import_id != options.import_id()) return {};
  if (options.has_access_token())
    return Error{ErrorCode::kConflict,
                 "the token with this secret was revoked; expected a new one"};
  return make_error(ErrorCode::kConflict,
                    "data set {:?} was deleted after this request; expected a new request_id",
                    request.data_set().name());
}

void search_generations(NodeContext& context, const pb::ClientRequest& request, int generation,
                        const ResponseHandler& handler) {
  const std::string& name = request.data_set().name();
  for (; context.catalog.is_deleted(compute_data_set_id(name, generation)); ++generation) {
    const pb::RunSummary& tombstone = *context.catalog.find(compute_data_set_id(name, generation));
    if (const auto checked = check_new_import(request, tombstone.deleted_import_id()); !checked)
      return handler(make_error_response(checked.error()));
  }
  if (const auto& open = request.data_set().open();
      open.has_max_generation() && generation > open.max_generation()) {
    return handler(make_error_response(
        make_error(ErrorCode::kUnavailable,
                   "data set {:?} was deleted during this request; repeat it", name)));
  }
  const std::string data_set_id = compute_data_set_id(name, generation);
  const auto handle_record = [=, &context](pb::ClientResponse response) {
    if (const auto checked = check_new_import(request, response.deleted_import_id()); !checked)
      return handler(make_error_response(checked.error()));
    if (response.is_run_deleted() || response.run().has_failure())
      return search_generations(context, request, generation + 1, handler);
    response.set_data_set_generation(generation);
    if (!has_error(response, ErrorCode::kNotFound)) return handler(std::move(response));
    response.set_error_message(
        fmt::format("data set {:?} is unknown; expected one of `parareal input list`", name));
    handler(std::move(response));
  };
  route_request(context, data_set_id, request, [=, &context](pb::ClientResponse response) {
    const bool is_unknown = has_error(response, ErrorCode::kNotFound) && !response.is_run_deleted();
    const bool is_undeniable = is_undeniable_id(context, data_set_id, response);
    if (request.data_set().has_open() && (is_unknown || is_undeniable))
      return create_data_set(context, data_set_id, request, handle_record);
    if (is_undeniable) response.mutable_run()->set_is_unavailable(true);
    handle_record(std::move(response));
  });
}

}  // namespace

// The prefix is invalid UTF-8, so no client's request ID has it.
std::string compute_data_set_id(const std::string& name, int generation) {
  return compute_run_id(fmt::format("{}/{}/{}", "\xff", generation, name));
}

void route_data_set_request(NodeContext& context, const pb::DataSetRequest& request,
                            const ResponseHandler& handler) {
  pb::ClientRequest routed_request;
  *routed_request.mutable_data_set() = request;
  if (request.has_open()) {
    pb::DataSetRequest::Open& options = *routed_request.mutable_data_set()->mutable_open();
    if (options.has_access_token())
      options.set_import_id(compute_import_id(options.access_token()));
    if (options.import_id() == 0) options.set_import_id(context.runtime.generate_id());
  }
  const std::string& data_set_id = request.data_set_id();
  if (data_set_id.empty())
    return search_generations(context, routed_request, /*generation=*/0, handler);
  route_request(context, data_set_id, routed_request, [=](pb::ClientResponse response) {
    if (has_error(response, ErrorCode::kNotFound)) {
      response.set_error_message(
          fmt::format("data_set_id={} {}", data_set_id,
                      response.is_run_deleted() ? "was deleted" : "is unknown"));
    }
    handler(std::move(response));
  });
}

}  // namespace parareal
