// Runs the tools that describe a machine's files: the dynamic loader, Python and ompi_info.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal {

struct ToolCommand {
  std::vector<std::string> arguments;  // The first is a path, or a name on this process's PATH.
  std::optional<std::vector<std::string>> environment{};  // NAME=VALUE; by default inherited.
  std::filesystem::path working_directory{};
  std::string_view input{};
  // Only a program that the user has named directly runs without confine_thread.
  bool is_trusted = false;
};

// Returns the standard output. If the exit status is not 0, the error quotes the standard error.
Result<std::string> run_tool(const ToolCommand& command);

}  // namespace parareal
