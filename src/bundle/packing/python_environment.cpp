#include "bundle/packing/python_environment.h"

#include <cstring>

#include "bundle/packing/child_process.h"
#include "common/parallel_loop.h"
#include "job/json_reader.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using Strings = std::vector<std::string>;

// The framing of compile_bytecode.py: a 32-bit size in native byte order, and that many bytes.
void append_frame(std::string& bytes, std::string_view frame) {
  const uint32_t size = frame.size();
  bytes.append(reinterpret_cast<const char*>(&size), sizeof(size)).append(frame);
}

std::string_view take_frame(std::string_view& bytes) {
  uint32_t size = 0;
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&size), sizeof(size)));
  const std::string_view frame = bytes.substr(0, size);
  bytes.remove_prefix(frame.size());
  return frame;
}

// marshal's output depends on what the process compiled earlier. A new process for each directory
// makes it a function of that directory's modules.
Result<std::string> compile_modules(const PythonEnvironment& python, const BundleConfig& config,
                                    FileCache& cache, const LayerTree& layer,
                                    const Strings& paths) {
  std::string input;
  for (const std::string& path : paths) {
    const LayerFile& file = layer.get_files().at(path);
    const Result<std::string> source = file.read_range(0, file.size_bytes);
    RETURN_IF_ERROR(source);
    append_frame(input, "/" + path);
    append_frame(input, *source);
  }
  const Digest key =
      compute_digest(compute_digest(input) + python.version + kCompileBytecodeSource);
  return cache.get_or_compute(key, [&] {
    const Strings library_directories = config.get_search_path("LD_LIBRARY_PATH");
    return run_tool(
        {.arguments = {python.interpreter, "-S", "-B", "-Wignore", "-c", kCompileBytecodeSource},
         .environment =
             Strings{"PYTHONHASHSEED=0",
                     fmt::format("LD_LIBRARY_PATH={}", fmt::join(library_directories, ":"))},
         .working_directory = "/",
         .input = input});
  });
}

}  // namespace

Result<PythonEnvironment> add_python_environment(const std::string& program, bool needs_numpy,
                                                 Strings script_paths, ModelSource& source,
                                                 EnvironmentTree& environment) {
  for (const auto& [path, file] : source.tree.get_files()) {
    if (!file.source_path.empty() && path.ends_with(".py"))
      script_paths.push_back(file.source_path);
  }
  const std::string request =
      format_json({{"needs_numpy", needs_numpy},
                   {"source_paths", script_paths},
                   {"model_directory", source.directory.string()},
                   {"packages", source.config.python_packages},
                   {"search_paths", source.config.get_search_path("PYTHONPATH")}});
  // A wrapper such as pyenv's selects the interpreter from the inherited variables. -E makes that
  // interpreter ignore them.
  const Result<std::string> output =
      run_tool({.arguments = {program, "-E", "-B", "-Wignore", "-c", kListPythonFilesSource},
                .input = request,
                .is_trusted = needs_numpy});
  if (!output) {
    const ErrorCode code = output.error().code;
    return make_error(code == ErrorCode::kNotFound ? ErrorCode::kInvalidArgument : code,
                      "cannot use {}{}: {}", needs_numpy ? "PARAREAL_PYTHON=" : "", program,
                      output.error().message);
  }
  try {
    // A wrapper or sitecustomize.py may have printed earlier lines.
    const auto response = nlohmann::json::parse(output->substr(output->rfind('\n') + 1));
    for (const std::string& path : response.at("excluded_paths").get<Strings>())
      environment.exclude_path(path);
    for (const std::string& path : response.at("paths").get<Strings>())
      RETURN_IF_ERROR(environment.add_path(path));
    RETURN_IF_ERROR(add_model_files(source, response.at("model_file_names")));
    return PythonEnvironment{response.at("interpreter").get<std::string>(),
                             response.at("version"),
                             response.at("cache_tag"),
                             response.at("search_paths"),
                             response.at("system_paths"),
                             response.at("user_base"),
                             response.at("user_site"),
                             response.at("is_self_contained")};
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} did not list its files; expected Python 3.10 or later with NumPy: {}",
                      program, error.what());
  }
}

Result<void> add_bytecode(const PythonEnvironment& python, const BundleConfig& config,
                          FileCache& cache, LayerTree& layer) {
  std::map<fs::path, Strings> modules_by_directory;
  for (const auto& [path, file] : layer.get_files()) {
    // A module without bytecode still imports, and packages' tests are half of their source.
    if (!file.source_path.empty() && path.ends_with(".py") &&
        path.find("/tests/") == std::string::npos && file.size_bytes <= kManifestChunkSizeBytes)
      modules_by_directory[fs::path(path).parent_path()].push_back(path);
  }
  const std::vector<std::pair<fs::path, Strings>> directories(modules_by_directory.begin(),
                                                              modules_by_directory.end());
  Strings outputs(directories.size());
  const auto compile_directory = [&](int index) -> Result<void> {
    auto output = compile_modules(python, config, cache, layer, directories[index].second);
    RETURN_IF_ERROR(output);
    outputs[index] = *std::move(output);
    return {};
  };
  RETURN_IF_ERROR(
      run_parallel_loop(std::ssize(directories), get_packing_thread_count(), compile_directory));

  for (size_t index = 0; index < directories.size(); ++index) {
    const auto& [directory, paths] = directories[index];
    const std::string output = std::move(outputs[index]);
    for (std::string_view frames = output; const std::string& path : paths) {
      const std::string_view bytecode = take_frame(frames);
      if (bytecode.empty()) continue;
      const std::string name =
          fmt::format("{}.{}.pyc", fs::path(path).stem().string(), python.cache_tag);
      RETURN_IF_ERROR(
          layer.add_generated_file(directory / "__pycache__" / name, std::string(bytecode)));
    }
  }
  return {};
}

}  // namespace parareal
