#include "daemon/bundle_resolver.h"

#include "common/input_parts.h"

namespace parareal {
namespace {

// One for each of the two manifests and layers, one that succeeds, and some for lost blobs.
constexpr int kMaxUnpackAttemptCount = 8;

// A full or faulty disk is this node's problem, so the client may try another node.
Error attribute_to_node(const Error& error) {
  if (error.code == ErrorCode::kInvalidArgument) return error;
  return make_error(ErrorCode::kUnavailable, "this node cannot prepare the model's bundle: {}",
                    error.message);
}

}  // namespace

void BundleResolver::resolve_bundle(const pb::ModelSpecification& model, const Callback& callback) {
  const Resolution resolution{model.name(), model.bundle(), callback};
  if (const Result<void> checked = policy_.check_origin(/*is_registered=*/true); !checked)
    return callback(checked.error());
  if (model.bundle().blobs().has_root() && policy_.check_origin(model.bundle().is_registered()))
    return unpack_bundle(resolution);
  registry_.pack_model(
      model.name(), std::bind_front(&BundleResolver::handle_registered_bundle, this, resolution));
}

void BundleResolver::handle_registered_bundle(const Resolution& resolution,
                                              const Result<RegisteredBundle>& registered) {
  if (!registered) return use_stored_bundle(resolution, registered.error());
  if (resolution.bundle.digest() == registered->digest)
    return use_registered_bundle(resolution, *registered);
  // A node with outdated files neither accepts the job nor refuses it.
  pb::ClientRequest request;
  request.mutable_confirm_registered_model()->set_name(resolution.model_name);
  request.mutable_confirm_registered_model()->set_source_digest(registered->digest);
  host_.handle_client_request(
      request, [this, resolution, registered](const pb::ClientResponse& response) {
        if (response.error_code() != 0) {
          return resolution.callback(
              Error{static_cast<ErrorCode>(response.error_code()), response.error_message()});
        }
        if (resolution.bundle.digest().empty())
          return use_registered_bundle(resolution, *registered);
        use_stored_bundle(
            resolution,
            make_error(ErrorCode::kInvalidArgument,
                       "the registered model {} has sha256={}; expected model_bundle.sha256={}",
                       resolution.model_name, format_hex(registered->digest),
                       format_hex(resolution.bundle.digest())));
      });
}

// A registered bundle stays so for as long as a run has it, also once the operator has replaced it.
void BundleResolver::use_stored_bundle(const Resolution& resolution, const Error& refusal) {
  if (resolution.bundle.source_run_id().empty()) return refuse_bundle(resolution, refusal);
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(resolution.bundle.source_run_id());
  request.mutable_get_run()->set_include_job(true);
  host_.handle_client_request(
      request, [this, resolution, refusal](const pb::ClientResponse& response) {
        if (response.error_code() == static_cast<int>(ErrorCode::kUnavailable))
          return resolution.callback(Error{ErrorCode::kUnavailable, response.error_message()});
        const pb::ModelBundle& bundle = response.run().job().problem().model().bundle();
        if (!bundle.is_registered() || bundle.digest() != resolution.bundle.digest())
          return refuse_bundle(resolution, refusal);
        Resolution stored{resolution.model_name, bundle, resolution.callback};
        stored.bundle.clear_is_attached();
        unpack_bundle(std::move(stored));
      });
}

void BundleResolver::refuse_bundle(const Resolution& resolution, Error error) const {
  if (error.code == ErrorCode::kNotFound) error.code = ErrorCode::kInvalidArgument;
  if (resolution.bundle.blobs().has_root()) {
    error = make_error(ErrorCode::kInvalidArgument, "{}, and this job's is not among them",
                       policy_.check_origin(/*is_registered=*/false).error().message);
  }
  resolution.callback(attribute_to_node(error));
}

void BundleResolver::use_registered_bundle(Resolution resolution,
                                           const RegisteredBundle& registered) {
  for (const BlobHandle& blob : registered.blobs) {
    if (const Result<void> added = host_.handle_blob_uploaded(blob); !added)
      return resolution.callback(added.error());
  }
  resolution.bundle.set_digest(registered.digest);
  resolution.bundle.mutable_blobs()->mutable_root()->set_digest(registered.manifest_digest);
  resolution.bundle.set_is_registered(true);
  unpack_bundle(std::move(resolution));
}

void BundleResolver::unpack_bundle(Resolution resolution) {
  if (++resolution.attempt_count > kMaxUnpackAttemptCount) {
    return resolution.callback(
        make_error(ErrorCode::kUnavailable, "this node keeps losing the blobs of the bundle"));
  }
  const auto handle_outcome = [this, resolution](const UnpackOutcome& outcome) {
    if (outcome.error) return resolution.callback(attribute_to_node(*outcome.error));
    if (outcome.bundle) return list_bundle_blobs(resolution, outcome.bundle->get_bundle());
    gather_blobs(resolution, outcome.missing_digests,
                 [this, resolution] { unpack_bundle(resolution); });
  };
  unpacker_.unpack_bundle(resolution.bundle.blobs().root().digest(), handle_outcome);
}

void BundleResolver::list_bundle_blobs(Resolution resolution, const Bundle& bundle) {
  if (bundle.digest != resolution.bundle.digest() ||
      bundle.settings.model_name != resolution.model_name) {
    return resolution.callback(make_error(
        ErrorCode::kInvalidArgument,
        "model_bundle.manifest_sha256={} describes the model {} with sha256={}; expected "
        "model.name={} and model_bundle.sha256={}",
        format_hex(bundle.manifest_digest), bundle.settings.model_name, format_hex(bundle.digest),
        resolution.model_name, format_hex(resolution.bundle.digest())));
  }
  resolution.bundle.clear_source_run_id();
  resolution.bundle.set_isolation(policy_.get_isolation());
  resolution.bundle.set_is_cpu_dependent(!bundle.settings.is_cpu_independent);
  pb::ManifestBlobs& blobs = *resolution.bundle.mutable_blobs();
  blobs.Clear();
  std::vector<Digest> digests;
  for (const SizedDigest& blob : bundle.blobs) {
    pb::Blob& entry = digests.empty() ? *blobs.mutable_root() : *blobs.add_descendants();
    entry.set_digest(blob.digest);
    entry.set_size_bytes(blob.size_bytes);
    digests.push_back(blob.digest);
  }
  gather_blobs(resolution, digests, [this, resolution, expected_blobs = bundle.blobs] {
    // Admission counts the sizes, and the packs of a cached layer have not been read.
    for (const SizedDigest& expected : expected_blobs) {
      const BlobHandle blob = store_.find(expected.digest);
      if (!blob || blob->size_bytes == expected.size_bytes) continue;
      // A file that this process has not hashed yet may be a truncated copy.
      const bool is_verified = blob->checksum != kUnknownChecksum;
      return resolution.callback(
          make_error(is_verified ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
                     "blob sha256={} has size_bytes={}; its manifest expects {}",
                     format_hex(expected.digest), blob->size_bytes, expected.size_bytes));
    }
    resolution.callback(resolution.bundle);
  });
}

void BundleResolver::gather_blobs(const Resolution& resolution, const std::vector<Digest>& digests,
                                  const std::function<void()>& proceed) {
  pb::ClientRequest request;
  request.mutable_renew_uploads()->mutable_digests()->Assign(digests.begin(), digests.end());
  request.mutable_renew_uploads()->set_searches_cluster(true);
  host_.handle_client_request(
      request, [callback = resolution.callback, proceed](const pb::ClientResponse& response) {
        if (response.error_code() != 0)
          return callback(Error{ErrorCode::kUnavailable, response.error_message()});
        if (response.missing_digests().empty()) return proceed();
        if (response.has_failed_copy()) {
          return callback(Error{ErrorCode::kUnavailable,
                                "this node cannot copy the model's files from the nodes that have "
                                "them, because its disk is full"});
        }
        callback(make_error(ErrorCode::kInvalidArgument,
                            "the model's files are needed, as from model.source of a job file: "
                            "model_bundle has a blob with sha256={}, which {}",
                            format_hex(response.missing_digests(0)), kMissingInputDescription));
      });
}

}  // namespace parareal
