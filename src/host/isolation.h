// The command and the environment with which a host process starts at each isolation level.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// An unpacked bundle, as a host needs it.
struct ModelImage {
  std::string name;
  // Holds NAME.so or NAME.model.py. A sandbox has it at /model.
  std::filesystem::path model_directory;
  // A sandbox's root. Without isolation, the model uses the machine's own files.
  std::filesystem::path root_directory{};
  // They take precedence over the variables that every host has.
  std::map<std::string, std::string> variables{};
  // Of a Python model, as the model sees it.
  std::string interpreter{};
  pb::Isolation isolation = pb::ISOLATION_NAMESPACE;
  // Fails if a file differs from the bundle's. Must be thread-safe.
  std::function<Result<void>()> check_files = [] { return Result<void>(); };
};

// Fails, with the cause and the remedies, if this process cannot start hosts at that level.
Result<void> check_isolation(pb::Isolation isolation);

namespace host {

struct HostCommand {
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
};

Result<HostCommand> make_host_command(const ModelImage& image,
                                      const std::filesystem::path& scratch_directory);

}  // namespace host
}  // namespace parareal
