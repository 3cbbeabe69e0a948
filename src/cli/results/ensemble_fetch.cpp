#include "cli/results/ensemble_fetch.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "cli/results/zarr_directory.h"
#include "cli/support/parallel.h"
#include "cli/support/temporary_paths.h"
#include "common/atomic_file.h"
#include "common/file.h"
#include "job/json_reader.h"
#include "netcdf/output/ensemble_file.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using netcdf::MemberResult;
using nlohmann::json;

// The members' own files, beside the result.
class MemberDirectory {
 public:
  explicit MemberDirectory(const fs::path& output_path)
      : path_(add_temporary_suffix(fs::weakly_canonical(fs::absolute(output_path)))) {
    register_temporary_path(path_);
  }
  MemberDirectory(const MemberDirectory&) = delete;
  ~MemberDirectory() {
    std::error_code error;
    fs::remove_all(path_, error);
  }

  Result<void> create_directory() const {
    if (std::error_code error; !fs::create_directory(path_, error))
      return make_error(ErrorCode::kIo, "cannot create {}: {}", path_.string(), error.message());
    return {};
  }
  fs::path get_member_path(int index) const { return path_ / fmt::format("member_{}.nc", index); }

 private:
  fs::path path_;
};

bool has_saved_slice(const json& status) { return status.value("accepted_count", 0) > 0; }

// Whether --step lies outside of the run's steps or saved slices.
bool is_missing_step_error(const Error& error) {
  return error.message.starts_with("--step=") || error.message.starts_with("step=");
}

Result<void> check_completeness(const json& ensemble) {
  if (ensemble.at("state") == "complete") return {};
  const std::string state = ensemble.at("state");
  const ErrorCode code = state == "unavailable"  ? ErrorCode::kUnavailable
                         : is_final_state(state) ? ErrorCode::kModelFailure
                                                 : ErrorCode::kConflict;
  return make_error(code,
                    "the ensemble {} has {}; wait for its members or retry them, or use --partial",
                    ensemble.at("name").get<std::string>(), format_state_counts(ensemble));
}

Result<std::unique_ptr<netcdf::OutputFile>> join_members(const std::vector<MemberResult>& members,
                                                         const json& summary,
                                                         const fs::path& path) {
  auto file = std::make_unique<netcdf::OutputFile>(path, register_temporary_path);
  RETURN_IF_ERROR(write_ensemble_file(members, *file));
  write_result_status(*file, summary.at("name"), summary.at("partial"));
  file->set_text_attributes(kGlobalAttributes, {{"ensemble_id", summary.at("ensemble_id")}});
  RETURN_IF_ERROR(file->close_file());
  return file;
}

// The members' files beside their first ones. Empty if they have one series.
Result<std::vector<MemberResult>> find_second_series(std::vector<MemberResult> members) {
  size_t missing_count = 0;
  size_t present_count = 0;
  for (MemberResult& member : members) {
    if (member.path.empty()) continue;
    member.path = get_second_path(member.path);
    ++(fs::exists(member.path) ? present_count : missing_count);
  }
  if (present_count == 0) return std::vector<MemberResult>();
  if (missing_count == 0) return members;
  return make_error(ErrorCode::kConflict,
                    "only {} members have both means and snapshots; use --series", present_count);
}

// A repeated submission may vary a key that the earlier members had by default. Their jobs have it.
Result<void> complete_settings(ClusterClient& client, json& statuses) {
  json all_settings = json::object();
  for (const json& status : statuses)
    all_settings.update(status.at("ensemble").value("settings", json::object()));
  for (json& status : statuses) {
    json settings = status.at("ensemble").value("settings", json::object());
    if (settings.size() == all_settings.size()) continue;
    const Result<json> details = client.call(
        "GET", fmt::format("/v1/runs/{}?job=1", status.at("run_id").get<std::string>()));
    RETURN_IF_ERROR(details);
    const json& job = details->at("job");
    for (const auto& [key, value] : all_settings.items()) {
      const json::json_pointer pointer("/" + boost::replace_all_copy(key, ".", "/"));
      if (!settings.contains(key) && job.contains(pointer)) settings[key] = job.at(pointer);
    }
    status["ensemble"]["settings"] = std::move(settings);
  }
  return {};
}

using MemberPathGetter = std::function<fs::path(int member_index)>;

