// The tree of commands and their options. It keeps CLI11 in one translation unit.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/result.h"

namespace CLI {
class App;
}

namespace parareal::cli {

// The option --no-isolation sets it to 1.
inline constexpr const char* kNoIsolationVariable = "PARAREAL_NO_ISOLATION";

enum class ExitCode {
  kSuccess = 0,
  kFailure = 1,  // The run failed or was cancelled, or a check failed.
  kRefused = 2,  // Invalid input or refusal.
  kUnreachable = 3,
};

ExitCode get_exit_code(ErrorCode code);

using Action = std::function<Result<ExitCode>()>;

// A handle to one command. Option targets must stay valid until the action returns. `Value` is
// std::string, std::vector<std::string> or std::vector<double>.
class Command {
 public:
  Command(CLI::App& app, Action& selected_action) : app_(app), selected_action_(selected_action) {}

  // Adds a command that only has subcommands.
  Command add_group(const std::string& name, const std::string& description);
  // Adds a command that runs `action`. It accepts --json.
  Command add_command(const std::string& name, const std::string& description, Action action);

  // Adds a command whose state is an `Implementation`, with the members
  //   void add_options(Command&)   and   Result<ExitCode> execute().
  template <typename Implementation>
  void add_command(const std::string& name, const std::string& description) {
    const auto implementation = std::make_shared<Implementation>();
    Command command =
        add_command(name, description, [implementation] { return implementation->execute(); });
    implementation->add_options(command);
  }

  // A `name` without leading dashes is a positional argument.
  template <typename Value>
  Command& add_required(const std::string& name, Value& target, const std::string& description);
  template <typename Value>
  Command& add_option(const std::string& name, Value& target, const std::string& description,
                      const std::string& environment_variable = "");
  // Tells an empty value from an absent option.
  Command& add_optional_text(const std::string& name, std::optional<std::string>& target,
                             const std::string& description);
  // `Target` is int, std::optional<int>, std::optional<int64_t> or std::optional<double>.
  template <typename Target>
  Command& add_number(const std::string& name, Target& target, int64_t minimum, int64_t maximum,
                      const std::string& description, const std::string& environment_variable = "");
  Command& add_flag(const std::string& name, bool& target, const std::string& description);

 private:
  CLI::App& app_;
  Action& selected_action_;
};

// Returns the exceptions of the libraries for JSON, paths and memory as errors.
Result<ExitCode> run_action(const Action& action);

// Parses the arguments, runs the selected action, prints its error and returns the exit code.
int run_command_line(int argument_count, char** arguments,
                     const std::function<void(Command&)>& add_commands);

}  // namespace parareal::cli
