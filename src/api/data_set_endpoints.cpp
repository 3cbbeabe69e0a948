// Importing, listing and deleting data sets.
#include <map>

#include "api/authorization.h"
#include "api/endpoints.h"
#include "api/limits.h"
#include "common/data_set_limits.h"
#include "common/limits.h"
#include "common/random_hex.h"
#include "job/data_set_name.h"
#include "job/json_reader.h"
#include "protocol/core/hashing.h"

namespace parareal::api {
namespace {

using nlohmann::json;
using Blobs = google::protobuf::RepeatedPtrField<pb::Blob>;

constexpr size_t kMaxOwnerSizeBytes = 256;
constexpr size_t kMaxContentSizeBytes = 8 << 20;

json format_digests(const google::protobuf::RepeatedPtrField<std::string>& digests) {
  json texts = json::array();
  for (const Digest& digest : digests) texts.push_back(format_hex(digest));
  return texts;
}

const char* get_state_name(const pb::DataSetStatus& status) {
  if (!status.data_set().has_content()) return "incomplete";
  if (status.unavailable_digests().empty()) return "complete";
  return status.is_loss_confirmed() ? "damaged" : "unavailable";
}

json format_data_set(const pb::RunStatus& record) {
  json result{{"data_set_id", record.run_id()}};
  if (!record.has_data_set()) {
    result["state"] = record.has_failure() ? "lost" : "unavailable";
    return result;
  }
  const pb::DataSetStatus& status = record.data_set();
  const pb::DataSet& data_set = status.data_set();
  result.update({{"name", data_set.name()},
                 {"owner", data_set.owner()},
                 {"state", get_state_name(status)},
                 {"temporary", data_set.is_temporary()},
                 {"created_at_ms", record.submitted_at_ms()},
                 {"copies", data_set.copy_count()},
                 {"blob_count", status.blob_count()},
                 {"size_bytes", status.size_bytes()},
                 {"degraded_blob_count", status.degraded_blob_count()},
                 {"unavailable_blob_count", status.unavailable_digests_size()},
                 {"run_ids", json::array()}});
  for (const pb::DataSetReference& reference : data_set.references())
    result["run_ids"].push_back(reference.run_id());
  return result;
}

json format_data_set_details(const pb::RunStatus& record) {
  json result = format_data_set(record);
  result["unavailable_sha256s"] = format_digests(record.data_set().unavailable_digests());
  const pb::DataSetContent& content = record.data_set().data_set().content();
  if (!content.description().empty()) result["description"] = json::parse(content.description());
  for (const pb::Blob& blob : content.blobs()) {
    result["blobs"].push_back(
        {{"sha256", format_hex(blob.digest())}, {"size_bytes", blob.size_bytes()}});
  }
  return result;
}

// Returns the distinct blobs of the key `blobs`, in ascending order of their digests.
Result<Blobs> read_blobs(JsonReader& reader, size_t max_count) {
  const json* entries = reader.get_value("blobs");
  if (entries == nullptr || !entries->is_array() || entries->empty() || entries->size() > max_count)
    reader.refuse_value("blobs", fmt::format("an array of 1 to {} blobs", max_count));
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  std::map<Digest, int64_t> sizes_bytes;
  for (const json& entry : *entries) {
    JsonReader blob(entry, "an element of blobs");
    const Digest digest = blob.get_digest("sha256");
    sizes_bytes[digest] = blob.get_integer("size_bytes", 1, kMaxBlobSizeBytes);
    blob.refuse_unread_keys();
    RETURN_IF_ERROR(blob.get_result());
  }
  Blobs blobs;
  for (const auto& [digest, size_bytes] : sizes_bytes) {
    pb::Blob& blob = *blobs.Add();
    blob.set_digest(digest);
    blob.set_size_bytes(size_bytes);
  }
  return blobs;
}

Result<pb::DataSetContent> parse_content(const std::string& text) {
  const Result<json> document = parse_json(text);
  RETURN_IF_ERROR(document);
  JsonReader reader(*document, "the data set's content");
  const json* description = reader.get_value("description");
  pb::DataSetContent content;
  if (description != nullptr && description->is_object())
    content.set_description(format_json(*description));
  if (content.description().empty() ||
      content.description().size() > kMaxDataSetDescriptionSizeBytes) {
    reader.refuse_value("description", fmt::format("an object of at most {} bytes",
                                                   kMaxDataSetDescriptionSizeBytes));
  }
  Result<Blobs> blobs = read_blobs(reader, kMaxDataSetBlobCount);
  RETURN_IF_ERROR(blobs);
  *content.mutable_blobs() = *std::move(blobs);
  return content;
}

void respond_with_missing_blobs(Service& service, const pb::ClientRequest& request,
                                const Responder& respond) {
  const auto handle_answer = [respond](const pb::ClientResponse& answer) {
    respond(make_json_response({{"missing", format_digests(answer.missing_digests())}}));
  };
  send_node_request(service.backend, request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
}

void respond_with_data_set(Service& service, pb::ClientRequest request, bool includes_blobs,
                           const Responder& respond) {
  request.mutable_data_set()->mutable_get()->set_include_blobs(includes_blobs);
  request.mutable_data_set()->mutable_get()->set_include_copies(true);
  const auto handle_answer = [respond](const pb::ClientResponse& answer) {
    if (is_token(answer.run())) {
      return respond(
          make_error(ErrorCode::kNotFound, "data_set_id={} is unknown", answer.run().run_id()));
    }
    respond(make_json_response(format_data_set_details(answer.run())));
  };
  send_node_request(service.backend, request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
}

}  // namespace

Result<pb::ClientRequest> address_data_set(const std::string& key) {
  pb::ClientRequest node_request;
  if (is_data_set_id(key)) {
    node_request.mutable_data_set()->set_data_set_id(key);
  } else {
    RETURN_IF_ERROR(check_data_set_name(key));
    node_request.mutable_data_set()->set_name(key);
  }
  return node_request;
}

Result<void> list_data_sets(Service& service, const Request& request, const Responder& respond) {
  JsonReader query(request.query_parameters, "the query");
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());
  const auto handle_survey = [respond](const pb::ClientResponse& survey) {
    if (const Result<void> quorum = check_list_quorum(survey); !quorum)
      return respond(quorum.error());
    json document{{"data_sets", json::array()}};
    for (const pb::RunStatus& record : survey.runs()) {
      if (!is_token(record)) document["data_sets"].push_back(format_data_set(record));
    }
    if (const int64_t count = count_degraded_records(survey); count > 0)
      document["degraded_record_count"] = count;
    respond(make_json_response(document));
  };
  survey_data_sets(service.backend, forward_errors<pb::ClientResponse>(respond, handle_survey));
  return {};
}

Result<void> open_data_set(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  pb::ClientRequest node_request;
  node_request.mutable_data_set()->set_name(reader.get_text("name", kMaxDataSetNameSizeBytes));
  pb::DataSetRequest::Open& options = *node_request.mutable_data_set()->mutable_open();
  options.set_owner(
      request.principal.assign_owner(reader.get_text("owner", kMaxOwnerSizeBytes, "")));
  options.set_copy_count(
      static_cast<int>(reader.get_integer("copies", kMinPartCopyCount, kMaxPartCopyCount, 0)));
  options.set_is_temporary(reader.get_boolean("temporary", false));
  const std::string request_id =
      reader.get_text("request_id", kMaxRequestIdSizeBytes, generate_random_hex(kDigestSizeBytes));
  if (request_id.empty()) reader.refuse_value("request_id", "a non-empty string");
  options.set_import_id(compute_hash(request_id));
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  RETURN_IF_ERROR(check_data_set_name(node_request.data_set().name()));
  const auto handle_answer = [&service, respond](const pb::ClientResponse& answer) {
    pb::ClientRequest lookup;
    lookup.mutable_data_set()->set_data_set_id(answer.run().run_id());
    respond_with_data_set(service, lookup, /*includes_blobs=*/true, respond);
  };
  const auto open_generation = [&service, node_request, respond, handle_answer](int generation) {
    pb::ClientRequest bounded_request = node_request;
    bounded_request.mutable_data_set()->mutable_open()->set_max_generation(generation);
    send_node_request(service.backend, bounded_request,
                      forward_errors<pb::ClientResponse>(respond, handle_answer));
  };
  authorize_import(service.backend, request.principal, node_request.data_set().name(),
                   forward_lookup_errors<int>(request, respond, open_generation));
  return {};
}

Result<void> get_data_set(Service& service, const Request& request, const Responder& respond) {
  const Result<pb::ClientRequest> node_request =
      address_data_set(request.path_parameters.at("data_set"));
  RETURN_IF_ERROR(node_request);
  const json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  const bool includes_blobs = query.get_integer("blobs", 0, 1, 0) == 1;
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());
  respond_with_data_set(service, *node_request, includes_blobs, respond);
  return {};
}

Result<void> delete_data_set(Service& service, const Request& request, const Responder& respond) {
  Result<pb::ClientRequest> node_request = address_data_set(request.path_parameters.at("data_set"));
  RETURN_IF_ERROR(node_request);
  node_request->mutable_data_set()->mutable_delete_data_set()->set_is_dry_run(true);
  const auto handle_answer = [respond](const pb::ClientResponse&) {
    respond(make_json_response({{"deleted", true}}));
  };
  // A compute node repeats its requests, so the one that deletes must not look up the runs again.
  const auto handle_dry_run = [&service, node_request, respond,
                               handle_answer](const pb::ClientResponse& answer) {
    pb::ClientRequest change = *node_request;
    pb::DataSetRequest::Delete& deletion = *change.mutable_data_set()->mutable_delete_data_set();
    deletion.clear_is_dry_run();
    if (answer.run().has_data_set()) {
      const pb::DataSet& data_set = answer.run().data_set().data_set();
      deletion.set_reference_version(data_set.reference_version());
      *deletion.mutable_stale_references() = data_set.references();
    }
    send_node_request(service.backend, change,
                      forward_errors<pb::ClientResponse>(respond, handle_answer));
  };
  send_node_request(service.backend, *node_request,
                    forward_lookup_errors<pb::ClientResponse>(request, respond, handle_dry_run));
  return {};
}

Result<void> store_data_set_blobs(Service& service, const Request& request,
                                  const Responder& respond) {
  Result<pb::ClientRequest> node_request = address_data_set(request.path_parameters.at("data_set"));
  RETURN_IF_ERROR(node_request);
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  Result<Blobs> blobs = read_blobs(reader, kMaxStoredBlobCount);
  RETURN_IF_ERROR(blobs);
  *node_request->mutable_data_set()->mutable_store_blobs()->mutable_blobs() = *std::move(blobs);
  respond_with_missing_blobs(service, *node_request, respond);
  return {};
}

Result<void> download_data_set_blob(Service& service, const Request& request,
                                    const Responder& respond) {
  Result<pb::ClientRequest> lookup = address_data_set(request.path_parameters.at("data_set"));
  RETURN_IF_ERROR(lookup);
  lookup->mutable_data_set()->mutable_get();
  JsonReader path(request.path_parameters, "the path");
  const Digest digest = path.get_digest("sha256");
  RETURN_IF_ERROR(path.get_result());
  const auto handle_content = [respond](Result<BlobContent> content) {
    if (!content) return respond(Error{ErrorCode::kUnavailable, content.error().message});
    respond(Response{200, "application/octet-stream", {}, *std::move(content)});
  };
  const auto read_blob = [&service, digest, handle_content](const pb::ClientResponse&) {
    service.backend.read_blob(digest, kMaxBlobSizeBytes, handle_content);
  };
  const auto fetch_blob = [&service, digest, respond, read_blob](const pb::ClientResponse&) {
    pb::ClientRequest fetch;
    fetch.mutable_fetch_blob()->set_digest(digest);  // Without a run ID, it is a data set's.
    send_node_request(service.backend, fetch,
                      forward_errors<pb::ClientResponse>(respond, read_blob));
  };
  send_node_request(service.backend, *lookup,
                    forward_errors<pb::ClientResponse>(respond, fetch_blob));
  return {};
}

Result<void> complete_data_set(Service& service, const Request& request, const Responder& respond) {
  const Result<pb::ClientRequest> node_request =
      address_data_set(request.path_parameters.at("data_set"));
  RETURN_IF_ERROR(node_request);
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  const Digest digest = reader.get_digest("sha256");
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  const auto handle_text = [&service, node_request, respond](const std::string& text) {
    Result<pb::DataSetContent> content = parse_content(text);
    if (!content) return respond(content.error());
    pb::ClientRequest completion = *node_request;
    *completion.mutable_data_set()->mutable_complete() = *std::move(content);
    respond_with_missing_blobs(service, completion, respond);
  };
  read_upload(service.backend, digest, kMaxContentSizeBytes, "the data set's content",
              forward_errors<std::string>(respond, handle_text));
  return {};
}

}  // namespace parareal::api