// Fetches each member that has a saved slice and any --step, and sets the summary's error_bound.
Result<std::vector<MemberResult>> fetch_members(ClusterClient& client, const FetchOptions& options,
                                                const MemberPathGetter& get_path, int thread_count,
                                                json& summary) {
  std::vector<MemberResult> members(summary.at("member_count").get<size_t>(),
                                    {.path = {}, .coordinates = {{"member_state", "missing"}}});
  const json& statuses = summary.at("members");
  const int64_t saved_member_count = std::ranges::count_if(statuses, has_saved_slice);
  std::mutex mutex;
  ProgressBars progress;
  int fetched_count = 0;
  double error_bound = 0;
  std::optional<Error> missing_step_error;
  const auto fetch_member = [&](int status_index) -> Result<void> {
    const json& status = statuses[status_index];
    const int index = status.at("ensemble").at("member_index");
    MemberResult& member = members.at(index);
    member.coordinates = status["ensemble"].value("settings", json::object());
    member.coordinates.update(
        {{"run_id", status.at("run_id")}, {"member_state", status.at("state")}});
    if (!has_saved_slice(status)) return {};
    member.path = get_path(index);
    OutputOptions output_options = options.output;
    output_options.netcdf_path = member.path;
    output_options.shows_progress = false;
    const Result<RemoteRun> run = RemoteRun::create(client, status.at("run_id"));
    RETURN_IF_ERROR(run);
    const Result<json> result = fetch_result(*run, options.read, output_options, options.chain);
    const std::lock_guard lock(mutex);
    if (!result) {
      const Error error =
          make_error(result.error().code, "member {}: {}", index, result.error().message);
      if (!options.read.allows_partial || !is_missing_step_error(result.error())) return error;
      member.path.clear();
      missing_step_error = error;
      return {};
    }
    // Those of the series include the rounding of their records.
    for (const char* key : {"/error_bound", "/means/error_bound", "/snapshots/error_bound"})
      error_bound = std::max(error_bound, result->value(json::json_pointer(key), 0.0));
    progress.update("members", ++fetched_count, saved_member_count);
    return {};
  };
  RETURN_IF_ERROR(run_in_parallel(static_cast<int>(statuses.size()), thread_count, fetch_member));
  if (missing_step_error && fetched_count == 0) return *missing_step_error;
  if (missing_step_error) summary["partial"] = true;
  summary["error_bound"] = error_bound;
  return members;
}

// The fetch of a small member mostly waits for requests and for fsync. That of a large one, or of
// regenerated states, uses several threads and much memory by itself.
int choose_thread_count(const FetchOptions& options, int64_t state_size_bytes) {
  constexpr int64_t kMaxConcurrentStateBytes = 16 << 20;
  if (!options.output.steps.is_default() || options.read.parallelism) return 1;
  return std::clamp<int64_t>(kMaxConcurrentStateBytes / std::max<int64_t>(state_size_bytes, 1), 1,
                             8);
}

Result<void> write_netcdf_files(ClusterClient& client, const FetchOptions& options,
                                int thread_count, json& summary) {
  const fs::path path = options.output.netcdf_path;
  if (std::error_code error; is_zarr_path(path) || fs::is_directory(path, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--output={} is invalid for an ensemble; expected the name of a NetCDF file",
                      path.string());
  }
  RETURN_IF_ERROR(check_named_path(path));
  const MemberDirectory directory(path);
  RETURN_IF_ERROR(directory.create_directory());
  const Result<std::vector<MemberResult>> members =
      fetch_members(client, options, std::bind_front(&MemberDirectory::get_member_path, &directory),
                    thread_count, summary);
  RETURN_IF_ERROR(members);
  const Result<std::vector<MemberResult>> snapshots = find_second_series(*members);
  RETURN_IF_ERROR(snapshots);
  RETURN_IF_ERROR(check_second_path(path, /*is_written=*/!snapshots->empty()));
  const auto file = join_members(*members, summary, path);
  RETURN_IF_ERROR(file);
  if (!snapshots->empty()) {
    const auto snapshot_file = join_members(*snapshots, summary, get_second_path(path));
    RETURN_IF_ERROR(snapshot_file);
    RETURN_IF_ERROR(back_up_unverified_file(get_second_path(path)));
    RETURN_IF_ERROR((*snapshot_file)->commit());
    summary["snapshots"] = {{"output", get_second_path(path)}};
  }
  return (*file)->commit();
}

std::string format_member_name(int index) { return fmt::format("member_{:03}", index); }

// Fails if `path` holds a member other than those with `names`.
Result<void> check_no_other_members(const fs::path& path, const std::set<std::string>& names) {
  constexpr std::string_view kPrefix = "member_";
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kPrefix) || names.contains(name) ||
        name.find_first_not_of("0123456789", kPrefix.size()) != std::string::npos) {
      continue;
    }
    return make_error(ErrorCode::kConflict,
                      "{} holds {}, which is not part of this result; expected a directory without "
                      "the members of another ensemble",
                      path.string(), name);
  }
  return {};
}

