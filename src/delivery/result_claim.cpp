#include "delivery/result_claim.h"

#include "job/json_reader.h"

namespace parareal {
namespace {

using nlohmann::json;

constexpr const char* kClaimName = "/.parareal";
constexpr const char* kSliceCountKey = "slice_count";
constexpr const char* kCompletionKey = "is_complete";

// Another cluster gives the same ID to a run with the same request ID.
json format_identity(const pb::RunStatus& run) {
  return {{"run_id", run.run_id()},
          {"submitted_at_ms", run.submitted_at_ms()},
          {"problem_sha256", format_hex(run.problem_digest())}};
}

json parse_claim(const std::string& content) {
  json claim = json::parse(content, nullptr, /*allow_exceptions=*/false);
  return claim.is_object() ? claim : json::object();
}

}  // namespace

ResultClaim::ResultClaim(std::shared_ptr<ObjectStore> store, std::string result_key,
                         const pb::RunStatus& run)
    : store_(std::move(store)),
      result_key_(std::move(result_key)),
      key_(result_key_ + kClaimName),
      identity_(format_identity(run)) {}

bool ResultClaim::has_definition(const pb::RunStatus& run) const {
  return format_identity(run) == identity_;
}

Result<bool> ResultClaim::acquire(const std::vector<std::string>& marker_keys) {
  const Result<std::optional<StoredObject>> object = store_->read_object(key_);
  RETURN_IF_ERROR(object);
  if (const std::optional<StoredObject>& stored = *object) {
    object_ = *stored;
  } else {
    RETURN_IF_ERROR(create_object(marker_keys));
  }
  json identity = parse_claim(object_.content);
  identity.erase(kSliceCountKey);
  identity.erase(kCompletionKey);
  if (identity != identity_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} belongs to another run with the same name and request ID; move it, or "
                      "submit the job with a new request ID",
                      store_->get_url(result_key_));
  }
  if (!has_checked_store_) RETURN_IF_ERROR(check_conditional_writes());
  has_checked_store_ = true;
  return object->has_value();
}

std::optional<ResultPrefix> ResultClaim::find_prefix() const {
  json claim = parse_claim(object_.content);
  if (!claim[kSliceCountKey].is_number_integer()) return std::nullopt;
  return ResultPrefix{claim[kSliceCountKey].get<int64_t>(), claim[kCompletionKey] == true};
}

Result<void> ResultClaim::announce_prefix(const ResultPrefix& prefix) {
  if (find_prefix() == prefix) return {};
  json claim = identity_;
  claim[kSliceCountKey] = prefix.slice_count;
  claim[kCompletionKey] = prefix.is_complete;
  RETURN_IF_ERROR(store_->replace_object(key_, format_json(claim), object_.version));
  return {};
}

Result<void> ResultClaim::create_object(const std::vector<std::string>& marker_keys) {
  for (const std::string& key : marker_keys) {
    const Result<std::string> version = store_->read_version(key);
    RETURN_IF_ERROR(version);
    if (version->empty()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has a data set, but {} is absent; move that data set",
                      store_->get_url(key.substr(0, key.rfind('/'))), store_->get_url(key_));
  }
  const Result<std::string> version = store_->replace_object(key_, format_json(identity_), "");
  RETURN_IF_ERROR(version);
  object_ = {format_json(identity_), *version};
  return {};
}

Result<void> ResultClaim::check_conditional_writes() const {
  for (const std::string& wrong_version : {std::string(), compute_content_version("")}) {
    const Result<std::string> outcome =
        store_->replace_object(key_, object_.content, wrong_version);
    if (outcome) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the server of {} ignores If-Match or If-None-Match in a PUT; delivery needs both",
          store_->get_url(""));
    }
    if (outcome.error().code != ErrorCode::kConflict) return outcome.error();
  }
  return {};
}

}  // namespace parareal
