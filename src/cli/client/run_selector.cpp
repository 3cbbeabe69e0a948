#include "cli/client/run_selector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <climits>
#include <set>

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr size_t kRunIdLength = 16;
// A mistyped operand of `delete` must rarely name a run.
constexpr size_t kMinPrefixLength = 4;
constexpr size_t kMaxNamedRunCount = 5;
constexpr size_t kPageSize = 1000;
constexpr std::string_view kEmptySelectionMessage = "no run matches the selection";

// Appends the matching runs in the order of submission.
Result<void> append_runs(ClusterClient& client, const std::string& query,
                         std::optional<int> newest_count, json& runs) {
  const size_t first_index = runs.size();
  size_t remaining_count = newest_count.value_or(INT_MAX);
  std::string cursor;
  do {
    Result<json> page = client.call(
        "GET", fmt::format("/v1/runs?{}&order={}&limit={}&cursor={}", query,
                           newest_count ? "newest" : "oldest", std::min(remaining_count, kPageSize),
                           escape_url_component(cursor)));
    RETURN_IF_ERROR(page);
    remaining_count -= std::min(remaining_count, page->at("runs").size());
    for (json& run : page->at("runs")) runs.push_back(std::move(run));
    cursor = page->value("next_cursor", "");
  } while (!cursor.empty() && remaining_count > 0);
  if (newest_count) std::reverse(runs.begin() + first_index, runs.end());
  return {};
}

json get_member_key(const json& run) {
  return {run.at("ensemble").at("ensemble_id"), run.at("owner"),
          run.at("ensemble").at("member_index")};
}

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
  const Result<json> list = client.call(
      "GET", fmt::format("/v1/runs?brief=1&limit={}&id_prefix={}", kMaxNamedRunCount, digits));
  RETURN_IF_ERROR(list);
  std::vector<std::string> run_ids;
  for (const json& run : list->at("runs")) run_ids.push_back(run.at("run_id"));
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

std::string RunSelector::format_query() const {
  std::string query;
  for (const auto& [key, value] : {std::pair{"name", &name_glob_},
                                   {"owner", &owner_},
                                   {"state", &states_},
                                   {"ensemble", &ensemble_}}) {
    if (*value) query += fmt::format("&{}={}", key, escape_url_component(**value));
  }
  return query;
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

Result<std::vector<Error>> RunSelector::remove_unknown_prefixes(ClusterClient& client) {
  std::vector<std::string> run_ids;
  std::vector<Error> errors;
  for (const std::string& prefix : id_prefixes_) {
    Result<std::string> run_id = resolve_run_id(client, prefix);
    if (run_id) {
      run_ids.push_back(*std::move(run_id));
    } else if (run_id.error().code == ErrorCode::kNotFound) {
      errors.push_back(run_id.error());
    } else {
      return run_id.error();
    }
  }
  if (run_ids.empty() && !errors.empty()) return errors.front();
  id_prefixes_ = std::move(run_ids);
  return errors;
}

Result<void> RunSelector::resolve_ensemble(ClusterClient& client) {
  RunSelector members;
  members.ensemble_ = ensemble_;
  members.owner_ = owner_;
  const Result<json> runs = members.list_runs(client, {.is_brief = true, .newest_count = {}});
  RETURN_IF_ERROR(runs);
  std::set<std::string> ids;
  for (const json& run : *runs) ids.insert(run.at("ensemble").at("ensemble_id"));
  if (ids.empty()) return make_error(ErrorCode::kNotFound, kEmptySelectionMessage);
  if (ids.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} ensembles have the name {:?}; expected one of their IDs, or --owner, as "
                      "`parareal list --ensembles` prints them",
                      ids.size(), *ensemble_);
  }
  ensemble_ = *ids.begin();
  return {};
}

Result<json> RunSelector::list_runs(ClusterClient& client, const ListOptions& options) const {
  const Result<std::vector<std::string>> run_ids = resolve_ids(client);
  RETURN_IF_ERROR(run_ids);
  const std::string query = fmt::format("brief={:d}{}", options.is_brief, format_query());
  json runs = json::array();
  if (run_ids->empty()) RETURN_IF_ERROR(append_runs(client, query, options.newest_count, runs));
  for (const std::string& run_id : *run_ids)
    RETURN_IF_ERROR(append_runs(client, fmt::format("{}&id_prefix={}", query, run_id),
                                options.newest_count, runs));
  return runs;
}

Result<std::vector<std::string>> RunSelector::select_run_ids(ClusterClient& client,
                                                             bool omits_retried_runs) const {
  if (is_empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no run is selected; expected RUN, --name, --owner, --state or --ensemble");
  }
  if (!has_filter()) return resolve_ids(client);
  // The other options must not narrow an ambiguous name to an earlier study.
  RunSelector resolved = *this;
  if (ensemble_ && id_prefixes_.empty()) RETURN_IF_ERROR(resolved.resolve_ensemble(client));
  Result<json> runs = resolved.list_runs(client, {.is_brief = true, .newest_count = {}});
  RETURN_IF_ERROR(runs);
  if (ensemble_) {
    std::ranges::stable_sort(runs->get_ref<json::array_t&>(), {}, [](const json& run) {
      return run.at("ensemble").at("member_index").get<int>();
    });
  }
  std::set<std::string> retried_ids;
  // A retry between two others may have been deleted.
  std::map<json, const json*> latest_runs;  // By member. Of equal counts, the later submission.
  for (const json& run : *runs) {
    if (!omits_retried_runs) break;
    retried_ids.insert(run.value("retried_run_id", ""));
    if (!run.contains("ensemble")) continue;
    const json*& latest = latest_runs[get_member_key(run)];
    if (!latest || run.value("retry_count", 0) >= latest->value("retry_count", 0)) latest = &run;
  }
  std::vector<std::string> run_ids;
  for (const json& run : *runs) {
    const bool has_later_retry = omits_retried_runs && run.contains("ensemble") &&
                                 latest_runs.at(get_member_key(run)) != &run;
    if (!has_later_retry && !retried_ids.contains(run.at("run_id")))
      run_ids.push_back(run.at("run_id"));
  }
  if (run_ids.empty()) return make_error(ErrorCode::kNotFound, kEmptySelectionMessage);
  return run_ids;
}

Result<int> RunSelector::count_missing_members(ClusterClient& client) const {
  if (!ensemble_ || !id_prefixes_.empty() || name_glob_ || states_) return 0;
  RunSelector resolved = *this;
  RETURN_IF_ERROR(resolved.resolve_ensemble(client));
  const Result<json> runs = resolved.list_runs(client, {.is_brief = true, .newest_count = {}});
  RETURN_IF_ERROR(runs);
  std::set<int> member_indexes;
  int member_count = 0;
  for (const json& run : *runs) {
    member_indexes.insert(run.at("ensemble").at("member_index").get<int>());
    member_count = std::max(member_count, run.at("ensemble").at("member_count").get<int>());
  }
  return member_count - static_cast<int>(member_indexes.size());
}

}  // namespace parareal::cli
