// The command and the environment with which a host process starts at each isolation level.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// The job keys of these names, for each call of a model. 0 is no limit, as in a worker, whose
// daemon has the timers.
struct ModelTimeouts {
  double create_timeout_s = 0;
  double solve_timeout_s = 0;
  auto operator<=>(const ModelTimeouts&) const = default;
};

// An unpacked bundle, as a host needs it.
struct ModelImage {
  std::string name;
  // Holds NAME.so, NAME.model.py or the files of a command. A sandbox has it at /model.
  std::filesystem::path model_directory;
  // A sandbox's root. Without isolation, the model uses the machine's own files.
  std::filesystem::path root_directory{};
  // They take precedence over the variables that every host has.
  std::map<std::string, std::string> variables{};
  // Of a Python model, as the model sees it.
  std::string interpreter{};
  pb::Isolation isolation = pb::ISOLATION_NAMESPACE;
  // Both fail if a file differs from the bundle's, and must be thread-safe. The first precedes the
  // model's start, and detects only writes. The second reads every byte, and follows whatever is
  // computed for a result.
  std::function<Result<void>()> check_file_status = [] { return Result<void>(); };
  std::function<Result<void>()> check_files = [] { return Result<void>(); };
  ModelTimeouts timeouts{};
};

// What a host executes in place of loading the image's model.
struct ModelCommand {
  std::vector<std::string> arguments;
  std::filesystem::path work_directory;  // A sandbox has it at /parareal, and may write it.
  bool is_quiet = false;                 // Its output is not copied to standard error.
};

// The path at which the model sees image.model_directory.
std::filesystem::path get_visible_model_directory(const ModelImage& image);

// Fails, with the cause and the remedies, if this process cannot start hosts at that level.
Result<void> check_isolation(pb::Isolation isolation);

namespace host {

struct HostCommand {
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  // The soft RLIMIT_STACK, as far as the hard limit allows. It is inherited by default.
  std::optional<uint64_t> stack_size_bytes{};
};

Result<HostCommand> make_host_command(const ModelImage& image,
                                      const std::filesystem::path& scratch_directory,
                                      const ModelCommand* model_command = nullptr);

// Runs one of the service's own programs in a sandbox that has only `mount_arguments` of
// bubblewrap, and ends with the calling thread. It needs the host executable at
// kExecutableDescriptor.
HostCommand isolate_command(const HostCommand& command,
                            const std::vector<std::string>& mount_arguments);

}  // namespace host
}  // namespace parareal
