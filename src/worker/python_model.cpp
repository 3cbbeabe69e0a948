#include "worker/python_model.h"

#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <sstream>

namespace parareal {
namespace {

// Prints the paths of the interpreter and of its shared library. No job affects this command.
constexpr const char* kLocationCommand = R"("${PARAREAL_PYTHON:-python3}" -I -c '
import sys, sysconfig
print(sys.executable)
print(sysconfig.get_config_var("LIBDIR") + "/libpython%s.so.1.0" % sysconfig.get_config_var("LDVERSION"))
' </dev/null)";

// As load_model in python_adapter.py. Returns nullptr, or an error message.
using ModelLoader = const char* (*)(const char* name, const char* path,
                                    const PararealModel** model);

struct PythonPaths {
  std::string executable;
  std::string library;
};

Result<PythonPaths> locate_python() {
  std::stringstream output;
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  if (FILE* pipe = popen(kLocationCommand, "re")) {
    for (int byte = std::fgetc(pipe); byte != EOF; byte = std::fgetc(pipe)) {
      output.put(static_cast<char>(byte));
    }
    pclose(pipe);
  }
  PythonPaths paths;
  if (std::getline(output, paths.executable) && std::getline(output, paths.library)) return paths;
  const char* program = std::getenv("PARAREAL_PYTHON");
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot run PARAREAL_PYTHON={}; expected a Python 3 interpreter with NumPy",
                    program == nullptr ? "python3" : program);
}

// Every release of Python 3 exports `name`.
template <typename Return, typename... Arguments>
Return call_python(void* library, const char* name, Arguments... arguments) {
  return reinterpret_cast<Return (*)(Arguments...)>(dlsym(library, name))(arguments...);
}

Result<ModelLoader> start_interpreter() {
  const Result<PythonPaths> paths = locate_python();
  RETURN_IF_ERROR(paths);
  // Extension modules such as NumPy resolve the interpreter's symbols globally.
  void* library = dlopen(paths->library.c_str(), RTLD_NOW | RTLD_GLOBAL);
  if (library == nullptr) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot load the shared library of {} (on Debian, install libpython3-dev): {}",
        paths->executable, dlerror());
  }
  // The program name selects the standard library and the virtual environment.
  call_python<void>(
      library, "Py_SetProgramName",
      call_python<const wchar_t*>(library, "Py_DecodeLocale", paths->executable.c_str(),
                                  static_cast<size_t*>(nullptr)));
  // The iteration order of a set of strings, and so the bits of a sum over it, depend on the seed.
  setenv("PYTHONHASHSEED", "0", /*replace=*/1);
  call_python<void>(library, "Py_InitializeEx", 0);  // Without signal handlers.
  ModelLoader loader = nullptr;
  const std::string program = fmt::format("{}\nexport_loader({})\n", kPythonAdapterSource,
                                          reinterpret_cast<uintptr_t>(&loader));
  call_python<int>(library, "PyRun_SimpleString", program.c_str());
  // Releases the global interpreter lock, which each callback acquires.
  call_python<void*>(library, "PyEval_SaveThread");
  if (loader != nullptr) return loader;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} cannot run models; expected PARAREAL_PYTHON to name Python 3.10 or later "
                    "with NumPy",
                    paths->executable);
}

}  // namespace

Result<const PararealModel*> load_python_model(const std::string& name,
                                               const std::filesystem::path& path) {
  static const Result<ModelLoader> loader = start_interpreter();
  RETURN_IF_ERROR(loader);
  const PararealModel* model = nullptr;
  if (const char* message = (*loader)(name.c_str(), path.c_str(), &model)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path.string(), message);
  }
  return model;
}

}  // namespace parareal
