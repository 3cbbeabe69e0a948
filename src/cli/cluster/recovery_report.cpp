#include "cli/cluster/recovery_report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <set>

#include "api/authenticator.h"
#include "cli/support/console.h"
#include "common/cluster_id.h"
#include "job/json_reader.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

json make_run_report(const RecoveredRun& run) {
  constexpr std::array<std::string_view, 4> kStates{"running", "complete", "failed", "cancelled"};
  const pb::Job& job = run.value.definition().job();
  const pb::RunSummary& summary = run.value.summary();
  const pb::RunState state = summary.state();
  int saved_count = static_cast<int>(run.slices.size());
  if (summary.has_final_saved_count())
    saved_count = std::min(saved_count, summary.final_saved_count());
  const bool is_queued = state == pb::RUN_STATE_RUNNING && job.awaits_predecessor();
  return {{"run_id", run.value.summary().run_id()},
          {"name", job.name()},
          {"state", is_queued ? "queued" : get_choice_name(kStates, state)},
          {"slice_count", job.problem().slice_count()},
          {"saved_count", saved_count},
          {"missing_output_count", run.missing_output_count},
          {"missing_input_count", run.missing_input_count},
          {"is_reopened", run.is_reopened},
          {"has_other_job", run.has_other_job},
          {"has_merged_control", run.has_merged_control},
          {"merged_failure_code",
           run.merged_failure_code.empty() ? json() : json(run.merged_failure_code)},
          {"has_lost_predecessor", run.has_lost_predecessor},
          {"has_lost_retry_source", run.has_lost_retry_source},
          {"new_ensemble_id",
           run.has_other_ensemble ? json(run.value.definition().ensemble().ensemble_id()) : json()},
          {"damaged_data_set_ids", run.damaged_data_set_ids}};
}

json make_data_set_report(const RecoveredRun& record) {
  const pb::DataSet& data_set = record.value.definition().data_set();
  const char* state = record.missing_input_count > 0 ? "damaged" : "complete";
  if (!data_set.has_content()) state = record.value.has_definition() ? "incomplete" : "lost";
  return {{"data_set_id", record.value.summary().run_id()},
          {"name", data_set.name()},
          {"former_name", record.former_name.empty() ? json() : json(record.former_name)},
          {"state", state},
          {"missing_blob_count", record.missing_input_count}};
}

// Of the record that a source cluster had, and the new one does not have.
json make_dropped_record_report(const RecoveredRun& record) {
  const pb::RunDefinition& definition = record.other_versions.back().value.definition();
  json report{{"id", record.value.summary().run_id()}};
  if (definition.data_set().has_access_token()) {
    report.update(
        {{"kind", "token"}, {"name", api::make_principal(definition.data_set()).token_name}});
  } else if (definition.has_data_set()) {
    report.update({{"kind", "data set"}, {"name", definition.data_set().name()}});
  } else {
    report.update({{"kind", "run"}, {"name", definition.job().name()}});
  }
  return report;
}

void add_record_report(const RecoveredRun& run, json& report) {
  const pb::RunSummary& summary = run.value.summary();
  const pb::DataSet& data_set = run.value.definition().data_set();
  if (summary.is_deleted()) {
    if (run.has_dropped_record)
      report["dropped_records"].push_back(make_dropped_record_report(run));
  } else if (data_set.has_access_token()) {
    report["tokens"].push_back({{"name", api::make_principal(data_set).token_name},
                                {"has_other_secret", run.has_other_job}});
  } else if (summary.is_data_set()) {
    report["data_sets"].push_back(make_data_set_report(run));
  } else if (run.value.has_definition()) {
    report["runs"].push_back(make_run_report(run));
  } else {
    report["lost_runs"].push_back(summary.run_id());
  }
}

std::string format_token_lines(const json& tokens) {
  std::string text;
  std::vector<std::string> names;
  for (const json& token : tokens) {
    names.push_back(token.at("name"));
    if (token.at("has_other_secret")) {
      text += fmt::format("\nAnother cluster's token with the name {} is not valid.", names.back());
    }
  }
  if (names.empty()) return text;
  std::ranges::sort(names);
  return text + fmt::format(
                    "\nThese tokens are valid: {}. Revoke again any that were revoked after these "
                    "disks were last used.",
                    fmt::join(names, ", "));
}

std::vector<std::string> list_findings(const json& run) {
  std::vector<std::string> findings;
  if (run.at("is_reopened")) findings.emplace_back("its outcome is lost, so it runs again");
  if (const int count = run.at("missing_output_count"); count > 0) {
    findings.push_back(fmt::format("{} saved slices have no copy and need a recomputation", count));
  }
  if (const int count = run.at("missing_input_count"); count > 0) {
    findings.push_back(fmt::format("{} inputs are lost", count));
  }
  if (run.at("has_other_job")) findings.emplace_back("another job with its ID was left out");
  if (run.at("has_merged_control"))
    findings.emplace_back("it has another cluster's hold or longer retention");
  if (const json& code = run.at("merged_failure_code"); !code.is_null()) {
    findings.push_back(fmt::format("another directory's failure or other states show {}",
                                   code.get<std::string>()));
  }
  if (run.at("has_lost_predecessor"))
    findings.emplace_back("the run that it continues was left out");
  if (run.at("has_lost_retry_source"))
    findings.emplace_back("the run that it retries was left out");
  if (const json& id = run.at("new_ensemble_id"); !id.is_null()) {
    findings.push_back(fmt::format("another ensemble has its ensemble's ID, so it is now in {}",
                                   id.get<std::string>()));
  }
  for (const std::string id : run.at("damaged_data_set_ids"))
    findings.push_back(fmt::format("its data set {} is lost or damaged", id));
  return findings;
}

