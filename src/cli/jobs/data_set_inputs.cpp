#include "cli/jobs/data_set_inputs.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "cli/client/remote_data_set.h"
#include "common/data_set_limits.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "netcdf/input/input_report.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr int kDescriptionFormat = 1;

netcdf::InputResult<netcdf::Decision> parse_initial_date(const json& date) {
  if (date.contains("choices")) return netcdf::parse_missing_key(date);
  return netcdf::Decision{date.value("reading", ""), date.value("source", "")};
}

Result<void> check_state(const json& status) {
  const std::string name = status.at("name"), state = status.at("state");
  if (state == "incomplete") {
    return make_error(ErrorCode::kConflict, "the import of data set {:?} is incomplete; repeat it",
                      name);
  }
  if (state == "damaged") {
    return make_error(ErrorCode::kConflict,
                      "every copy of {} parts of data set {:?} is lost; repeat its import",
                      status.at("unavailable_blob_count").dump(), name);
  }
  if (status.at("description").value("format", json()) == kDescriptionFormat) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the description of data set {:?} has format={}; expected {}", name,
                    status.at("description").value("format", json()).dump(), kDescriptionFormat);
}

Result<void> download_input(ClusterClient& client, const std::string& data_set_id,
                            const pb::ModelInput& input, ConvertedInputs& inputs) {
  const Digest& digest = input.blob().digest();
  if (inputs.arrays.contains(digest)) return {};
  const BlobReader read_blob =
      std::bind_front(download_data_set_blob, std::ref(client), data_set_id);
  Result<std::string> bytes = read_blob(digest);
  RETURN_IF_ERROR(bytes);
  if (input.is_series())
    return add_series_source(*std::move(bytes), read_blob, data_set_id, inputs.series);
  std::vector<double> values(bytes->size() / sizeof(double));
  std::memcpy(values.data(), bytes->data(), std::span(values).size_bytes());
  inputs.arrays[digest] = std::make_shared<const std::vector<double>>(std::move(values));
  return {};
}

Result<void> add_data_set(ClusterClient& client, const std::string& name, ConvertedInputs& inputs) {
  const Result<json> status = get_data_set_status(client, name);
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(check_state(*status));
  const json& description = status->at("description");
  const json entries = description.value("inputs", json::object());
  const Result<pb::Job> job =
      parse_job({{"steps", 1}, {"slices", 1}, {"model", {{"inputs", entries}}}});
  RETURN_IF_ERROR(job);
  const bool is_ocean = description.value("model", "") == "ocean-heat";
  if (std::exchange(inputs.is_ocean, is_ocean) != is_ocean && !inputs.entries.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "data set {:?} was imported for another model than the preceding ones", name);
  }
  for (const auto& [input_name, entry] : entries.items()) {
    if (inputs.entries.emplace(input_name, entry).first.value() == entry) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "data set {:?} differs from the preceding ones in the input {}; expected the "
                      "same grid, and each other input once",
                      name, input_name);
  }
  for (const pb::ModelInput& input : job->problem().model().inputs())
    RETURN_IF_ERROR(download_input(client, status->at("data_set_id"), input, inputs));
  if (description.contains("region")) inputs.region = description["region"];
  if (entries.contains("initial_temperature")) {
    inputs.details.initial_date =
        parse_initial_date(description.value("initial_date", json::object()));
  }
  json report = description.value("report", json::object());
  inputs.data_sets.push_back({name, entries, report.value("inputs", json::object())});
  for (json& input : report["inputs"]) {
    input["decisions"]["data_set"] =
        netcdf::describe_decision({status->at("name"), fmt::format("key {}", kDataSetKey)});
  }
  merge_input_reports(report, inputs.details.report);
  return {};
}

bool has_series_index(const json& status, const Digest& index_digest) {
  const json entries = status.value(json::json_pointer("/description/inputs"), json());
  return std::any_of(entries.begin(), entries.end(), [&](const json& entry) {
    return entry.value("index_sha256", "") == format_hex(index_digest);
  });
}

// Returns an empty string if no data set has `series`. A lost one must not prevent a fetch of
// results.
Result<std::string> find_data_set_id(ClusterClient& client, const pb::Job& job,
                                     const pb::ModelInput& series) {
  if (job.data_set_ids_size() == 1) return job.data_set_ids(0);
  for (const std::string& data_set_id : job.data_set_ids()) {
    const Result<json> status = get_data_set_status(client, data_set_id);
    if (!status && status.error().code == ErrorCode::kNotFound) continue;
    RETURN_IF_ERROR(status);
    if (has_series_index(*status, series.blob().digest())) return data_set_id;
  }
  return std::string();
}

}  // namespace

