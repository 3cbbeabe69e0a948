#include "cli/jobs/data_set_import.h"

#include "cli/jobs/data_set_writer.h"
#include "cli/jobs/job_resolver.h"
#include "cli/support/console.h"
#include "cli/support/toml_file.h"
#include "job/data_set_name.h"
#include "job/job_json.h"
#include "job/json_reader.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr size_t kMaxTextSizeBytes = 256;

// A misspelt or misplaced table would otherwise give another grid without an error.
Result<void> check_tables(json document) {
  if (document.contains("continue_from")) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "an import has no continue_from; expected the inputs and the region that define the grid");
  }
  std::erase_if(document.get_ref<json::object_t&>(),
                [](const auto& entry) { return !entry.second.is_object(); });
  for (const char* key : {"cost", "ensemble", "output", "scheme", "tolerances"})
    document.erase(key);
  for (const char* key : {"inputs", "region"}) document["model"].erase(key);
  document.erase("duration");
  document.update({{"steps", 1}, {"slices", 1}});
  RETURN_IF_ERROR(parse_job(document));
  return {};
}

Result<void> check_model_table(json table) {
  const Result<std::vector<std::string>> names = extract_data_set_names(table);
  RETURN_IF_ERROR(names);
  if (names->empty() && !table.value("inputs", json()).empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs {}; expected only inputs with a path, and at least 1",
                    names->empty() ? "is empty" : "names a data set");
}

Result<json> store_inputs(Connection& connection, const fs::path& path, json document,
                          const std::shared_ptr<DataSetWriter>& writer) {
  const json& table = document["model"];
  const std::unique_ptr<ModelRules> rules =
      make_model_rules(table.value("source", table.value("name", json())));
  InputCache cache(connection, writer, /*is_import=*/true);
  LoadedJob job;
  const Result<ConvertedInputs> inputs =
      rules->read_inputs({}, std::nullopt, path.parent_path(), cache, document, job);
  if (!inputs && !job.missing_keys.empty())
    return netcdf::refuse_missing_keys(job.missing_keys, inputs.error());
  RETURN_IF_ERROR(inputs);
  if (!inputs->details.missing_keys.empty())
    return netcdf::refuse_missing_keys(inputs->details.missing_keys, {});
  for (const auto& [digest, values] : inputs->arrays)
    RETURN_IF_ERROR(writer->write_part(digest, std::as_bytes(std::span(*values))));
  for (const auto& [digest, series] : inputs->series)
    RETURN_IF_ERROR(writer->write_part(digest, std::as_bytes(std::span(series->index))));
  Result<json> status = writer->complete_import(describe_data_set(*inputs));
  if (status) (*status)["uploaded_bytes"] = writer->get_uploaded_size_bytes();
  return status;
}

Result<json> import_document(Connection& connection, const fs::path& path, json document,
                             const std::optional<std::string>& name,
                             std::optional<int> copy_count) {
  RETURN_IF_ERROR(apply_file_defaults(path, document));
  JsonReader reader(document, "the job");
  const DataSetOptions options{name.value_or(reader.get_text("name", kMaxTextSizeBytes)),
                               reader.get_text("owner", kMaxTextSizeBytes), copy_count};
  RETURN_IF_ERROR(reader.get_result());
  RETURN_IF_ERROR(check_data_set_name(options.name));
  RETURN_IF_ERROR(check_tables(document));
  RETURN_IF_ERROR(check_model_table(document["model"]));
  const Result<ClusterClient*> client = connection.get_client();
  RETURN_IF_ERROR(client);
  const auto writer = std::make_shared<DataSetWriter>(**client, options);
  Result<json> status = store_inputs(connection, path, std::move(document), writer);
  if (!status && writer->has_started() && status.error().code != ErrorCode::kConflict) {
    print_note(
        fmt::format("note: a repeated import reuses the parts that are stored; `parareal "
                    "input delete {}` frees them",
                    options.name));
  }
  return status;
}

}  // namespace

Result<json> import_data_set(Connection& connection, const fs::path& path,
                             const std::optional<std::string>& name,
                             std::optional<int> copy_count) {
  Result<json> document = read_toml_file(path);
  RETURN_IF_ERROR(document);
  Result<json> status = import_document(connection, path, *std::move(document), name, copy_count);
  if (status) return status;
  return make_error(status.error().code, "{}: {}", path.string(), status.error().message);
}

}  // namespace parareal::cli