std::string format_run_table(const json& runs) {
  std::vector<std::vector<std::string>> rows{{"RUN", "NAME", "STATE", "SAVED", "FINDINGS"}};
  for (const json& run : runs) {
    const std::vector<std::string> findings = list_findings(run);
    if (findings.empty() && run.at("state") != "running" && run.at("state") != "queued") continue;
    rows.push_back({run.at("run_id"), escape_control_characters(run.at("name").get<std::string>()),
                    run.at("state"),
                    run.at("saved_count").dump() + "/" + run.at("slice_count").dump(),
                    fmt::to_string(fmt::join(findings, "; "))});
  }
  return rows.size() > 1 ? "\n\n" + format_table(rows) : "";
}

}  // namespace

json make_node_report(const pb::NodeInventory& inventory) {
  json node{{"name", inventory.name()}, {"failure_domain", inventory.process().failure_domain()}};
  for (const pb::DirectoryInventory& directory : inventory.directories()) {
    const ClusterId cluster_id = directory.cluster().id();
    node["directories"].push_back(
        {{"path", directory.path()},
         {"cluster_id", cluster_id == 0 ? json() : json(format_cluster_id(cluster_id))},
         {"record_count", directory.records_size()},
         {"blob_count", directory.blob_digests_size()},
         {"damaged_blob_count", directory.damaged_blob_count()},
         {"has_damaged_metadata", directory.has_damaged_metadata()}});
  }
  return node;
}

json make_recovery_report(const RecoveryPlan& plan,
                          const std::vector<pb::NodeInventory>& inventories) {
  json report{{"cluster_id", format_cluster_id(plan.identity.id())},
              {"absent_nodes", plan.absent_names},
              {"runs", json::array()},
              {"data_sets", json::array()},
              {"tokens", json::array()},
              {"dropped_records", json::array()},
              {"lost_runs", json::array()}};
  for (const auto& inventory : inventories) report["nodes"].push_back(make_node_report(inventory));
  int deleted_count = 0;
  for (const RecoveredRun& run : plan.runs) {
    add_record_report(run, report);
    deleted_count += run.value.summary().is_deleted() && !run.value.summary().is_data_set();
  }
  report["deleted_run_count"] = deleted_count;
  return report;
}

std::string format_directory_table(const json& nodes) {
  std::vector<std::vector<std::string>> rows{
      {"NODE", "FORMER CLUSTER", "METADATA", "RECORDS", "BLOBS", "DAMAGED BLOBS", "DIRECTORY"}};
  for (const json& node : nodes) {
    for (const json& directory : node.at("directories")) {
      const json& cluster_id = directory.at("cluster_id");
      rows.push_back({node.at("name"),
                      cluster_id.is_null() ? "none" : cluster_id.get<std::string>(),
                      directory.at("has_damaged_metadata") ? "damaged" : "intact",
                      directory.at("record_count").dump(), directory.at("blob_count").dump(),
                      directory.at("damaged_blob_count").dump(), directory.at("path")});
    }
  }
  return format_table(rows);
}

std::string format_recovery_report(const json& report) {
  std::string text = format_directory_table(report.at("nodes")) +
                     format_run_table(report.at("runs")) +
                     fmt::format("\n\n{} runs are kept, {} stay deleted, and {} are lost.",
                                 report.at("runs").size(), report.at("deleted_run_count").dump(),
                                 report.at("lost_runs").size());
  if (const std::vector<std::string> run_ids = report.at("lost_runs"); !run_ids.empty()) {
    text += fmt::format("\nNo directory has the records of: {}.", fmt::join(run_ids, ", "));
  }
  for (const json& data_set : report.at("data_sets")) {
    const std::string state = data_set.at("state");
    text += fmt::format("\nData set {} is {}{}.",
                        data_set.at(state == "lost" ? "data_set_id" : "name").dump(), state,
                        state == "complete" ? "" : "; repeat its import");
    if (!data_set.at("former_name").is_null())
      text += fmt::format(" Its name was {}.", data_set.at("former_name").dump());
  }
  for (const json& record : report.at("dropped_records")) {
    text += fmt::format("\nThe {} {} with the ID {} is deleted, although a directory still has it.",
                        record.at("kind").get<std::string>(), record.at("name").dump(),
                        record.at("id").get<std::string>());
  }
  text += format_token_lines(report.at("tokens"));
  if (const std::vector<std::string> names = report.at("absent_nodes"); !names.empty()) {
    text += fmt::format(
        "\nThese nodes are no longer members: {}. Submissions, outcomes and deletions that only "
        "they have stored are unknown to the new cluster.",
        fmt::join(names, ", "));
  }
  std::set<std::string> domains;
  for (const json& node : report.at("nodes")) domains.insert(node.at("failure_domain"));
  if (domains.size() < kRequiredCopyCount) {
    text += "\nOne failure domain is left. No slice is saved until you add a node in another.";
  }
  return text;
}

}  // namespace parareal::cli
