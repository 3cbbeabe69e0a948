// The files that one launch of a command model has produced.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace parareal::restart {

struct LaunchFile {
  std::string name;            // Relative to the launch's directory. It appears in messages.
  std::filesystem::path path;  // A regular file, not a link, that no process writes any more.
  std::string type{};          // Such as ">f8", if the job declares one.
  std::vector<std::string> patterns{};  // The unrendered entries of model.outputs that match.
};

struct LaunchFiles {
  std::vector<LaunchFile> state;
  std::vector<LaunchFile> outputs;
};

}  // namespace parareal::restart
