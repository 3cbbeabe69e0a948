#include "worker/loader/model_loader.h"

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <map>
#include <mutex>
#include <set>

#include "bundle/bundle_cache.h"
#include "bundle/model_directory.h"
#include "common/limits.h"
#include "host/hosted_model.h"
#include "ocean_heat/ocean_heat.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/model_id_entry.h"
#include "worker/fingerprint/model_files.h"

namespace parareal {
namespace {

constexpr size_t kMaxModelNameLength = 64;
constexpr const char* kLibrarySuffix = ".so";
constexpr const char* kPythonSuffix = ".model.py";
constexpr size_t kDigestDigitCount = 16;

struct LoadedModel {
  std::unique_ptr<ModelProxy> table;
  std::shared_ptr<ModelFiles> files;
  std::vector<std::string> coarse_versions{};  // One for each of ModelIdentity::model_ids.
};

// Guards get_loaded_models().
std::mutex loaded_models_mutex;

std::map<std::filesystem::path, LoadedModel>& get_loaded_models() {
  static std::map<std::filesystem::path, LoadedModel> models;
  return models;
}

// Null for the built-in model.
LoadedModel* find_loaded_model(const PararealModel& model) {
  const std::lock_guard lock(loaded_models_mutex);
  for (auto& [path, loaded_model] : get_loaded_models()) {
    if (loaded_model.table.get() == &model) return &loaded_model;
  }
  return nullptr;
}

Result<ModelFiles> collect_files(const std::string& name, const std::filesystem::path& path) {
  if (path.extension() == kLibrarySuffix) return ModelFiles::collect_for_library(name, path);
  const Result<std::string> source = read_file(path, kMaxBlobSizeBytes);
  RETURN_IF_ERROR(source);
  const std::string digest = format_hex(compute_digest(compute_digest(*source)));
  const std::string source_path = path.lexically_normal();
  return ModelFiles::collect_for_sources(
      name, path.lexically_normal().parent_path(), std::span(&source_path, 1),
      {{ModelFiles::DigestRules::kCurrent, digest}, {ModelFiles::DigestRules::kLegacy, digest}});
}

Result<LoadedModel> load_plugin(const std::string& name, const std::filesystem::path& path,
                                ThreadVariables thread_variables) {
  Result<ModelFiles> collected_files = collect_files(name, path);
  if (!collected_files) return Error{ErrorCode::kInvalidArgument, collected_files.error().message};
  const auto files = std::make_shared<ModelFiles>(*std::move(collected_files));
  ModelImage image{.name = name,
                   .model_directory = path.parent_path(),
                   .isolation = pb::ISOLATION_NONE,
                   .check_files = [files] {
                     static std::mutex mutex;
                     const std::lock_guard lock(mutex);
                     return files->check_contents();
                   }};
  if (const char* search_path = std::getenv("PATH")) image.variables["PATH"] = search_path;
  const char* thread_count = std::getenv("OMP_NUM_THREADS");
  if (thread_variables == ThreadVariables::kInherited && thread_count != nullptr)
    image.variables["OMP_NUM_THREADS"] = thread_count;
  if (path.extension() != kLibrarySuffix) {
    const char* program = std::getenv("PARAREAL_PYTHON");
    image.interpreter = program == nullptr || *program == '\0' ? "python3" : program;
  }
  Result<std::unique_ptr<ModelProxy>> table = load_hosted_model(std::move(image));
  RETURN_IF_ERROR(table);
  return LoadedModel{*std::move(table), files};
}

// In the coarse version, the digest is part of the model ID, and stored runs outlive a rebuild.
void set_versions(LoadedModel& model) {
  for (const auto rules : {ModelFiles::DigestRules::kCurrent, ModelFiles::DigestRules::kLegacy}) {
    const Digest digest = model.files->compute_combined_digest(rules);
    model.coarse_versions.push_back(get_coarse_version(*model.table) + kFileDigestPrefix +
                                    format_hex(digest).substr(0, kDigestDigitCount));
  }
  if (model.coarse_versions.front() == model.coarse_versions.back())
    model.coarse_versions.pop_back();
  model.table->coarse_version = model.coarse_versions.front().c_str();
}

Result<std::filesystem::path> find_model_path(const std::string& name,
                                              const std::filesystem::path& model_directory) {
  const std::vector<std::string> names = list_model_names(model_directory);
  if (!std::ranges::binary_search(names, name)) {
    return make_error(
        ErrorCode::kInvalidArgument, "model.name={:?} is not installed in {}; expected one of: {}",
        name.substr(0, kMaxModelNameLength), model_directory.string(), fmt::join(names, ", "));
  }
  std::error_code ignored_error;
  // A model may change the working directory.
  const auto directory = std::filesystem::absolute(model_directory, ignored_error);
  const std::filesystem::path path = directory / (name + kLibrarySuffix);
  const std::filesystem::path python_path = directory / (name + kPythonSuffix);
  if (!std::filesystem::exists(python_path, ignored_error)) return path;
  if (!std::filesystem::exists(path, ignored_error)) return python_path;
  return make_error(ErrorCode::kInvalidArgument, "{} and {} both exist; expected one",
                    path.string(), python_path.string());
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
  image.check_files = [bundle, isolation] {
    return isolation == pb::ISOLATION_NONE ? bundle.verify_unisolated_files() : Result<void>();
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

Result<const PararealModel*> load_model(const std::string& name,
                                        const std::filesystem::path& model_directory,
                                        ThreadVariables thread_variables) {
  if (name == ocean_heat::get_model().name) return &ocean_heat::get_model();
  const Result<std::filesystem::path> path = find_model_path(name, model_directory);
  RETURN_IF_ERROR(path);
  const std::lock_guard lock(loaded_models_mutex);
  auto& models = get_loaded_models();
  if (models.contains(*path)) return models.at(*path).table.get();
  Result<LoadedModel> new_model = load_plugin(name, *path, thread_variables);
  RETURN_IF_ERROR(new_model);
  LoadedModel& model = models.emplace(*path, *std::move(new_model)).first->second;
  set_versions(model);
  return model.table.get();
}

Result<const PararealModel*> load_unedited_model(const pb::ModelSpecification& specification,
                                                 const std::filesystem::path& model_directory,
                                                 ThreadVariables thread_variables) {
  auto model = load_model(specification.name(), model_directory, thread_variables);
  const std::string& expected_version = specification.coarse_version();
  if (!model || expected_version.find(kFileDigestPrefix) == std::string::npos) return model;
  if (LoadedModel* plugin = find_loaded_model(**model)) {
    const auto version = std::ranges::find(plugin->coarse_versions, expected_version);
    if (version != plugin->coarse_versions.end()) {
      plugin->table->coarse_version = version->c_str();
      return model;
    }
  }
  const Result<std::filesystem::path> path = find_model_path(specification.name(), model_directory);
  RETURN_IF_ERROR(path);
  return make_error(ErrorCode::kConflict,
                    "{} or a file that it uses was edited: the run needs {}, but the files are "
                    "{}; restore them, or restart the nodes and submit the job again",
                    path->string(), expected_version, get_coarse_version(**model));
}

ModelIdentity get_model_identity(const PararealModel& model) {
  const LoadedModel* plugin = find_loaded_model(model);
  if (plugin == nullptr) return {{get_model_id(model)}};
  ModelIdentity identity{{}, plugin->files->has_missing_files()};
  for (PararealModel table = model; const std::string& coarse_version : plugin->coarse_versions) {
    table.coarse_version = coarse_version.c_str();
    identity.model_ids.push_back(get_model_id(table));
  }
  return identity;
}

pb::ModelFingerprint compute_file_fingerprint(const PararealModel& model) {
  const LoadedModel* plugin = find_loaded_model(model);
  return plugin == nullptr ? pb::ModelFingerprint() : plugin->files->compute_fingerprint();
}

Result<void> compare_source_files(const PararealModel& model,
                                  const pb::ModelFingerprint& expected) {
  const LoadedModel* plugin = find_loaded_model(model);
  if (plugin == nullptr) return {};
  const auto entry = std::ranges::find_if(expected.programs(), is_model_id_entry);
  const auto is_expected_id = [&](const std::string& model_id) {
    return make_model_id_entry(model_id).content_hash() == entry->content_hash();
  };
  if (entry != expected.programs().end() &&
      std::ranges::none_of(get_model_identity(model).model_ids, is_expected_id)) {
    return make_error(ErrorCode::kConflict,
                      "the files have model_id={}; check that every node has mounted {}.d/",
                      get_model_id(model), model.name);
  }
  return plugin->files->compare_source_files(expected);
}

}  // namespace parareal
