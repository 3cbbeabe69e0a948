#include "cli/client/run_selector.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <set>

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr size_t kRunIdLength = 16;
// A mistyped operand of `delete` must rarely name a run.
constexpr size_t kMinPrefixLength = 4;
constexpr size_t kMaxNamedRunCount = 5;

}  // namespace

Result<std::string> resolve_run_id(ClusterClient& client, const std::string& prefix) {
  const std::string digits = boost::to_lower_copy(prefix);
  if (digits.size() < kMinPrefixLength || digits.size() > kRunIdLength ||
      digits.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown run \"{}\"; expected an ID of {} hexadecimal digits, as `parareal "
                      "list` prints it, or at least its first {}",
                      prefix, kRunIdLength, kMinPrefixLength);
  }
  if (digits.size() == kRunIdLength) return digits;
  const Result<json> list = client.call("GET", "/v1/runs");
  RETURN_IF_ERROR(list);
  std::vector<std::string> run_ids;
  for (const json& run : list->at("runs")) {
    const std::string run_id = run.at("run_id");
    if (run_id.starts_with(digits) && run_ids.size() < kMaxNamedRunCount) run_ids.push_back(run_id);
  }
  if (run_ids.size() == 1) return run_ids.front();
  if (run_ids.empty())
    return make_error(ErrorCode::kNotFound, "no run's ID begins with {}", digits);
  return make_error(ErrorCode::kInvalidArgument, "the prefix {} is ambiguous; it matches {}",
                    digits, fmt::join(run_ids, ", "));
}

void RunSelector::add_options(Command& command) {
  command.add_option("RUN", id_prefixes_, "Run IDs, or unique prefixes of them")
      .add_optional_text("--name", name_glob_,
                         "Only runs whose name matches this glob, such as 'ens-*'")
      .add_optional_text("--owner", owner_, "Only this owner's runs")
      .add_optional_text("--state", states_,
                         "Only runs in one of these states, separated by commas: queued, held, "
                         "running, complete, failed, cancelled")
      .add_optional_text("--ensemble", ensemble_,
                         "Only members of the ensemble with this name or ID");
}

bool RunSelector::matches_filter(const json& run) const {
  const json ensemble = run.value("ensemble", json::object());
  const auto has_state = [&](const std::string& state) {
    return ("," + *states_ + ",").find("," + state + ",") != std::string::npos;
  };
  return (!name_glob_ || fnmatch(name_glob_->c_str(), run.value("name", "").c_str(), 0) == 0) &&
         (!owner_ || run.value("owner", "") == *owner_) &&
         (!states_ || has_state(run.at("state")) || (run.contains("held") && has_state("held"))) &&
         (!ensemble_ || (!ensemble.empty() && (ensemble.at("ensemble_id") == *ensemble_ ||
                                               ensemble.at("name") == *ensemble_)));
}

Result<std::vector<std::string>> RunSelector::resolve_ids(ClusterClient& client) const {
  std::vector<std::string> run_ids;
  for (const std::string& prefix : id_prefixes_) {
    Result<std::string> run_id = resolve_run_id(client, prefix);
    RETURN_IF_ERROR(run_id);
    run_ids.push_back(*std::move(run_id));
  }
  return run_ids;
}

Result<json> RunSelector::list_runs(ClusterClient& client) const {
  const Result<std::vector<std::string>> run_ids = resolve_ids(client);
  RETURN_IF_ERROR(run_ids);
  Result<json> list = client.call("GET", "/v1/runs");
  RETURN_IF_ERROR(list);
  std::erase_if(list->at("runs").get_ref<json::array_t&>(), [&](const json& run) {
    return !matches_filter(run) ||
           (!run_ids->empty() &&
            std::ranges::count(*run_ids, run.at("run_id").get<std::string>()) == 0);
  });
  return list;
}

Result<std::vector<std::string>> RunSelector::select_run_ids(ClusterClient& client,
                                                             bool omits_retried_runs) const {
  if (is_empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no run is selected; expected RUN, --name, --owner, --state or --ensemble");
  }
  if (!has_filter()) return resolve_ids(client);
  const Result<json> list = list_runs(client);
  RETURN_IF_ERROR(list);
  std::set<std::string> retried_ids;
  for (const json& run : list->at("runs")) {
    if (omits_retried_runs) retried_ids.insert(run.value("retried_run_id", ""));
  }
  std::vector<std::string> run_ids;
  for (const json& run : list->at("runs")) {
    if (!retried_ids.contains(run.at("run_id"))) run_ids.push_back(run.at("run_id"));
  }
  if (run_ids.empty()) return make_error(ErrorCode::kNotFound, "no run matches the selection");
  return run_ids;
}

}  // namespace parareal::cli