// A command model's result consists of its own files, which cannot be joined.
Result<void> write_directories(ClusterClient& client, const FetchOptions& options, json& summary) {
  const fs::path path = options.output.netcdf_path;
  if (path.extension() == ".nc" || is_zarr_path(path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the results of a command model consist of its own files; expected --output "
                      "DIRECTORY");
  }
  const fs::path description_path = path / "ensemble.json";
  std::set<std::string> names;
  for (const json& status : summary.at("members")) {
    if (has_saved_slice(status))
      names.insert(format_member_name(status.at("ensemble").at("member_index")));
  }
  if (fs::is_directory(path)) RETURN_IF_ERROR(check_no_other_members(path, names));
  std::error_code error;
  fs::create_directories(path, error);
  if (error)
    return make_error(ErrorCode::kIo, "cannot write to {}: {}", path.string(), error.message());
  // No member is replaced before all have been downloaded and checked.
  std::vector<std::function<Result<void>()>> commits;
  OutputOptions output_options = options.output;
  output_options.deferred_commits = &commits;
  const auto get_path = [&](int index) { return path / format_member_name(index); };
  const Result<std::vector<MemberResult>> members = fetch_members(
      client, {options.read, output_options, options.chain}, get_path, /*thread_count=*/1, summary);
  RETURN_IF_ERROR(members);
  names.clear();
  for (const MemberResult& member : *members) names.insert(member.path.filename());
  RETURN_IF_ERROR(check_no_other_members(path, names));
  // The label covers the time in which the directory holds both old and new members.
  const fs::path label_path = path / kPartialLabelFileName;
  RETURN_IF_ERROR(replace_file(label_path, "The fetch of an ensemble has not ended; repeat it.\n"));
  fs::remove(description_path);
  for (const auto& commit : commits) RETURN_IF_ERROR(commit());
  RETURN_IF_ERROR(replace_file(description_path, format_json(summary) + "\n"));
  if (summary.at("partial")) {
    return replace_file(label_path, fmt::format("Partial result of an ensemble: {}.\n",
                                                format_state_counts(summary)));
  }
  fs::remove(label_path);
  return sync_path(path);
}

}  // namespace

Result<json> fetch_ensemble(ClusterClient& client, const std::string& key,
                            const FetchOptions& options) {
  if (options.output.netcdf_path.empty() || !options.output.raw_directory.empty() ||
      !options.output.restart_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--ensemble requires --output, and excludes --raw and --restart");
  }
  Result<json> summary = client.call("GET", "/v1/ensembles/" + escape_url_component(key));
  RETURN_IF_ERROR(summary);
  if (!options.read.allows_partial) RETURN_IF_ERROR(check_completeness(*summary));
  RETURN_IF_ERROR(complete_settings(client, summary->at("members")));
  const json& members = summary->at("members");
  const auto member = std::ranges::find_if(members, has_saved_slice);
  if (member == members.end())
    return make_error(ErrorCode::kConflict, "no member of the ensemble {} has a saved slice", key);
  const Result<json> details =
      client.call("GET", fmt::format("/v1/runs/{}?job=1", member->at("run_id").get<std::string>()));
  RETURN_IF_ERROR(details);
  summary->update(
      {{"output", options.output.netcdf_path}, {"partial", summary->at("state") != "complete"}});
  RETURN_IF_ERROR(
      details->at("job").at("model").contains("command")
          ? write_directories(client, options, *summary)
          : write_netcdf_files(client, options,
                               choose_thread_count(options, details->at("state_size_bytes")),
                               *summary));
  summary->erase("members");
  return summary;
}

std::string format_state_counts(const json& ensemble) {
  std::vector<std::string> counts;
  for (const auto& [state, count] : ensemble.at("state_counts").items())
    counts.push_back(fmt::format("{} {}", count.dump(), state));
  return fmt::to_string(fmt::join(counts, ", "));
}

std::string format_ensemble_summary(const json& summary) {
  std::string text =
      fmt::format("{}{} members ({}), error bound {:.3g}, written to {}",
                  summary.at("partial") ? "PARTIAL result: " : "",
                  summary.at("member_count").dump(), format_state_counts(summary),
                  summary.at("error_bound").get<double>(), summary.at("output").get<std::string>());
  if (summary.contains("snapshots"))
    text += " and " + summary["snapshots"].at("output").get<std::string>();
  return text;
}

}  // namespace parareal::cli
