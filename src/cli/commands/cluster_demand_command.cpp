#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "job/deadline.h"

namespace parareal::cli {
namespace {

struct ClusterDemandCommand {
  Connection connection;
  std::string deadline;

  void add_options(Command& command) {
    command.add_option("--deadline", deadline,
                       "Only the slots that the queue needs to end by then: 07:00 or 8h");
    connection.add_cluster_options(command);
  }

  Result<ExitCode> execute() {
    std::string path = "/v1/cluster/demand";
    if (!deadline.empty()) {
      const Result<std::time_t> deadline_s = parse_deadline(deadline, std::time(nullptr));
      RETURN_IF_ERROR(deadline_s);
      path += fmt::format("?deadline_at_ms={}", *deadline_s * 1000);
    }
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    const Result<nlohmann::json> demand = (*client)->call("GET", path);
    RETURN_IF_ERROR(demand);
    if (!demand->value("meets_deadline", true)) {
      print_note(
          fmt::format("warning: no slot count is expected to meet --deadline={}, so these "
                      "are all the slots that the queue can use",
                      deadline));
    }
    print_result(*demand, demand->at("demand_slots").dump());
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_cluster_demand_command(Command& parent) {
  parent.add_command<ClusterDemandCommand>(
      "demand", "Print the number of solve slots that the queue can use");
}

}  // namespace parareal::cli
