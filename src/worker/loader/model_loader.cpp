#include "worker/loader/model_loader.h"

#include <dlfcn.h>

#include <algorithm>
#include <cctype>
#include <cfenv>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <sstream>

#include "common/utf8.h"
#include "ocean_heat/ocean_heat.h"
#include "scheme/model/model_instance.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/model_id_entry.h"
#include "worker/fingerprint/model_files.h"
#include "worker/loader/model_environment.h"
#include "worker/loader/symbol_binding.h"
#include "worker/python/python_model.h"

namespace parareal {
namespace {

constexpr size_t kMaxModelNameLength = 64;
constexpr const char* kLibrarySuffix = ".so";
constexpr const char* kPythonSuffix = ".model.py";
constexpr int kRefusalExitCode = 2;
constexpr size_t kDigestDigitCount = 16;

struct LoadedModel {
  PararealModel table;
  ModelFiles files;
  UsedFiles* used_files = nullptr;  // Of a Python model.
  std::string version{};
  std::vector<std::string> coarse_versions{};  // One for each of ModelIdentity::model_ids.
  // The rounding, flushing and traps that the model has set, which apply only during its calls.
  std::fenv_t floating_point_environment{};
  std::optional<FileAccesses> traced_accesses{};  // Set during trace_used_files.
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
    if (&loaded_model.table == &model) return &loaded_model;
  }
  return nullptr;
}

std::fenv_t exchange_floating_point_environment(const std::fenv_t* environment) {
  std::fenv_t previous_environment;
  std::fegetenv(&previous_environment);
  std::fesetenv(environment);
  return previous_environment;
}

// The name becomes a file name, so it has no slash or dot.
bool is_valid_model_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxModelNameLength &&
         std::ranges::all_of(name, [](unsigned char character) {
           return std::isalnum(character) != 0 || character == '-' || character == '_';
         });
}

Result<void> check_model_table(const PararealModel* model, const std::filesystem::path& path) {
  if (model == nullptr || model->abi_version < 1 ||
      model->abi_version > PARAREAL_MODEL_ABI_VERSION) {
    return make_error(ErrorCode::kInvalidArgument, "{} has abi_version={}; expected 1 to {}",
                      path.string(), model == nullptr ? 0 : model->abi_version,
                      PARAREAL_MODEL_ABI_VERSION);
  }
  if (model->name == nullptr || model->version == nullptr || model->create == nullptr ||
      model->write_initial_state == nullptr || model->advance_fine == nullptr) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} leaves a required member of PararealModel NULL; expected name, version, "
                      "create, write_initial_state and advance_fine",
                      path.string());
  }
  return {};
}

std::set<std::filesystem::path> list_loaded_libraries() {
  return list_mapped_libraries(
      (std::ostringstream() << std::ifstream("/proc/self/maps").rdbuf()).str());
}

// A library that was written after `start_time` counts as one that the model has compiled.
UsedFiles find_new_libraries(
    const std::set<std::filesystem::path>& previous_paths,
    std::filesystem::file_time_type start_time = std::filesystem::file_time_type::max()) {
  UsedFiles used_files;
  for (const std::filesystem::path& path : list_loaded_libraries()) {
    if (previous_paths.contains(path)) continue;
    std::error_code ignored_error;
    const auto write_time = std::filesystem::last_write_time(path, ignored_error);
    used_files.accesses[path] = {
        .is_loaded = true,
        .is_created = write_time > start_time && write_time <= std::chrono::file_clock::now()};
  }
  return used_files;
}

Result<const PararealModel*> load_model_library(const std::filesystem::path& path,
                                                ThreadVariables thread_variables) {
  // The runs of earlier releases keep the symbols that they began with.
  if (thread_variables == ThreadVariables::kFixed) enable_symbol_binding();
  void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* symbol = library == nullptr ? nullptr : dlsym(library, "parareal_get_model");
  if (symbol == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the model: {}", dlerror());
  }
  exit_on_failure(complete_symbol_binding(library));
  const PararealModel* model = reinterpret_cast<decltype(&parareal_get_model)>(symbol)();
  RETURN_IF_ERROR(check_model_table(model, path));
  return model;
}

