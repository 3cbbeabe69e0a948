#include "host/isolation.h"

#include <unistd.h>

#include <cstdlib>
#include <sstream>

#include "host/channel.h"
#include "host/child_process.h"
#include "host/scratch_directory.h"
#include "host/stack_size.h"

namespace parareal {
namespace host {
namespace {

namespace fs = std::filesystem;
using Arguments = std::vector<std::string>;
using Variables = std::map<std::string, std::string>;

constexpr const char* kSandboxModelDirectory = "/model";
constexpr const char* kSandboxWorkDirectory = "/parareal";
constexpr const char* kSandboxScratchDirectory = "/tmp";

void append_arguments(Arguments& arguments, const Arguments& suffix) {
  arguments.insert(arguments.end(), suffix.begin(), suffix.end());
}

// A service or a batch job often has a PATH without the system's directories.
std::string find_bubblewrap() {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path == nullptr ? "" : search_path);
  for (std::string directory; std::getline(directories, directory, ':');) {
    const fs::path path = fs::path(directory) / "bwrap";
    if (path.is_absolute() && access(path.c_str(), X_OK) == 0) return path;
  }
  return "/usr/bin/bwrap";
}

// The user and the host name are fixed, so that no result depends on the node's.
Arguments list_sandbox_arguments() {
  return {
      find_bubblewrap(), "--unshare-all", "--unshare-user", "--uid", "1000",      "--gid", "1000",
      "--hostname",      "localhost",     "--cap-drop",     "ALL",   "--as-pid-1"};
}

Arguments list_kernel_mounts() { return {"--proc", "/proc", "--dev", "/dev"}; }

// The layer has no mount points, so its entries are mounted one by one.
Result<void> mount_entries(const fs::path& directory, const fs::path& target_directory,
                           Arguments& arguments) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::path target = target_directory / entry->path().filename();
    if (target == kSandboxScratchDirectory && !entry->is_symlink(error)) {
      RETURN_IF_ERROR(mount_entries(*entry, target, arguments));
    } else if (entry->is_symlink(error)) {
      append_arguments(arguments, {"--symlink", fs::read_symlink(*entry, error), target});
    } else {
      append_arguments(arguments, {"--ro-bind", entry->path(), target});
    }
    if (error) break;
  }
  if (!error) return {};
  return make_error(ErrorCode::kIo, "cannot list {}: {}", directory.string(), error.message());
}

// Replaces the directory /model wherever it begins a path in `value`, such as a list or an option.
std::string relocate_model_paths(std::string value, const std::string& model_directory) {
  constexpr std::string_view kSeparators = ":;,= \t\"'";
  const std::string_view prefix = kSandboxModelDirectory;
  const auto is_separator = [&](size_t index) {
    return index >= value.size() || kSeparators.find(value[index]) != std::string_view::npos;
  };
  for (size_t index = 0; (index = value.find(prefix, index)) != std::string::npos; ++index) {
    const size_t end_index = index + prefix.size();
    if ((index > 0 && !is_separator(index - 1)) ||
        (!is_separator(end_index) && value[end_index] != '/')) {
      continue;
    }
    value.replace(index, prefix.size(), model_directory);
    index += model_directory.size() - 1;
  }
  return value;
}