void merge_input_reports(const json& addition, json& report) {
  if (addition.contains("grid")) report["grid"] = addition["grid"];
  for (const json inputs = addition.value("inputs", json());
       const auto& [name, input] : inputs.items()) {
    report["inputs"][name] = input;
  }
}

json describe_data_set(const ConvertedInputs& inputs) {
  const netcdf::InputResult<netcdf::Decision>& date = inputs.details.initial_date;
  json description{{"format", kDescriptionFormat},
                   {"model", inputs.is_ocean ? "ocean-heat" : "plug-in"},
                   {"inputs", inputs.entries},
                   {"report", inputs.details.report},
                   {"initial_date", date ? netcdf::describe_decision(*date)
                                         : netcdf::describe_missing_key(date.error())}};
  if (!inputs.region.is_null()) description["region"] = inputs.region;
  return json::parse(format_json(description));  // Paths need not be valid UTF-8.
}

Result<std::vector<std::string>> extract_data_set_names(json& model_table) {
  const json::json_pointer pointer = json::json_pointer("/inputs") / kDataSetKey;
  if (!model_table.value("inputs", json()).is_object() || !model_table.contains(pointer) ||
      model_table[pointer].is_object()) {
    return std::vector<std::string>();
  }
  const json value = model_table[pointer];
  model_table["inputs"].erase(kDataSetKey);
  const json names = value.is_array() ? value : json::array({value});
  if (!names.empty() && names.size() < kMaxJobDataSetCount &&
      std::ranges::all_of(names, &json::is_string)) {
    return names.get<std::vector<std::string>>();
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.{}={} is invalid; expected the name of a data set, or a list of "
                    "1 to {} names",
                    kDataSetKey, format_json(value), kMaxJobDataSetCount - 1);
}

Result<ConvertedInputs> download_data_sets(Connection& connection,
                                           const std::vector<std::string>& names) {
  const auto attribute_error = [](const Error& error) {
    return make_error(error.code, "model.inputs.{}: {}", kDataSetKey, error.message);
  };
  ConvertedInputs inputs;
  for (const std::string& name : names) {
    const Result<ClusterClient*> client = connection.get_client();
    if (!client) return attribute_error(client.error());
    if (const Result<void> added = add_data_set(**client, name, inputs); !added)
      return attribute_error(added.error());
  }
  return inputs;
}

Result<void> download_series_indexes(const RemoteRun& run, LoadedJob& job) {
  for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
    if (!input.is_series()) continue;
    Result<std::string> index = run.download_bytes(input.blob().digest());
    RETURN_IF_ERROR(index);
    const Result<std::string> data_set_id = find_data_set_id(run.get_client(), job.job, input);
    RETURN_IF_ERROR(data_set_id);
    BlobReader read_part = std::bind_front(&RemoteRun::download_bytes, run);
    if (!data_set_id->empty())
      read_part = std::bind_front(download_data_set_blob, std::ref(run.get_client()), *data_set_id);
    RETURN_IF_ERROR(add_series_source(*std::move(index), read_part, *data_set_id, job.series));
  }
  return {};
}

void replace_lost_data_sets(ClusterClient& client, LoadedJob& job) {
  if (job.job.data_set_ids().empty()) return;
  const Result<json> list = client.call("GET", "/v1/data-sets");
  if (!list) return;
  std::set<std::string> lost_ids;
  std::vector<std::string> complete_ids;
  for (const json& data_set : list->at("data_sets")) {
    const std::string data_set_id = data_set.at("data_set_id");
    if (data_set.at("state") == "lost") lost_ids.insert(data_set_id);
    if (data_set.at("state") == "complete") complete_ids.push_back(data_set_id);
  }
  for (auto& [index_digest, source] : job.series) {
    if (!lost_ids.contains(source->data_set_id)) continue;
    for (const std::string& data_set_id : complete_ids) {
      const Result<json> status = get_data_set_status(client, data_set_id);
      if (!status || !has_series_index(*status, index_digest)) continue;
      auto replacement = std::make_shared<SeriesSource>(*source);
      replacement->data_set_id = data_set_id;
      source = std::move(replacement);
      break;
    }
  }
}

void assign_data_set_ids(LoadedJob& job) {
  std::set<std::string> ids;
  for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
    if (input.is_series()) ids.insert(job.series.at(input.blob().digest())->data_set_id);
  }
  ids.erase("");
  job.job.mutable_data_set_ids()->Assign(ids.begin(), ids.end());
}

}  // namespace parareal::cli
