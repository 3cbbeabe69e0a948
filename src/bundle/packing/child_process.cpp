#include "bundle/packing/child_process.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>
#include <thread>

#include "bundle/packing/tool_confinement.h"
#include "common/file.h"
#include "common/utf8.h"

namespace parareal {
namespace {

constexpr off_t kMaxQuotedSizeBytes = 2000;

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

// For the temporary files of a wrapper script. Its path is empty if it cannot be created.
class ScratchDirectory {
 public:
  explicit ScratchDirectory(bool is_needed) {
    std::error_code error;
    std::string path = std::filesystem::temp_directory_path(error) / "parareal-tool-XXXXXX";
    if (is_needed && !error && mkdtemp(path.data()) != nullptr) path_ = path;
  }
  ScratchDirectory(const ScratchDirectory&) = delete;
  ~ScratchDirectory() {
    if (std::error_code ignored_error; !path_.empty())
      std::filesystem::remove_all(path_, ignored_error);
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

std::vector<std::string> list_variables(const ToolCommand& command,
                                        const std::filesystem::path& scratch_directory) {
  if (command.environment) return *command.environment;
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (scratch_directory.empty() || !std::string_view(*variable).starts_with("TMPDIR="))
      variables.emplace_back(*variable);
  }
  if (!scratch_directory.empty()) variables.push_back("TMPDIR=" + scratch_directory.string());
  return variables;
}

Result<std::string> read_tail(const FileDescriptor& file, off_t max_size_bytes) {
  std::string bytes(std::clamp<off_t>(lseek(file.get(), 0, SEEK_END), 0, max_size_bytes), '\0');
  if (lseek(file.get(), -std::ssize(bytes), SEEK_END) < 0 ||
      !read_exactly(file.get(), std::as_writable_bytes(std::span(bytes)))) {
    return make_errno_error("read", "the output of a child process");
  }
  return bytes;
}

}  // namespace

Result<std::string> run_tool(const ToolCommand& command) {
  const std::string& program = command.arguments.at(0);
  // Unlike pipes, memory files need no reader while the child runs.
  std::array<FileDescriptor, 3> streams{FileDescriptor(), FileDescriptor(), FileDescriptor()};
  for (FileDescriptor& stream : streams) {
    stream = FileDescriptor(memfd_create("tool", MFD_CLOEXEC));
    if (stream.get() < 0) return make_errno_error("create a stream for", program);
  }
  if (!write_exactly(streams[STDIN_FILENO].get(), std::as_bytes(std::span(command.input))) ||
      lseek(streams[STDIN_FILENO].get(), 0, SEEK_SET) != 0) {
    return make_errno_error("write the input of", program);
  }

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int index = 0; index < std::ssize(streams); ++index)
    posix_spawn_file_actions_adddup2(&actions, streams[index].get(), index);
  posix_spawn_file_actions_addclosefrom_np(&actions, std::ssize(streams));
  if (!command.working_directory.empty())
    posix_spawn_file_actions_addchdir_np(&actions, command.working_directory.c_str());
  const ScratchDirectory scratch_directory(!command.is_trusted && !command.environment);
  const std::vector<std::string> variables = list_variables(command, scratch_directory.get_path());
  pid_t process_id = 0;
  int error_number = 0;
  Result<void> confined;
  std::thread([&] {
    if (!command.is_trusted) confined = confine_thread(scratch_directory.get_path());
    if (!confined) return;
    error_number = posix_spawnp(&process_id, program.c_str(), &actions, nullptr,
                                make_pointer_array(command.arguments).data(),
                                make_pointer_array(variables).data());
  }).join();
  posix_spawn_file_actions_destroy(&actions);
  RETURN_IF_ERROR(confined);
  errno = error_number;
  int status = 0;
  if (error_number != 0 || TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0)) < 0)
    return make_errno_error("run", program);

  if (status == 0) return read_tail(streams[STDOUT_FILENO], std::numeric_limits<off_t>::max());
  if (WIFSIGNALED(status))
    return make_error(ErrorCode::kUnavailable, "{} died of signal {}", program, WTERMSIG(status));
  const Result<std::string> diagnostics = read_tail(streams[STDERR_FILENO], kMaxQuotedSizeBytes);
  RETURN_IF_ERROR(diagnostics);
  return make_error(ErrorCode::kInvalidArgument, "{} exited with status {}: {}", program,
                    WEXITSTATUS(status), escape_invalid_utf8(boost::trim_copy(*diagnostics)));
}

}  // namespace parareal
