// parareald: one node of a cluster, or one of that node's workers.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string_view>

#include "command/inspection_process.h"
#include "common/version.h"
#include "daemon/daemon.h"
#include "daemon/join.h"
#include "daemon/process_settings.h"
#include "host/scratch_directory.h"
#include "worker/process/worker_channel.h"
#include "worker/worker_server.h"

namespace parareal {
namespace {

constexpr const char* kDescription =
    R"(Runs one node of a parareal cluster until it gets SIGTERM or SIGINT.

  parareald --config FILE
  parareald --join ADDRESS --credentials DIR [OPTIONS]
)";

// Adds the options of --join that set the configuration's key of the same name.
class KeyOptions {
 public:
  KeyOptions(CLI::App& app, nlohmann::json& keys) : app_(app), keys_(keys) {}

  template <typename Value = std::string>
  CLI::Option* add_key(const std::string& key, const std::string& description) {
    std::string name = "--" + key;
    std::ranges::replace(name, '_', '-');
    return app_.add_option_function<Value>(
        name, [&keys = keys_, key](const Value& value) { keys[key] = value; }, description);
  }

  void add_directory(const std::string& key, const std::string& description) {
    add_key(key, description)->type_name("DIR")->transform([](const std::string& path) {
      return path.empty() ? path : std::filesystem::absolute(path).string();
    });
  }

 private:
  CLI::App& app_;
  nlohmann::json& keys_;
};

void add_key_options(CLI::App& app, nlohmann::json& keys) {
  KeyOptions options(app, keys);
  options.add_key<int>("solve_slots", "Default: one for each usable core");
  app.add_flag_function(
      "--allow-job-code", [&keys](int64_t count) { keys["allow_job_code"] = count > 0; },
      "Also run the models that clients send with their jobs");
  options.add_key("isolation", "namespace (default) or none");
  options.add_key("name", "Default: the host name and a random suffix");
  options.add_key("failure_domain", "Default: the host name");
  CLI::Option* listen_address = options.add_key(
      "listen_address", "Default: a free port of the interface that reaches the member");
  options.add_key("advertised_address", "Where other nodes reach this one")->needs(listen_address);
  options.add_key("api_listen_address", "Default: another free port of that interface");
  options.add_key("api_url", "Where clients reach the API and the metrics");
  options.add_directory("model_directory", "Holds the registered models");
  options.add_directory("bundle_cache_directory", "Keeps unpacked models after the node has ended");
  options.add_key("cpu_class", "Default: detected");
  options.add_key<int>("heartbeat_interval_ms", "Default: that of the member");
  options.add_key<int>("input_cache_mib", "Disk space for the parts of long inputs");
  options.add_key<double>("disk_share", "Use 1/N for N nodes on one disk");
  options.add_key<double>("memory_gib",
                          "Memory for solves; default: all that this process may use");
  options.add_key<double>("cost_scale", "Multiplies the jobs' artificial cost");
  options.add_key("log_level", "debug, info (default), warning or error");
}

CLI::Option* add_join_options(CLI::App& app, JoinOptions& options) {
  const CLI::AsNumberWithUnit as_seconds(
      std::map<std::string, double>{{"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}});
  const auto refuse_empty_path = [](const std::string& path) {
    return path.empty() ? "expected a path" : "";
  };
  const std::string group = "A compute node without a configuration file";
  app.option_defaults()->group(group);
  CLI::Option* join = app.add_option("--join", options.member_addresses,
                                     "HOST or HOST:PORT of a member, or several with commas")
                          ->type_name("ADDRESS")
                          ->delimiter(',');
  join->needs(app.add_option("--credentials", options.credentials_directory,
                             "Holds cluster.crt, cluster.key and token")
                  ->type_name("DIR")
                  ->check(refuse_empty_path));
  app.add_option_function<double>(
         "--idle-timeout", [&options](double value) { options.keys["idle_timeout_s"] = value; },
         "Leave after this long without work, such as 300 or 5m")
      ->transform(as_seconds)
      ->option_text("SECONDS");
  app.add_option("--join-timeout", options.timeout_s, "For a member's answer (default: 60)")
      ->transform(as_seconds)
      ->check(CLI::NonNegativeNumber)
      ->option_text("SECONDS");
  options.cache_parent_directory = get_temporary_root();
  app.add_option("--data-directory", options.cache_parent_directory,
                 "The node's cache is a temporary directory in it (default: $TMPDIR, or /tmp)")
      ->type_name("DIR")
      ->check(refuse_empty_path);
  add_key_options(app, options.keys);
  for (CLI::Option* option : app.get_options()) {
    if (option->get_group() == group && option != join) option->needs(join)->take_last();
  }
  return join;
}

DaemonExitCode report_error(const Error& error, DaemonExitCode code) {
  fmt::print(stderr, "parareald: {}\n", error.message);
  return code;
}

DaemonExitCode run_from_config_file(const std::string& path) {
  const Result<DaemonConfig> config = read_daemon_config(path);
  return config ? run_daemon(*config)
                : report_error(config.error(), DaemonExitCode::kInvalidConfiguration);
}

DaemonExitCode run_from_options(const JoinOptions& options) {
  JoinResources resources;
  const Result<DaemonConfig> config = make_join_config(options, resources);
  if (config) return run_daemon(*config);
  const ErrorCode code = config.error().code;
  const bool is_invalid = code == ErrorCode::kInvalidArgument || code == ErrorCode::kNotFound ||
                          code == ErrorCode::kUnauthenticated;
  return report_error(config.error(), is_invalid ? DaemonExitCode::kInvalidConfiguration
                                                 : DaemonExitCode::kStartFailed);
}

int run_command(int argument_count, char** arguments) {
  if (argument_count == 4 && std::string_view(arguments[1]) == kWorkerFlag)
    return serve_worker_requests(arguments[2], arguments[3]);
  if (argument_count == 2 && arguments[1] == kInspectionFlag) return serve_inspection_request();

  CLI::App app(kDescription, "parareald");
  app.set_version_flag("--version", fmt::format("parareald {}", kReleaseVersion));
  std::string config_path;
  CLI::Option* config =
      app.add_option("--config", config_path, "As written by `parareal cluster init`")
          ->type_name("FILE");
  JoinOptions join_options;
  CLI::Option* join = add_join_options(app, join_options)->excludes(config);
  try {
    app.parse(argument_count, arguments);
    if (!*config && !*join) throw CLI::RequiredError("--config FILE or --join ADDRESS");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(DaemonExitCode::kInvalidConfiguration);
  }
  configure_daemon_process();
  return static_cast<int>(*join ? run_from_options(join_options)
                                : run_from_config_file(config_path));
}

}  // namespace
}  // namespace parareal

int main(int argument_count, char** arguments) {
  return parareal::run_command(argument_count, arguments);
}
