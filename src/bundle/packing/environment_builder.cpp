#include "bundle/packing/environment_builder.h"

#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "bundle/packing/library_collector.h"
#include "bundle/packing/open_mpi.h"
#include "bundle/packing/program_path.h"
#include "bundle/packing/python_environment.h"
#include "bundle/packing/python_search_path.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

// The kernel reads this much of a script's first line.
constexpr int64_t kMaxShebangSizeBytes = 256;

std::string get_variable(const char* name, const char* default_value) {
  const char* value = std::getenv(name);
  return value == nullptr || *value == '\0' ? default_value : value;
}

bool is_python_program(const fs::path& path) {
  return path.filename().native().starts_with("python3") || path.filename() == "python";
}

// Returns the path after "#!", the name after "#!/usr/bin/env", or else the empty string.
Result<std::string> read_shebang(const LayerFile& file) {
  const auto prefix = file.read_range(0, std::min(file.size_bytes, kMaxShebangSizeBytes));
  RETURN_IF_ERROR(prefix);
  std::string program;
  if (!prefix->starts_with("#!")) return program;
  std::istringstream words(prefix->substr(0, prefix->find('\n')).substr(2));
  words >> program;
  if (fs::path(program).filename() != "env") return program;
  while (words >> program) {
    if (!program.starts_with('-') && program.find('=') == std::string::npos) return program;
  }
  return std::string();
}

class EnvironmentBuilder {
 public:
  EnvironmentBuilder(ModelSource& source, LayerTree& layer)
      : source_(source), config_(source.config), layer_(layer) {}

  Result<BundleSettings> build_layer(FileCache& cache) {
    RETURN_IF_ERROR(libraries_.add_host_libraries());
    if (source_.is_python()) {
      RETURN_IF_ERROR(add_python(get_variable("PARAREAL_PYTHON", "python3"), /*name=*/"",
                                 /*needs_numpy=*/true, {}));
    }
    RETURN_IF_ERROR(add_declared_files());
    if (source_.is_command()) RETURN_IF_ERROR(add_command_program());
    RETURN_IF_ERROR(add_script_interpreters());
    RETURN_IF_ERROR(libraries_.add_model_libraries());
    RETURN_IF_ERROR(libraries_.add_environment_libraries(layer_));
    RETURN_IF_ERROR(add_open_mpi());
    if (!pythons_.empty()) RETURN_IF_ERROR(add_bytecode(pythons_.front(), config_, cache, layer_));

    if (!variables_.contains("PATH")) {
      const Result<std::string> search_path = programs_.format_variable();
      RETURN_IF_ERROR(search_path);
      variables_["PATH"] = *search_path;
    }
    RETURN_IF_ERROR(set_python_variables(pythons_, config_, layer_, variables_));
    return BundleSettings{source_.name,
                          source_.is_python() ? pythons_.front().interpreter : "",
                          variables_,
                          config_.is_cpu_independent,
                          environment_.get_declared_directories(),
                          source_.is_command()};
  }

 private:
  // `name` is that by which the model runs `program`, or empty.
  Result<void> add_python(const std::string& program, const std::string& name, bool needs_numpy,
                          const std::vector<std::string>& script_paths) {
    auto python = add_python_environment(program, needs_numpy, script_paths, source_, environment_);
    RETURN_IF_ERROR(python);
    programs_.select_program(name, python->interpreter.parent_path());
    pythons_.push_back(*std::move(python));
    return {};
  }

  Result<void> add_declared_files() {
    for (const char* path : {"/bin/sh", "/usr/bin/env"})
      RETURN_IF_ERROR(environment_.add_path(path));
    for (const std::string& path : config_.paths) {
      if (path.starts_with('/')) RETURN_IF_ERROR(environment_.add_declared_path(path));
    }
    for (const std::string& name : config_.programs) {
      const fs::path path = programs_.find_program(name);
      if (path.empty()) {
        return make_error(ErrorCode::kInvalidArgument, "the program '{}' of {} is not on PATH",
                          name, source_.get_config_name());
      }
      RETURN_IF_ERROR(add_program(fs::path(name).filename(), path));
    }
    return {};
  }

