#include "cli/jobs/job_model.h"

#include <mutex>

#include "bundle/bundle_cache.h"
#include "bundle/model_directory.h"
#include "bundle/packing/bundle_builder.h"
#include "cli/jobs/job_bundle.h"
#include "cli/support/local_isolation.h"
#include "common/cpu_class.h"
#include "common/limits.h"
#include "scheme/selection/model_id.h"
#include "worker/loader/built_in_model.h"
#include "worker/loader/model_loader.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

std::string model_option;
bool has_model_timeouts = false;

// Returns null if the bundle must be downloaded from job.part_source.
Result<std::shared_ptr<const PackedBundle>> find_local_bundle(const LoadedJob& job) {
  const pb::ModelSpecification& model = job.get_problem().model();
  if (job.packed_bundle || (model.bundle().blobs().has_root() && job.part_source))
    return job.packed_bundle;
  const Result<fs::path> source =
      model_option.empty() ? find_model_source(get_default_model_directory(), model.name())
                           : fs::path(model_option);
  if (!source && !model.has_bundle()) {
    return make_error(source.error().code,
                      "an earlier release stored the run without its model; give that with "
                      "--model PATH, since {}",
                      source.error().message);
  }
  RETURN_IF_ERROR(source);
  Result<std::shared_ptr<const PackedBundle>> packed = pack_model(*source, model.name());
  if (!packed || !model.has_bundle() || (*packed)->get_bundle().digest == model.bundle().digest())
    return packed;
  return make_error(ErrorCode::kInvalidArgument,
                    "the bundle of {} has sha256={}; expected model_bundle.sha256={}",
                    source->string(), format_hex((*packed)->get_bundle().digest),
                    format_hex(model.bundle().digest()));
}

// The bundle stays in the cache until the process exits.
Result<void> unpack_bundle(const fs::path& cache_directory, const pb::ModelBundle& bundle,
                           const BundleBlobReader& read_blob) {
  static std::mutex mutex;
  static std::map<Digest, UnpackedBundle> unpacked_bundles;
  const std::lock_guard lock(mutex);
  const Digest& manifest_digest = bundle.blobs().root().digest();
  if (!unpacked_bundles.contains(manifest_digest)) {
    Result<UnpackedBundle> unpacked =
        BundleCache(cache_directory).unpack(manifest_digest, read_blob);
    RETURN_IF_ERROR(unpacked);
    unpacked_bundles.emplace(manifest_digest, *std::move(unpacked));
  }
  const Digest& digest = unpacked_bundles.at(manifest_digest).get_bundle().digest;
  if (digest == bundle.digest()) return {};
  return make_error(ErrorCode::kDataLoss,
                    "the bundle's manifest has sha256={}; expected model_bundle.sha256={}",
                    format_hex(digest), format_hex(bundle.digest()));
}

// `load_model` is a function of worker/loader/model_loader.h.
template <typename Loader>
auto unpack_and_load_model(const LoadedJob& job, Loader load_model)
    -> decltype(load_model({}, {}, {})) {
  const Result<fs::path> cache_directory = get_user_cache_directory();
  RETURN_IF_ERROR(cache_directory);
  const Result<std::shared_ptr<const PackedBundle>> packed = find_local_bundle(job);
  RETURN_IF_ERROR(packed);
  pb::ModelSpecification model = job.get_problem().model();
  BundleBlobReader read_blob = [&](const Digest& digest) {
    return job.part_source->download_bytes(digest);
  };
  if (*packed) {
    const Bundle& bundle = (*packed)->get_bundle();
    model.mutable_bundle()->set_digest(bundle.digest);
    model.mutable_bundle()->mutable_blobs()->mutable_root()->set_digest(bundle.manifest_digest);
    read_blob = (*packed)->get_blob_reader();
  }
  RETURN_IF_ERROR(unpack_bundle(*cache_directory, model.bundle(), read_blob));
  return load_model(model, *cache_directory, get_local_isolation());
}

}  // namespace

void add_model_option(Command& command) {
  command.add_option("--model", model_option,
                     "File or directory of the model, for a run that is stored without one");
}

void enable_model_timeouts() { has_model_timeouts = true; }

ModelTimeouts get_model_timeouts(const LoadedJob& job) {
  if (!has_model_timeouts) return {};
  const double create_timeout_s = job.job.create_timeout_s();
  return {create_timeout_s > 0 ? create_timeout_s : kDefaultCreateTimeoutS,
          job.job.solve_timeout_s()};
}

Result<const PararealModel*> load_job_model(const LoadedJob& job) {
  if (has_proved_model(job.get_problem())) return &get_built_in_model();
  if (has_command_model(job.get_problem()))
    return make_error(
        ErrorCode::kInvalidArgument,
        "this operation needs the arrays of a model, which a job with model.command lacks");
  return unpack_and_load_model(
      job, [&job](const pb::ModelSpecification& model, const fs::path& cache_directory,
                  pb::Isolation isolation) {
        return load_bundled_model(model, cache_directory, isolation, get_model_timeouts(job));
      });
}

Result<ModelImage> load_job_image(const LoadedJob& job) {
  return unpack_and_load_model(job, load_model_image);
}

Result<void> assign_local_cpu_class(LoadedJob& job) {
  pb::Problem& problem = *job.job.mutable_problem();
  if (!problem.model().has_bundle()) return {};
  const Result<std::shared_ptr<const PackedBundle>> packed = find_local_bundle(job);
  RETURN_IF_ERROR(packed);
  const Result<Bundle> bundle =
      *packed ? (*packed)->get_bundle()
              : read_bundle(
                    problem.model().bundle().blobs().root().digest(),
                    [&](const Digest& digest) { return job.part_source->download_bytes(digest); });
  RETURN_IF_ERROR(bundle);
  if (bundle->settings.is_cpu_independent) return {};
  const char* declared_class = std::getenv("PARAREAL_CPU_CLASS");
  const std::string cpu_class =
      declared_class != nullptr && *declared_class != '\0' ? declared_class : detect_cpu_class();
  if (problem.cpu_class().empty()) problem.set_cpu_class(cpu_class);
  if (problem.cpu_class() == cpu_class) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the job has cpu_class={0}, but this host has {1}, on which the model may give "
                    "other bits; use a host of that class, or set PARAREAL_CPU_CLASS={0} if this "
                    "is one",
                    problem.cpu_class(), cpu_class);
}

}  // namespace parareal::cli
