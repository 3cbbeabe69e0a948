#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"

namespace parareal::cli {
namespace {

std::string get_health(const nlohmann::json& node) {
  if (!node.at("alive")) return node.value("role", "") == "compute" ? "departed" : "dead";
  return node.contains("model_faults") || node.value("bad_links", false) ? "faulty" : "alive";
}

std::string format_faults(const nlohmann::json& node) {
  const std::string name = node.at("name");
  std::string text;
  for (const nlohmann::json& fault : node.value("model_faults", nlohmann::json::array())) {
    text += fmt::format("\n{} gets no work of {} until {}: {}", name,
                        fault.at("model").get<std::string>(), format_time(fault.at("retry_at_ms")),
                        fault.at("message").get<std::string>());
  }
  if (node.value("disk_full", false)) {
    text += fmt::format("\n{} gets no work: its disk is full or refuses writes", name);
  }
  if (node.value("bad_links", false)) {
    return text + fmt::format("\n{} gets no work: most of its links are broken or slow", name);
  }
  for (const nlohmann::json& peer : node.value("relayed_peers", nlohmann::json::array())) {
    text += fmt::format("\n{} reaches {} through a relay: their link is broken or slow", name,
                        peer.get<std::string>());
  }
  return text;
}

std::vector<std::string> format_row(const nlohmann::json& node) {
  return {node.at("name"),
          get_health(node),
          node.at("mode"),
          node.value("role", "storage"),
          node.at("failure_domain"),
          node.at("solve_slots").dump(),
          fmt::format("{:.0f}%", 100 * node.at("load").get<double>()),
          format_size(node.at("free_disk_bytes")),
          node.at("api_url")};
}

struct ClusterStatusCommand {
  Connection connection;

  void add_options(Command& command) { connection.add_cluster_options(command); }

  Result<ExitCode> execute() {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    const Result<nlohmann::json> cluster = (*client)->call("GET", "/v1/cluster");
    RETURN_IF_ERROR(cluster);
    std::vector<std::vector<std::string>> rows{
        {"NAME", "HEALTH", "MODE", "ROLE", "FAILURE DOMAIN", "SLOTS", "LOAD", "FREE DISK", "API"}};
    std::string faults;
    for (const nlohmann::json& node : cluster->at("nodes")) {
      rows.push_back(format_row(node));
      if (get_health(node) != "departed") faults += format_faults(node);
    }
    print_result(*cluster, format_table(rows) + faults);
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_cluster_status_command(Command& parent) {
  parent.add_command<ClusterStatusCommand>("status", "Show the members");
}

}  // namespace parareal::cli
