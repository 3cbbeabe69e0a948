// `token issue`, `token list`, `token revoke` and `token show`.
#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "common/random_hex.h"
#include "job/data_set_name.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

Result<json> call_cluster(Connection& connection, const std::string& method,
                          const std::string& target, const json& body = nullptr) {
  const Result<ClusterClient*> client = connection.get_client();
  RETURN_IF_ERROR(client);
  return (*client)->call(method, target, body);
}

struct IssueCommand {
  Connection connection;
  std::string name;
  std::optional<std::string> owner;
  std::string role = "analyst";
  std::string output_directory;

  void add_options(Command& command) {
    command.add_required("NAME", name, "Name of the token")
        .add_optional_text("--owner", owner, "Owner of its runs and data sets; default: NAME")
        .add_option("--role", role, "viewer, analyst (default) or operator")
        .add_option("--output", output_directory,
                    "New directory for a client configuration, instead of printing the token");
    connection.add_cluster_options(command);
  }

  Result<ExitCode> execute() {
    if (std::filesystem::exists(output_directory) && !std::filesystem::is_empty(output_directory)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--output={} exists; expected a new or empty directory", output_directory);
    }
    // With the client's secret, a repetition on another node finds the same token.
    Result<json> issued = call_cluster(connection, "POST", "/v1/tokens",
                                       {{"name", name},
                                        {"owner", owner.value_or(name)},
                                        {"role", role},
                                        {"secret", generate_random_hex(kDigestSizeBytes)}});
    RETURN_IF_ERROR(issued);
    const std::string token = issued->at("token");
    if (output_directory.empty()) {
      print_result(*issued, token);
      return ExitCode::kSuccess;
    }
    const Result<std::filesystem::path> path =
        copy_client_config(connection.get_config_path(), token, output_directory);
    if (!path) {
      return make_error(path.error().code, "{}; revoke the token {} before you issue it again",
                        path.error().message, name);
    }
    issued->erase("token");
    (*issued)["client_config"] = path->string();
    print_result(*issued, fmt::format("token {} issued; give its holder the directory {}, and "
                                      "have them set PARAREAL_CONFIG to its {}",
                                      name, output_directory, kClientConfigFileName));
    return ExitCode::kSuccess;
  }
};

struct ListCommand {
  Connection connection;

  void add_options(Command& command) { connection.add_cluster_options(command); }

  Result<ExitCode> execute() {
    const Result<json> list = call_cluster(connection, "GET", "/v1/tokens");
    RETURN_IF_ERROR(list);
    std::vector<std::vector<std::string>> rows{{"NAME", "ID", "OWNER", "ROLE", "ISSUED"}};
    for (const json& token : list->at("tokens")) {
      rows.push_back({token.at("name"), token.at("token_id"), token.at("owner"), token.at("role"),
                      format_time(token.at("created_at_ms"))});
    }
    print_result(*list, format_table(rows));
    return ExitCode::kSuccess;
  }
};

struct RevokeCommand {
  Connection connection;
  std::string key;

  void add_options(Command& command) {
    command.add_required("TOKEN", key, "Name or ID of the token");
    connection.add_cluster_options(command);
  }

  Result<ExitCode> execute() {
    // A delayed request for the name could revoke a token that is issued later.
    std::string token_id = key;
    if (!is_data_set_id(key)) {
      RETURN_IF_ERROR(check_data_set_name(key, "token"));
      const Result<json> token = call_cluster(connection, "GET", "/v1/tokens/" + key);
      RETURN_IF_ERROR(token);
      token_id = token->at("token_id");
    }
    RETURN_IF_ERROR(call_cluster(connection, "DELETE", "/v1/tokens/" + token_id));
    print_result({{"token_id", token_id}, {"revoked", true}}, key + " revoked");
    return ExitCode::kSuccess;
  }
};

struct ShowCommand {
  Connection connection;

  void add_options(Command& command) { connection.add_cluster_options(command); }

  Result<ExitCode> execute() {
    const Result<json> identity = call_cluster(connection, "GET", "/v1/identity");
    RETURN_IF_ERROR(identity);
    const std::string description =
        identity->contains("name") ? fmt::format("token {}, owner {}", identity->value("name", ""),
                                                 identity->value("owner", ""))
                                   : "the cluster's token";
    print_result(*identity, fmt::format("{}, role {}", description, identity->value("role", "")));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_token_commands(Command& parent) {
  Command group = parent.add_group("token", "Issue, list and revoke named API tokens");
  group.add_command<IssueCommand>("issue", "Create a token, and print it once");
  group.add_command<ListCommand>("list", "List the tokens, without their secrets");
  group.add_command<RevokeCommand>("revoke", "Return once no node accepts the token any more");
  group.add_command<ShowCommand>("show", "Print the name, owner and role of the configured token");
}

}  // namespace parareal::cli