Result<LoadedModel> load_compiled_model(const std::string& name, const std::filesystem::path& path,
                                        ThreadVariables thread_variables) {
  Result<ModelFiles> files = ModelFiles::collect_for_library(name, path);
  if (!files) return Error{ErrorCode::kInvalidArgument, files.error().message};
  std::set<std::filesystem::path> library_paths = list_loaded_libraries();
  std::error_code ignored_error;
  library_paths.insert(std::filesystem::canonical(path, ignored_error));
  const Result<const PararealModel*> model = load_model_library(path, thread_variables);
  RETURN_IF_ERROR(model);
  RETURN_IF_ERROR(files->add_used_files(find_new_libraries(library_paths)));
  RETURN_IF_ERROR(files->check_unwritten());
  files->follow_library_inode(path);
  if (name != (*model)->name) {
    return make_error(ErrorCode::kInvalidArgument, "{} declares name={:?}; expected {:?}",
                      path.string(), (*model)->name, name);
  }
  PararealModel table{};
  // The table of ABI version 1 ends before `advance_tile`.
  std::memcpy(&table, *model,
              (*model)->abi_version == 1 ? offsetof(PararealModel, advance_tile) : sizeof(table));
  table.abi_version = std::max(table.abi_version, 2);
  return LoadedModel{table, *std::move(files)};
}

Result<LoadedModel> load_source_model(const std::string& name, const std::filesystem::path& path) {
  const Result<PythonModel> model = load_python_model(name, path);
  RETURN_IF_ERROR(model);
  Result<ModelFiles> files = ModelFiles::collect_for_sources(
      name, path.lexically_normal().parent_path(), model->source_paths, model->source_digests);
  if (!files) return Error{ErrorCode::kInvalidArgument, files.error().message};
  RETURN_IF_ERROR(files->add_used_files(std::exchange(*model->used_files, {})));
  return LoadedModel{model->table, *std::move(files), model->used_files};
}

// An adapter starts its executable anew in each solve, so the files are checked around each.
int32_t call_plugin(const PararealModel& table, ModelCallKind kind,
                    const std::function<int32_t()>& call_function) {
  LoadedModel* model = find_loaded_model(table);
  if (model == nullptr) return call_function();
  std::unique_lock lock(loaded_models_mutex);
  if (kind != ModelCallKind::kOther) exit_on_failure(model->files.check_contents());
  const bool is_creation = kind == ModelCallKind::kCreation;
  std::set<std::filesystem::path> library_paths;
  if (is_creation && model->used_files == nullptr) library_paths = list_loaded_libraries();
  const auto start_time = std::chrono::file_clock::now();
  const std::fenv_t service_environment =
      exchange_floating_point_environment(&model->floating_point_environment);
  lock.unlock();
  const int32_t status = call_function();
  lock.lock();
  model->floating_point_environment = exchange_floating_point_environment(&service_environment);
  if (is_creation) {
    exit_on_failure(model->files.add_used_files(model->used_files == nullptr
                                                    ? find_new_libraries(library_paths, start_time)
                                                    : std::exchange(*model->used_files, {})));
  } else if (model->used_files != nullptr && !model->used_files->accesses.empty()) {
    FileAccesses accesses = std::exchange(*model->used_files, {}).accesses;
    if (model->traced_accesses) {
      model->traced_accesses->insert(accesses.begin(), accesses.end());
      std::erase_if(accesses, [](const auto& entry) { return !entry.second.is_created; });
    }
    model->files.mark_solver_outputs(accesses);
  }
  if (kind != ModelCallKind::kOther) exit_on_failure(model->files.check_unwritten());
  return status;
}

// In the coarse version, the digest is part of the model ID, and stored runs outlive a rebuild.
void set_versions(LoadedModel& model) {
  model.version = escape_invalid_utf8(model.table.version);
  for (const auto rules : {ModelFiles::DigestRules::kCurrent, ModelFiles::DigestRules::kLegacy}) {
    const Digest digest = model.files.compute_combined_digest(rules);
    model.coarse_versions.push_back(escape_invalid_utf8(get_coarse_version(model.table)) +
                                    kFileDigestPrefix +
                                    format_hex(digest).substr(0, kDigestDigitCount));
  }
  if (model.coarse_versions.front() == model.coarse_versions.back())
    model.coarse_versions.pop_back();
  model.table.version = model.version.c_str();
  model.table.coarse_version = model.coarse_versions.front().c_str();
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

}  // namespace

void exit_on_failure(const Result<void>& outcome) {
  if (outcome) return;
  fmt::print(stderr, "error: {}\n", outcome.error().message);
  std::_Exit(kRefusalExitCode);
}

