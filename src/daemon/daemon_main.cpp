// parareald: one node of a cluster, or one of that node's workers.
#include <fmt/format.h>

#include <string_view>
#include <vector>

#include "daemon/daemon.h"
#include "daemon/process_settings.h"
#include "worker/process/worker_channel.h"
#include "worker/worker_server.h"

namespace parareal {
namespace {

constexpr std::string_view kUsage = R"(Usage: parareald --config FILE

Runs one node of a parareal cluster until it gets SIGTERM or SIGINT.

  --config FILE  The node's TOML configuration, as written by `parareal cluster init`.
  --version      Print the version.
  --help         Print this text.
)";

DaemonExitCode run_from_config_file(std::string_view path) {
  const auto config = read_daemon_config(path);
  if (!config) {
    fmt::print(stderr, "parareald: {}\n", config.error().message);
    return DaemonExitCode::kInvalidConfiguration;
  }
  configure_daemon_process();
  return run_daemon(*config);
}

int run_command(const std::vector<std::string_view>& arguments) {
  constexpr std::string_view kConfigPrefix = "--config=";
  const std::string_view option = arguments.empty() ? "" : arguments[0];
  if (arguments.size() == 3 && option == kWorkerFlag) {
    return serve_worker_requests(arguments[1], arguments[2]);
  }
  if (arguments.size() == 2 && option == "--config") {
    return static_cast<int>(run_from_config_file(arguments[1]));
  }
  if (arguments.size() == 1 && option.starts_with(kConfigPrefix)) {
    return static_cast<int>(run_from_config_file(option.substr(kConfigPrefix.size())));
  }
  if (option == "--version" || option == "--help" || option == "-h") {
    fmt::print("{}", option == "--version" ? "parareald " PARAREAL_VERSION "\n" : kUsage);
    return 0;
  }
  fmt::print(stderr, "{}", kUsage);
  return static_cast<int>(DaemonExitCode::kInvalidConfiguration);
}

}  // namespace
}  // namespace parareal

int main(int argument_count, char** arguments) {
  return parareal::run_command({arguments + 1, arguments + argument_count});
}
