// `input import`, `input list` and `input delete`.
#include "cli/client/remote_data_set.h"
#include "cli/commands/commands.h"
#include "cli/jobs/data_set_import.h"
#include "cli/support/console.h"
#include "common/data_set_limits.h"
#include "job/data_set_name.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

struct ImportCommand {
  Connection connection;
  std::string job_path;
  std::optional<std::string> name;
  std::optional<int> copy_count;

  void add_options(Command& command) {
    command.add_required("JOB", job_path, "Job file, of which only the [model] table is needed")
        .add_optional_text("--name", name, "Name of the data set; default: the job's name")
        .add_number(
            "--copies", copy_count, kMinPartCopyCount, kMaxPartCopyCount,
            fmt::format("Copies of each part; default: most of the storage nodes, from {} to {}",
                        kMinDefaultPartCopyCount,
                        get_default_part_copy_count(kMaxRecordHolderCount)));
    connection.add_options(command, kLongRetryTimeoutS);
  }

  Result<ExitCode> execute() {
    const Result<json> status = import_data_set(connection, job_path, name, copy_count);
    RETURN_IF_ERROR(status);
    print_result(
        *status,
        fmt::format("data set {0} has {1} in {2} parts; {3} were uploaded\nTo use it, set "
                    "data_set = {0} in [model.inputs].",
                    status->at("name").dump(), format_size(status->at("size_bytes")),
                    status->at("blob_count").dump(), format_size(status->at("uploaded_bytes"))));
    return ExitCode::kSuccess;
  }
};

std::vector<std::string> format_row(const json& data_set) {
  std::vector<std::string> row{data_set.value("name", ""), data_set.at("data_set_id"),
                               data_set.value("owner", ""), data_set.at("state")};
  if (!data_set.contains("name")) return row;  // Its record is unavailable.
  row.insert(row.end(),
             {format_size(data_set.at("size_bytes")), data_set.at("copies").dump(),
              data_set.at("blob_count").dump(), data_set.at("degraded_blob_count").dump(),
              data_set.at("unavailable_blob_count").dump(),
              std::to_string(data_set.at("run_ids").size())});
  return row;
}

struct ListCommand {
  Connection connection;

  void add_options(Command& command) { connection.add_options(command); }

  Result<ExitCode> execute() {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    const Result<json> list = (*client)->call("GET", "/v1/data-sets");
    RETURN_IF_ERROR(list);
    std::vector<std::vector<std::string>> rows{{"NAME", "ID", "OWNER", "STATE", "SIZE", "COPIES",
                                                "PARTS", "DEGRADED", "UNAVAILABLE", "RUNS"}};
    for (const json& data_set : list->at("data_sets")) rows.push_back(format_row(data_set));
    print_result(*list, format_table(rows));
    return ExitCode::kSuccess;
  }
};

struct DeleteCommand {
  Connection connection;
  std::string key;

  void add_options(Command& command) {
    command.add_required("DATA_SET", key, "Name or ID of the data set");
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    // A delayed request for the name could delete a data set that is imported later.
    std::string data_set_id = key;
    if (!is_data_set_id(key)) {
      const Result<json> status = get_data_set_status(**client, key);
      RETURN_IF_ERROR(status);
      data_set_id = status->at("data_set_id");
    }
    RETURN_IF_ERROR((*client)->call("DELETE", "/v1/data-sets/" + data_set_id));
    print_result({{"data_set_id", data_set_id}, {"deleted", true}}, key + " deleted");
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_input_commands(Command& parent) {
  Command group = parent.add_group("input", "Import, list and delete data sets");
  group.add_command<ImportCommand>(
      "import", "Convert a job's input files, and store them in the cluster as a data set");
  group.add_command<ListCommand>("list", "List the data sets");
  group.add_command<DeleteCommand>("delete", "Delete a data set that no run needs");
}

}  // namespace parareal::cli
