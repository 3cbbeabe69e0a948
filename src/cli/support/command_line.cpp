#include "cli/support/command_line.h"

#include <CLI/CLI.hpp>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/temporary_paths.h"
#include "common/version.h"

namespace parareal::cli {
namespace {

template <typename Target>
struct NumberType {
  using Type = Target;
};
template <typename Number>
struct NumberType<std::optional<Number>> {
  using Type = Number;
};

// CLI11 would expand an operand in brackets to its elements, and [] to none.
void refuse_bracketed_operands(CLI::App& app, CLI::Option& option) {
  if (!option.get_positional() || !option.get_allow_extra_args()) return;
  app.validate_positionals();
  option.check([](const std::string& text) -> std::string {
    return text.starts_with('[') && text.ends_with(']') ? "expected separate operands" : "";
  });
}

void add_global_flags(CLI::App& app) {
  app.add_flag_callback("--json", enable_json_output, "Print JSON on standard output");
  app.add_flag_callback(
      "--no-isolation", [] { setenv(kNoIsolationVariable, "1", /*replace=*/1); },
      "Run models here, and on a new local cluster, without a sandbox");
}

}  // namespace

Result<ExitCode> run_action(const Action& action) {
  try {
    return action();
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::kIo, "{}", error.what());
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "unexpected JSON content: {}", error.what());
  } catch (const std::bad_alloc&) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the client is out of memory; raise its limit, or use fewer jobs at once, "
                      "--member or a lower --parallel");
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kResourceExhausted, "the client has reached a system limit: {}",
                      error.what());
  }
}

ExitCode get_exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kUnavailable:
      return ExitCode::kUnreachable;
    case ErrorCode::kDataLoss:
    case ErrorCode::kModelFailure:
      return ExitCode::kFailure;
    default:
      return ExitCode::kRefused;
  }
}

Command Command::add_group(const std::string& name, const std::string& description) {
  CLI::App& group = *app_.add_subcommand(name, description)->require_subcommand(1);
  add_global_flags(group);
  return {group, selected_action_};
}

Command Command::add_command(const std::string& name, const std::string& description,
                             Action action) {
  CLI::App& command = *app_.add_subcommand(name, description);
  command.callback(
      [&selected = selected_action_, action = std::move(action)] { selected = action; });
  add_global_flags(command);
  return {command, selected_action_};
}

template <typename Value>
Command& Command::add_required(const std::string& name, Value& target,
                               const std::string& description) {
  refuse_bracketed_operands(app_, *app_.add_option(name, target, description)->required());
  return *this;
}

template <typename Value>
Command& Command::add_option(const std::string& name, Value& target, const std::string& description,
                             const std::string& environment_variable) {
  CLI::Option& option = *app_.add_option(name, target, description)->envname(environment_variable);
  if constexpr (std::is_same_v<Value, std::vector<double>>) option.delimiter(',');
  refuse_bracketed_operands(app_, option);
  return *this;
}

Command& Command::add_optional_text(const std::string& name, std::optional<std::string>& target,
                                    const std::string& description) {
  app_.add_option_function<std::string>(
      name, [&target](const std::string& text) { target = text; }, description);
  return *this;
}

template <typename Target>
Command& Command::add_number(const std::string& name, Target& target, int64_t minimum,
                             int64_t maximum, const std::string& description,
                             const std::string& environment_variable) {
  using Number = typename NumberType<Target>::Type;
  // CLI11 reads a leading zero as an octal prefix, but file names show indexes with leading zeros.
  const auto parse = [&target, name, minimum, maximum](const std::string& text) {
    Number value{};
    const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (status != std::errc{} || *end != '\0' || !(minimum <= value && value <= maximum)) {
      throw CLI::ValidationError(
          fmt::format("{}={} is invalid; expected {} from {} to {}", name, text,
                      std::is_integral_v<Number> ? "an integer" : "a number", minimum, maximum));
    }
    target = value;
  };
  app_.add_option_function<std::string>(name, parse, description)
      ->type_name("NUMBER")
      ->envname(environment_variable);
  return *this;
}

Command& Command::add_flag(const std::string& name, bool& target, const std::string& description) {
  app_.add_flag(name, target, description);
  return *this;
}

using Text = const std::string&;
template Command& Command::add_required(Text, std::string&, Text);
template Command& Command::add_required(Text, std::vector<std::string>&, Text);
template Command& Command::add_option(Text, std::string&, Text, Text);
template Command& Command::add_option(Text, std::vector<std::string>&, Text, Text);
template Command& Command::add_option(Text, std::vector<double>&, Text, Text);
template Command& Command::add_number(Text, int&, int64_t, int64_t, Text, Text);
template Command& Command::add_number(Text, std::optional<int>&, int64_t, int64_t, Text, Text);
template Command& Command::add_number(Text, std::optional<int64_t>&, int64_t, int64_t, Text, Text);
template Command& Command::add_number(Text, std::optional<double>&, int64_t, int64_t, Text, Text);

int run_command_line(int argument_count, char** arguments,
                     const std::function<void(Command&)>& add_commands) {
  CLI::App app("Certified parallel-in-time runs on a cluster", "parareal");
  app.set_version_flag("--version", fmt::format("parareal {}", kReleaseVersion));
  app.require_subcommand(1);
  app.footer(
      "Exit codes: 0 success, 1 the run or a check failed or the run was cancelled,\n"
      "2 invalid input or refusal, 3 cluster unreachable.");
  add_global_flags(app);
  // Every command also takes --config, and its own value has precedence over the environment.
  app.add_option_function<std::string>(
      "--config", [](const std::string& path) { setenv("PARAREAL_CONFIG", path.c_str(), 1); },
      "Client configuration file");
  Action action;
  Command root(app, action);
  add_commands(root);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kRefused);
  }

  reserve_standard_output();
  create_temporary_path_list();
  install_interrupt_handlers();
  // An inherited SIG_IGN would reap a model's processes before their status is read.
  std::signal(SIGCHLD, SIG_DFL);
  Result<ExitCode> exit_code = run_action(action);
  raise_pending_interrupt();
  if (const Result<void> written = check_standard_output(); exit_code && !written)
    exit_code = written.error();
  if (exit_code) return static_cast<int>(*exit_code);
  print_error(exit_code.error());
  return static_cast<int>(get_exit_code(exit_code.error().code));
}

}  // namespace parareal::cli
