#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/jobs/blob_upload.h"
#include "cli/jobs/job_bundle.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "job/bundle_json.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

struct ModelAttachCommand {
  Connection connection;
  std::string run_id;
  std::string source;

  void add_options(Command& command) {
    command.add_required("RUN", run_id, "Run ID")
        .add_option("PATH", source,
                    "File or directory of the model (default: found by its name, as for a job)");
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    const Result<RemoteRun> run = connection.get_run(run_id);
    RETURN_IF_ERROR(run);
    Result<json> status = run->get_status("?job=1");
    RETURN_IF_ERROR(status);
    json document{{"model", {{"name", status->at("job").at("model").at("name")}}}};
    if (!source.empty()) document["model"]["source"] = source;
    LoadedJob job;
    job.validating_cluster = &connection;
    std::vector<std::string> warnings;
    RETURN_IF_ERROR(read_model_source(document, /*job_directory=*/"", job));
    RETURN_IF_ERROR(choose_model_bundle(/*given_document=*/document, document,
                                        /*earlier_job=*/std::nullopt, job, warnings));
    print_warnings("run " + run->get_id(), warnings);
    document.erase("model");

    ClusterClient& client = run->get_client();
    const std::string target = fmt::format("/v1/runs/{}/model", run->get_id());
    const auto attach_on_node = [&](const std::string& url) -> Result<void> {
      for (int request_count = 0;; ++request_count) {
        status = post_to_node(client, url, target, document, {&job, 1});
        RETURN_IF_ERROR(status);
        if (status->at("attached")) return {};
        if (request_count == 0) print_note("waiting: a node solves the last saved slice again");
        RETURN_IF_ERROR(check_interrupt());
      }
    };
    RETURN_IF_ERROR(
        client.retry_on_nodes(attach_on_node, choose_validating_urls(client, {&job, 1})));
    print_result(*status, fmt::format("run {} has the bundle {}", run->get_id(),
                                      status->at("bundle_sha256").get<std::string>()));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_model_attach_command(Command& parent) {
  parent.add_command<ModelAttachCommand>(
      "attach", "Give its model to a run that an earlier release stored, so that it resumes");
}

}  // namespace parareal::cli