  Result<void> add_program(const std::string& name, const fs::path& path) {
    programs_.select_program(name, path.parent_path());
    std::error_code ignored_error;
    program_paths_.insert(fs::canonical(path, ignored_error));
    return environment_.add_path(path);
  }

  Result<void> add_command_program() {
    const fs::path program = source_.command_program;
    if (program.is_relative() && program.has_parent_path()) return {};  // In the model layer.
    // The mpirun of the MPI that the model links takes precedence over the first one on PATH.
    RETURN_IF_ERROR(libraries_.add_model_libraries());
    RETURN_IF_ERROR(add_open_mpi());
    const fs::path path = programs_.find_program(program);
    if (path.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.command starts with '{0}', which is no program on PATH; write "
                        "'./{0}' for a file of model.directory",
                        program.string());
    }
    if (is_python_program(path)) return add_python(path, program, /*needs_numpy=*/false, {});
    // The mpirun of MPICH starts the ranks through this program.
    const fs::path proxy_path = path.parent_path() / "hydra_pmi_proxy";
    if (program.filename().native().starts_with("mpi") && access(proxy_path.c_str(), X_OK) == 0)
      RETURN_IF_ERROR(add_program(/*name=*/"", proxy_path));
    return add_program(program, path);
  }

  // Covers the scripts among the model's files and the declared programs.
  Result<void> add_script_interpreters() {
    std::map<std::string, std::vector<std::string>> scripts_by_interpreter;
    for (const LayerTree* tree : {&source_.tree, &layer_}) {
      for (const auto& [path, file] : tree->get_files()) {
        if (file.kind != ManifestEntry::Kind::kExecutable ||
            (tree == &layer_ && !program_paths_.contains(file.source_path)) ||
            path == source_.file_name)
          continue;
        const Result<std::string> interpreter = read_shebang(file);
        RETURN_IF_ERROR(interpreter);
        scripts_by_interpreter[*interpreter].push_back(file.source_path);
      }
    }
    for (const auto& [interpreter, script_paths] : scripts_by_interpreter) {
      // A script whose interpreter is not installed fails in the bundle as it does outside.
      const fs::path path = programs_.find_program(interpreter);
      if (is_python_program(path)) {
        RETURN_IF_ERROR(add_python(path, interpreter, /*needs_numpy=*/false, script_paths));
      } else if (!path.empty()) {
        RETURN_IF_ERROR(environment_.add_path(path));
        programs_.select_program(interpreter, path.parent_path());
      }
    }
    return {};
  }

  Result<void> add_open_mpi() {
    const Result<fs::path> program_directory = add_open_mpi_files(layer_, environment_);
    RETURN_IF_ERROR(program_directory);
    if (program_directory->empty()) return {};
    programs_.add_directory(*program_directory);
    if (!config_.variables.contains("PATH")) {
      for (const char* name : {"mpirun", "mpiexec"})
        programs_.select_program(name, *program_directory);
    }
    // The default launcher of Open MPI 4 needs ssh, even for ranks on its own host.
    if (access((*program_directory / "orted").c_str(), X_OK) == 0)
      variables_.try_emplace("OMPI_MCA_plm", "isolated");
    RETURN_IF_ERROR(libraries_.add_environment_libraries(layer_));
    RETURN_IF_ERROR(add_pmix_files(layer_, environment_));
    return libraries_.add_environment_libraries(layer_);
  }

  ModelSource& source_;
  const BundleConfig& config_;
  LayerTree& layer_;
  EnvironmentTree environment_{layer_, config_};
  LibraryCollector libraries_{source_, environment_};
  std::vector<PythonEnvironment> pythons_;  // That of a Python model comes first.
  std::set<fs::path> program_paths_;
  std::map<std::string, std::string> variables_ = config_.variables;
  ProgramPath programs_{config_};
};

}  // namespace

Result<BundleSettings> build_environment(ModelSource& source, FileCache& cache,
                                         LayerTree& environment_layer) {
  return EnvironmentBuilder(source, environment_layer).build_layer(cache);
}

}  // namespace parareal