Variables list_variables(const ModelImage& image, const fs::path& scratch_directory) {
  Variables variables = image.variables;
  variables.insert({
      {"PATH", "/usr/local/bin:/usr/bin:/bin"},
      // The bits of a reduction depend on the threads, so only the job may choose them.
      {"OMP_NUM_THREADS", "1"},
      // The iteration order of a set of strings, and so the bits of a sum over it, depend on it.
      {"PYTHONHASHSEED", "0"},
      {"PYTHONDONTWRITEBYTECODE", "1"},
      // Each launcher binds from the first core on, and so puts concurrent solves on the same
      // cores.
      {"OMPI_MCA_hwloc_base_binding_policy", "none"},     // Open MPI 4.
      {"PRTE_MCA_hwloc_default_binding_policy", "none"},  // Open MPI 5.
      {"HYDRA_BINDING", "none"},                          // MPICH.
      {"I_MPI_PIN", "0"},
      // Open MPI counts cores, whereas a solve slot may be a hardware thread.
      {"OMPI_MCA_rmaps_base_oversubscribe", "1"},
      {"PRTE_MCA_rmaps_default_mapping_policy", ":oversubscribe"},
      // All ranks are local, but the default launcher would require ssh.
      {"OMPI_MCA_plm", "isolated"},
  });
  if (image.isolation == pb::ISOLATION_NAMESPACE) {
    variables.insert({{"TMPDIR", kSandboxScratchDirectory}, {"HOME", kSandboxScratchDirectory}});
    return variables;
  }
  for (auto& [name, value] : variables)
    value = relocate_model_paths(value, get_visible_model_directory(image));
  // A sandbox hides that the node runs as root, and has its own /dev/shm.
  variables.insert({{"OMPI_ALLOW_RUN_AS_ROOT", "1"}, {"OMPI_ALLOW_RUN_AS_ROOT_CONFIRM", "1"}});
  const fs::path shared_memory_path = get_shared_memory_path(scratch_directory);
  if (std::error_code ignored_error; !fs::exists(shared_memory_path, ignored_error))
    return variables;
  for (const char* component : {"btl_vader", "btl_sm", "osc_sm", "osc_rdma"})
    variables.emplace(fmt::format("OMPI_MCA_{}_backing_directory", component), shared_memory_path);
  return variables;
}

std::string get_host_executable_path() {
  return fmt::format("/proc/self/fd/{}", int{kExecutableDescriptor});
}

bool is_process_directory(const fs::path& path) {
  return path.parent_path() == "/proc" &&
         path.filename().string().find_first_not_of("0123456789") == std::string::npos;
}

// Root owns the kernel's settings and the modes of its files, which all mounts of /proc share. Only
// the directories of the sandbox's own processes stay writable.
Arguments list_read_only_proc_mounts() {
  Arguments arguments;
  std::error_code error;
  for (fs::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string path = entry->path();
    if (is_process_directory(path)) continue;
    if (path == "/proc/locks") {  // The node's file would list other processes.
      append_arguments(arguments, {"--dev-bind", "/dev/null", path});
    } else if (!entry->is_symlink(error)) {
      append_arguments(arguments, {"--ro-bind-try", path, path});
    }
    if (error) break;
  }
  // With subset=pid, the node's /proc omits entries that the sandbox's has.
  if (error || !fs::exists("/proc/sys", error)) return {"--remount-ro", "/proc"};
  return arguments;
}

// Hides each entry under `directory` that only its owner may read, since the model's user maps to
// root. The network's entries are the sandbox's own.
void hide_private_entries(const fs::path& directory, Arguments& arguments) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::path& path = entry->path();
    std::error_code status_error;
    const fs::file_status status = entry->symlink_status(status_error);
    if (status_error || is_process_directory(path) || path == "/proc/sys/net") continue;
    const bool is_private =
        (status.permissions() & (fs::perms::owner_read | fs::perms::others_read)) ==
        fs::perms::owner_read;
    if (fs::is_directory(status) && is_private) {
      append_arguments(arguments, {"--tmpfs", path, "--remount-ro", path});
    } else if (fs::is_directory(status)) {
      // Listing another file system, such as binfmt_misc, may trigger its mount.
      if (path != "/proc/sys/fs/binfmt_misc") hide_private_entries(path, arguments);
    } else if (is_private) {
      append_arguments(arguments, {"--dev-bind", "/dev/null", path});
    }
  }
}

Arguments list_confined_sandbox_arguments() {
  Arguments arguments = list_sandbox_arguments();
  append_arguments(arguments, list_kernel_mounts());
  if (geteuid() == 0) {
    arguments.insert(arguments.begin(), {get_host_executable_path(), "confine"});
    append_arguments(arguments, list_read_only_proc_mounts());
    hide_private_entries("/proc", arguments);
  }
  return arguments;
}