Result<const PararealModel*> load_model(const std::string& name,
                                        const std::filesystem::path& model_directory,
                                        ThreadVariables thread_variables) {
  if (name == ocean_heat::get_model().name) return &ocean_heat::get_model();
  const Result<std::filesystem::path> path = find_model_path(name, model_directory);
  RETURN_IF_ERROR(path);
  const std::lock_guard lock(loaded_models_mutex);
  auto& models = get_loaded_models();
  if (models.contains(*path)) return &models.at(*path).table;
  if (models.empty()) set_model_environment(thread_variables);
  Result<LoadedModel> new_model = path->extension() == kLibrarySuffix
                                      ? load_compiled_model(name, *path, thread_variables)
                                      : load_source_model(name, *path);
  // A library's initializers may have changed it.
  const std::fenv_t environment = exchange_floating_point_environment(FE_DFL_ENV);
  RETURN_IF_ERROR(new_model);
  LoadedModel& model = models.emplace(*path, *std::move(new_model)).first->second;
  model.floating_point_environment = environment;
  set_versions(model);
  set_solver_call_wrapper(call_plugin);
  return &model.table;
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
      plugin->table.coarse_version = version->c_str();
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
  ModelIdentity identity{{}, plugin->files.has_missing_files()};
  for (PararealModel table = model; const std::string& coarse_version : plugin->coarse_versions) {
    table.coarse_version = coarse_version.c_str();
    identity.model_ids.push_back(get_model_id(table));
  }
  return identity;
}

pb::ModelFingerprint compute_file_fingerprint(const PararealModel& model) {
  const LoadedModel* plugin = find_loaded_model(model);
  return plugin == nullptr ? pb::ModelFingerprint() : plugin->files.compute_fingerprint();
}

Result<void> check_file_fingerprint(const PararealModel& model,
                                    const pb::ModelFingerprint& expected) {
  const LoadedModel* plugin = find_loaded_model(model);
  return plugin == nullptr ? Result<void>() : plugin->files.check_fingerprint(expected);
}

Result<pb::ModelFingerprint> trace_used_files(const PararealModel& model,
                                              const std::function<Result<void>()>& call_model) {
  LoadedModel* plugin = find_loaded_model(model);
  if (plugin == nullptr) {
    RETURN_IF_ERROR(call_model());
    return pb::ModelFingerprint();
  }
  plugin->traced_accesses.emplace();
  set_input_tracing(true);
  const Result<void> outcome = call_model();
  set_input_tracing(false);
  const FileAccesses accesses = *std::exchange(plugin->traced_accesses, std::nullopt);
  RETURN_IF_ERROR(outcome);
  pb::ModelFingerprint fingerprint = plugin->files.compute_fingerprint();
  plugin->files.add_traced_inputs(accesses, fingerprint);
  return fingerprint;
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
  return plugin->files.compare_source_files(expected);
}

std::optional<uint64_t> compute_listing_hash(const PararealModel& model) {
  const LoadedModel* plugin = find_loaded_model(model);
  if (plugin == nullptr || plugin->used_files == nullptr) return std::nullopt;
  return plugin->files.compute_listing_hash();
}

bool has_other_caches(const PararealModel& model, const pb::ModelFingerprint& expected) {
  const LoadedModel* plugin = find_loaded_model(model);
  return plugin != nullptr && plugin->files.has_other_caches(expected);
}

Result<void> compare_inputs(const PararealModel& model, const pb::ModelFingerprint& expected,
                            bool is_created) {
  const LoadedModel* plugin = find_loaded_model(model);
  return plugin == nullptr ? Result<void>() : plugin->files.compare_inputs(expected, is_created);
}

std::vector<std::string> list_model_names(const std::filesystem::path& model_directory) {
  std::set<std::string> names = {ocean_heat::get_model().name};
  std::error_code ignored_error;  // A missing directory holds no models.
  for (const auto& entry : std::filesystem::directory_iterator(model_directory, ignored_error)) {
    const std::string file_name = entry.path().filename();
    const std::string name = file_name.substr(0, file_name.find('.'));
    const bool is_model = file_name == name + kLibrarySuffix || file_name == name + kPythonSuffix;
    if (is_model && is_valid_model_name(name)) names.insert(name);
  }
  return {names.begin(), names.end()};
}

std::filesystem::path get_default_model_directory() {
  if (const char* directory = std::getenv("PARAREAL_MODEL_DIRECTORY")) return directory;
  std::error_code ignored_error;
  const auto executable = std::filesystem::read_symlink("/proc/self/exe", ignored_error);
  return executable.parent_path().parent_path() / "lib/parareal/models";
}

}  // namespace parareal
