#include "cli/jobs/temporary_data_sets.h"

#include <random>

#include "cli/jobs/data_set_inputs.h"
#include "cli/jobs/data_set_writer.h"
#include "job/job_json.h"
#include "job/own_parts.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// The series of `job` that are in no data set.
ConvertedInputs select_own_series(const LoadedJob& job) {
  ConvertedInputs inputs;
  for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
    if (!input.is_series()) continue;
    const auto& source = job.series.at(input.blob().digest());
    if (!source->data_set_id.empty()) continue;
    inputs.series[input.blob().digest()] = source;
    inputs.entries[input.name()] = format_job(job.job)["model"]["inputs"][input.name()];
  }
  return inputs;
}

Result<std::string> import_series(ClusterClient& client, const std::string& owner,
                                  const ConvertedInputs& inputs) {
  std::random_device device;
  DataSetWriter writer(client, {.name = fmt::format("job-{:08x}{:08x}", device(), device()),
                                .owner = owner,
                                .is_temporary = true});
  for (const auto& [index_digest, series] : inputs.series) {
    RETURN_IF_ERROR(writer.write_part(index_digest, std::as_bytes(std::span(series->index))));
    for (const auto& [digest, size_bytes] : series->part_sizes_bytes) {
      const Result<std::string> bytes = series->read_part(digest);
      RETURN_IF_ERROR(bytes);
      RETURN_IF_ERROR(writer.write_part(digest, std::as_bytes(std::span(*bytes))));
    }
  }
  const Result<json> status = writer.complete_import({{"inputs", inputs.entries}});
  RETURN_IF_ERROR(status);
  return status->at("data_set_id").get<std::string>();
}

}  // namespace

bool needs_temporary_data_set(const LoadedJob& job) {
  size_t part_count = 0;
  for (const ConvertedInputs inputs = select_own_series(job);
       const auto& [index_digest, series] : inputs.series) {
    part_count += series->part_sizes_bytes.size();
  }
  return !check_own_parts(job.job, part_count);
}

Result<std::vector<std::string>> import_temporary_data_sets(ClusterClient& client,
                                                            std::span<LoadedJob> jobs) {
  std::map<json, std::string> ids_by_entries;
  std::vector<std::string> new_ids;
  for (LoadedJob& job : jobs) {
    if (!needs_temporary_data_set(job)) continue;
    const ConvertedInputs inputs = select_own_series(job);
    std::string& data_set_id = ids_by_entries[inputs.entries];
    if (data_set_id.empty()) {
      const Result<std::string> new_id = import_series(client, job.job.owner(), inputs);
      if (!new_id) return job.attribute_error(new_id.error());
      data_set_id = new_ids.emplace_back(*new_id);
    }
    for (const auto& [index_digest, series] : inputs.series) {
      const auto stored_series = std::make_shared<SeriesSource>(*series);
      stored_series->data_set_id = data_set_id;
      job.series[index_digest] = stored_series;
    }
    assign_data_set_ids(job);
  }
  return new_ids;
}

void delete_unused_data_sets(ClusterClient& client, const std::vector<std::string>& data_set_ids) {
  for (const std::string& data_set_id : data_set_ids)
    std::ignore = client.call("DELETE", "/v1/data-sets/" + data_set_id);
}

}  // namespace parareal::cli