Arguments list_host_arguments(const ModelImage& image, const ModelCommand* command) {
  const std::string executable = get_host_executable_path();
  if (command != nullptr) {
    const bool is_sandboxed = image.isolation == pb::ISOLATION_NAMESPACE;
    Arguments arguments = {executable, "command",
                           is_sandboxed ? kSandboxWorkDirectory : command->work_directory};
    append_arguments(arguments, command->arguments);
    return arguments;
  }
  const fs::path model_directory = get_visible_model_directory(image);
  if (image.interpreter.empty())
    return {executable, "library", model_directory / (image.name + ".so")};
  const std::string program = fmt::format(
      "exec(compile(open({}, 'rb').read(), '<parareal>', 'exec'))", int{kPythonAdapterDescriptor});
  return {executable, "program", image.interpreter, "-u",
          "-c",       program,   image.name,        model_directory / (image.name + ".model.py")};
}

}  // namespace

Result<HostCommand> make_host_command(const ModelImage& image, const fs::path& scratch_directory,
                                      const ModelCommand* model_command) {
  const Variables variables = list_variables(image, scratch_directory);
  const Result<std::optional<uint64_t>> stack_size_bytes = choose_stack_size_bytes(variables);
  RETURN_IF_ERROR(stack_size_bytes);
  if (image.isolation == pb::ISOLATION_NONE) {
    HostCommand command{list_host_arguments(image, model_command), {}, *stack_size_bytes};
    for (const auto& [name, value] : variables)
      command.environment.push_back(fmt::format("{}={}", name, value));
    return command;
  }
  Arguments arguments = list_confined_sandbox_arguments();
  append_arguments(arguments,
                   {"--ro-bind", fs::absolute(image.model_directory), kSandboxModelDirectory,
                    "--bind", scratch_directory, kSandboxScratchDirectory});
  if (model_command != nullptr)
    append_arguments(arguments, {"--bind", model_command->work_directory, kSandboxWorkDirectory});
  // The fixed mounts come first, so that no link of the bundle can redirect them.
  RETURN_IF_ERROR(mount_entries(fs::absolute(image.root_directory), "/", arguments));
  append_arguments(arguments, {"--remount-ro", "/", "--chdir", kSandboxScratchDirectory});
  // In bubblewrap's own environment, LD_PRELOAD would act outside the sandbox.
  for (const auto& [name, value] : variables)
    append_arguments(arguments, {"--setenv", name, value});
  arguments.emplace_back("--");
  append_arguments(arguments, list_host_arguments(image, model_command));
  return HostCommand{arguments, {}, *stack_size_bytes};
}

HostCommand isolate_command(const HostCommand& command, const Arguments& mount_arguments) {
  Arguments arguments = list_confined_sandbox_arguments();
  append_arguments(arguments, mount_arguments);
  append_arguments(arguments, {"--remount-ro", "/", "--die-with-parent", "--"});
  append_arguments(arguments, command.arguments);
  return {arguments, command.environment};
}

}  // namespace host

std::filesystem::path get_visible_model_directory(const ModelImage& image) {
  return image.isolation == pb::ISOLATION_NONE ? std::filesystem::absolute(image.model_directory)
                                               : host::kSandboxModelDirectory;
}

Result<void> check_isolation(pb::Isolation isolation) {
  RETURN_IF_ERROR(host::choose_stack_size_bytes({}));
  if (isolation == pb::ISOLATION_NONE) return {};
  host::HostCommand command{host::list_sandbox_arguments(), {}};
  host::append_arguments(command.arguments, {"--ro-bind", "/", "/"});
  host::append_arguments(command.arguments, host::list_kernel_mounts());
  command.arguments.emplace_back("/bin/true");
  const Result<void> outcome = host::run_command(command);
  if (outcome) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "cannot isolate models on this host: {}; expected bubblewrap and unprivileged user "
      "namespaces. To run models with your own permissions instead, pass --no-isolation to a local "
      "command, or set isolation = \"none\" on a node",
      outcome.error().message);
}

}  // namespace parareal
