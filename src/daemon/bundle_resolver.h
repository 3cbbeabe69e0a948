// Turns what a submitted job says of its model into a complete ModelBundle.
#pragma once

#include "api/backend.h"
#include "daemon/bundle_policy.h"
#include "daemon/bundle_unpacker.h"
#include "daemon/model_registry.h"
#include "daemon/node_host.h"

namespace parareal {

// Use it on the event loop only.
class BundleResolver {
 public:
  using Callback = api::Callback<pb::ModelBundle>;

  BundleResolver(const BundlePolicy& policy, ModelRegistry& registry, BundleUnpacker& unpacker,
                 const BlobStore& store, NodeHost& host)
      : policy_(policy), registry_(registry), unpacker_(unpacker), store_(store), host_(host) {}

  // Implements api::Backend::resolve_bundle.
  void resolve_bundle(const pb::ModelSpecification& model, const Callback& callback);

 private:
  struct Resolution {
    std::string model_name;
    pb::ModelBundle bundle;
    Callback callback;
    int attempt_count = 0;
  };

  void handle_registered_bundle(const Resolution& resolution,
                                const Result<RegisteredBundle>& registered);
  void use_stored_bundle(const Resolution& resolution, const Error& refusal);
  void refuse_bundle(const Resolution& resolution, Error error) const;
  void use_registered_bundle(Resolution resolution, const RegisteredBundle& registered);
  void unpack_bundle(Resolution resolution);
  void list_bundle_blobs(Resolution resolution, const Bundle& bundle);
  // Calls `proceed` once the store has `digests`, and otherwise fails the resolution.
  void gather_blobs(const Resolution& resolution, const std::vector<Digest>& digests,
                    const std::function<void()>& proceed);

  const BundlePolicy& policy_;
  ModelRegistry& registry_;
  BundleUnpacker& unpacker_;
  const BlobStore& store_;
  NodeHost& host_;
};

}  // namespace parareal
