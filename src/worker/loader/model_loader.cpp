#include "worker/loader/model_loader.h"

#include <map>
#include <mutex>

#include "bundle/bundle_cache.h"
#include "host/hosted_model.h"

namespace parareal {
namespace {

ModelImage make_model_image(const UnpackedBundle& bundle, pb::Isolation isolation) {
  const BundleSettings& settings = bundle.get_bundle().settings;
  ModelImage image{.name = settings.model_name,
                   .model_directory = bundle.get_model_directory(),
                   .root_directory = bundle.get_environment_directory(),
                   .variables = settings.variables,
                   .interpreter = settings.python_path,
                   .isolation = isolation};
  // The copy of `bundle` also keeps its layers in the cache.
  image.check_files = [bundle, isolation]() -> Result<void> {
    if (isolation != pb::ISOLATION_NONE) return bundle.verify_unpacked_files();
    const Result<void> outcome = bundle.verify_unisolated_files();
    // Unlike a damaged blob, an installed file is not repaired, so the run must not wait for that.
    return outcome ? outcome : Error{ErrorCode::kModelFailure, outcome.error().message};
  };
  return image;
}

}  // namespace

Result<const PararealModel*> load_bundled_model(const pb::ModelSpecification& specification,
                                                const std::filesystem::path& cache_directory,
                                                pb::Isolation isolation) {
  static std::mutex mutex;
  static std::map<std::pair<Digest, pb::Isolation>, std::unique_ptr<ModelProxy>> models;
  const Digest& manifest_digest = specification.bundle().blobs().root().digest();
  const std::lock_guard lock(mutex);
  std::unique_ptr<ModelProxy>& model = models[{manifest_digest, isolation}];
  if (model != nullptr) return model.get();
  const Result<UnpackedBundle> bundle = BundleCache(cache_directory).open(manifest_digest);
  RETURN_IF_ERROR(bundle);
  Result<std::unique_ptr<ModelProxy>> new_model =
      load_hosted_model(make_model_image(*bundle, isolation));
  RETURN_IF_ERROR(new_model);
  model = *std::move(new_model);
  return model.get();
}

}  // namespace parareal
