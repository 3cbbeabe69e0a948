#include "worker/loader/model_loader.h"

#include <map>
#include <mutex>
#include <tuple>

#include "bundle/bundle_cache.h"
#include "host/hosted_model.h"

namespace parareal {
namespace {

HashObserver& get_hash_observer() {
  static HashObserver observe_hash = [](const std::function<void()>& hash_files) { hash_files(); };
  return observe_hash;
}

ModelImage make_model_image(const UnpackedBundle& bundle, pb::Isolation isolation) {
  const BundleSettings& settings = bundle.get_bundle().settings;
  ModelImage image{.name = settings.model_name,
                   .model_directory = bundle.get_model_directory(),
                   .root_directory = bundle.get_environment_directory(),
                   .variables = settings.variables,
                   .interpreter = settings.python_path,
                   .isolation = isolation};
  // The copy of `bundle` also keeps its layers in the cache.
  const auto verify_files = [bundle, isolation](TreeCheck check) -> Result<void> {
    if (isolation != pb::ISOLATION_NONE) return bundle.verify_unpacked_files(check);
    const Result<void> outcome = bundle.verify_unisolated_files(check);
    // Unlike a damaged blob, an installed file is not repaired, so the run must not wait for that.
    return outcome ? outcome : Error{ErrorCode::kModelFailure, outcome.error().message};
  };
  image.check_file_status = std::bind_front(verify_files, TreeCheck::kSignature);
  image.check_files = [verify_files] {
    Result<void> outcome;
    get_hash_observer()([&] { outcome = verify_files(TreeCheck::kContent); });
    return outcome;
  };
  return image;
}

}  // namespace

void set_hash_observer(HashObserver observe_hash) { get_hash_observer() = std::move(observe_hash); }

Result<ModelImage> load_model_image(const pb::ModelSpecification& specification,
                                    const std::filesystem::path& cache_directory,
                                    pb::Isolation isolation) {
  // An image remembers the files that it has verified.
  static std::mutex mutex;
  static std::map<std::pair<Digest, pb::Isolation>, ModelImage> images;
  const std::pair key(specification.bundle().blobs().root().digest(), isolation);
  const std::lock_guard lock(mutex);
  if (images.contains(key)) return images.at(key);
  const Result<UnpackedBundle> bundle = BundleCache(cache_directory).open(key.first);
  RETURN_IF_ERROR(bundle);
  if (bundle->get_bundle().settings.is_command != specification.has_command()) {
    return make_error(ErrorCode::kInvalidArgument, "the bundle of model.name={} {} model.command",
                      specification.name(),
                      specification.has_command() ? "was not created for a job with" : "requires");
  }
  return images[key] = make_model_image(*bundle, isolation);
}

Result<const PararealModel*> load_bundled_model(const pb::ModelSpecification& specification,
                                                const std::filesystem::path& cache_directory,
                                                pb::Isolation isolation, ModelTimeouts timeouts) {
  static std::mutex mutex;
  static std::map<std::tuple<Digest, pb::Isolation, ModelTimeouts>, std::unique_ptr<ModelProxy>>
      models;
  const Digest& manifest_digest = specification.bundle().blobs().root().digest();
  const std::lock_guard lock(mutex);
  std::unique_ptr<ModelProxy>& model = models[{manifest_digest, isolation, timeouts}];
  if (model != nullptr) return model.get();
  Result<ModelImage> image = load_model_image(specification, cache_directory, isolation);
  RETURN_IF_ERROR(image);
  image->timeouts = timeouts;
  Result<std::unique_ptr<ModelProxy>> new_model = load_hosted_model(*image);
  RETURN_IF_ERROR(new_model);
  model = *std::move(new_model);
  return model.get();
}

}  // namespace parareal
