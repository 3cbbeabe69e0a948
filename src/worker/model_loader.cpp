#include "worker/model_loader.h"

#include <dlfcn.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <set>

#include "ocean_heat/ocean_heat.h"
#include "scheme/selection/model_id.h"
#include "worker/python_model.h"

namespace parareal {
namespace {

constexpr size_t kMaxModelNameLength = 64;
constexpr const char* kLibrarySuffix = ".so";
constexpr const char* kPythonSuffix = ".model.py";
// Of the coarse version that python_adapter.py gives a model.
constexpr const char* kSourceDigestPrefix = "source-";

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

}  // namespace

Result<const PararealModel*> load_model_library(const std::filesystem::path& path) {
  // dlopen searches the library path for a name without a slash.
  void* library = dlopen((std::filesystem::path(".") / path).c_str(), RTLD_NOW | RTLD_LOCAL);
  void* symbol = library == nullptr ? nullptr : dlsym(library, "parareal_get_model");
  if (symbol == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the model: {}", dlerror());
  }
  const PararealModel* model = reinterpret_cast<decltype(&parareal_get_model)>(symbol)();
  RETURN_IF_ERROR(check_model_table(model, path));
  return model;
}

Result<const PararealModel*> load_model(const std::string& name,
                                        const std::filesystem::path& model_directory) {
  if (name == ocean_heat::get_model().name) return &ocean_heat::get_model();
  const std::vector<std::string> names = list_model_names(model_directory);
  if (!std::ranges::binary_search(names, name)) {
    return make_error(
        ErrorCode::kInvalidArgument, "model.name={:?} is not installed in {}; expected one of: {}",
        name.substr(0, kMaxModelNameLength), model_directory.string(), fmt::join(names, ", "));
  }
  const std::filesystem::path path = model_directory / (name + kLibrarySuffix);
  const std::filesystem::path python_path = model_directory / (name + kPythonSuffix);
  if (std::error_code ignored_error; std::filesystem::exists(python_path, ignored_error)) {
    if (!std::filesystem::exists(path, ignored_error)) return load_python_model(name, python_path);
    return make_error(ErrorCode::kInvalidArgument, "{} and {} both exist; expected one",
                      path.string(), python_path.string());
  }
  auto model = load_model_library(path);
  if (model && name != (*model)->name) {
    return make_error(ErrorCode::kInvalidArgument, "{} declares name={:?}; expected {:?}",
                      path.string(), (*model)->name, name);
  }
  return model;
}

Result<const PararealModel*> load_unedited_model(const pb::ModelSpecification& specification,
                                                 const std::filesystem::path& model_directory) {
  auto model = load_model(specification.name(), model_directory);
  const std::string& expected_digest = specification.coarse_version();
  if (!model || !expected_digest.starts_with(kSourceDigestPrefix) ||
      expected_digest == get_coarse_version(**model)) {
    return model;
  }
  return make_error(ErrorCode::kConflict,
                    "{} or a file that it imports was edited: the run needs {}, but the files are "
                    "{}; restore them, or restart the nodes and submit the job again",
                    (model_directory / (specification.name() + kPythonSuffix)).string(),
                    expected_digest, get_coarse_version(**model));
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
