#include "cli/jobs/job_bundle.h"

#include <algorithm>
#include <climits>
#include <mutex>

#include "bundle/bundle_cache.h"
#include "bundle/model_directory.h"
#include "bundle/packing/bundle_builder.h"
#include "cli/client/connection.h"
#include "job/bundle_json.h"
#include "protocol/placement/cpu_classes.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// Asks once per process, so that all jobs of a command get one answer. Adds the key node_url.
Result<json> get_cached_document(Connection& connection, const std::string& target) {
  static std::map<std::string, json> documents;
  if (documents.contains(target)) return documents.at(target);
  const Result<ClusterClient*> client = connection.get_client();
  RETURN_IF_ERROR(client);
  RETURN_IF_ERROR((*client)->retry_on_nodes([&](const std::string& url) -> Result<void> {
    Result<json> document = (*client)->call_node(url, "GET", target);
    RETURN_IF_ERROR(document);
    (documents[target] = *std::move(document))["node_url"] = url;
    return {};
  }));
  return documents.at(target);
}

// Returns whether some node runs uploaded code, and sets job.validating_urls.
Result<bool> find_validating_nodes(LoadedJob& job) {
  if (job.validating_cluster == nullptr) return true;
  const Result<json> cluster = get_cached_document(*job.validating_cluster, "/v1/cluster");
  RETURN_IF_ERROR(cluster);
  bool has_refusing_node = false;
  std::vector<std::string> urls;
  for (const json& node : cluster->at("nodes")) {
    if (node.at("mode") == "removed") continue;
    if (node.value("allow_job_code", false)) {
      urls.push_back(node.at("api_url"));
    } else {
      has_refusing_node = true;
    }
  }
  if (has_refusing_node && job.validating_urls.empty()) job.validating_urls = urls;
  return !urls.empty();
}

Result<void> use_source(const fs::path& source, const std::string& model_name, json& document,
                        LoadedJob& job) {
  const Result<std::shared_ptr<const PackedBundle>> packed = pack_model(source, model_name);
  RETURN_IF_ERROR(packed);
  job.packed_bundle = *packed;
  const Bundle& bundle = job.packed_bundle->get_bundle();
  document["model"]["name"] = bundle.settings.model_name;
  document[kModelBundleKey] = format_model_bundle(bundle.digest, bundle.manifest_digest);
  return {};
}

Result<void> find_named_model(const std::string& name, json& document, LoadedJob& job,
                              std::vector<std::string>& warnings) {
  const Result<fs::path> source = find_model_source(get_default_model_directory(), name);
  if (!source && (source.error().code != ErrorCode::kNotFound || job.validating_cluster == nullptr))
    return source.error();
  if (source) {
    RETURN_IF_ERROR(use_source(*source, name, document, job));
    const Result<bool> allows_job_code = find_validating_nodes(job);
    RETURN_IF_ERROR(allows_job_code);
    if (*allows_job_code) return {};
  }
  const Result<json> registered =
      get_cached_document(*job.validating_cluster, "/v1/models/" + escape_url_component(name));
  if (!registered && source) {
    return make_error(registered.error().code,
                      "no node runs {}, which needs allow_job_code=true, and {}", source->string(),
                      registered.error().message);
  }
  RETURN_IF_ERROR(registered);
  if (source && document[kModelBundleKey].at("sha256") != registered->at("sha256")) {
    warnings.push_back(
        fmt::format("no node has allow_job_code=true, so the job runs the registered "
                    "model {}, whose files or libraries differ from those of {}",
                    name, source->string()));
  }
  document[kModelBundleKey] = {{"sha256", registered->at("sha256")}};
  // A node with other libraries would give another digest.
  job.validating_urls = {registered->at("node_url").get<std::string>()};
  return {};
}

// Whether it is certain that neither the client's model directory nor a node has that model.
bool is_unknown_model(const std::string& name, const LoadedJob& job) {
  if (std::ranges::count(list_model_names(get_default_model_directory()), name) > 0) return false;
  if (job.validating_cluster == nullptr) return true;
  const Result<json> cluster = get_cached_document(*job.validating_cluster, "/v1/cluster");
  return cluster && std::ranges::none_of(cluster->at("nodes"), [&](const json& node) {
           return node.at("mode") != "removed" &&
                  std::ranges::count(node.value("models", std::vector<std::string>()), name) > 0;
         });
}

// A restart file has only the digest of its bundle. A model of the same name supplies the blobs if
// it has that digest. Otherwise a node must still have them.
Result<void> find_restart_bundle(const LoadedJob& earlier_job, json& document, LoadedJob& job) {
  const pb::ModelSpecification& model = earlier_job.get_problem().model();
  const std::string digest = format_hex(model.bundle().digest());
  json named_document;
  LoadedJob named_job;
  named_job.validating_cluster = job.validating_cluster;
  std::vector<std::string> warnings;
  if (find_named_model(model.name(), named_document, named_job, warnings) &&
      named_document[kModelBundleKey].at("sha256") == digest) {
    document[kModelBundleKey] = named_document[kModelBundleKey];
    job.packed_bundle = named_job.packed_bundle;
    job.validating_urls = named_job.validating_urls;
  } else if (job.validating_cluster == nullptr) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} holds no model, and the model directory has no {} with its bundle's "
                      "sha256={}; give the model's files in model.source",
                      earlier_job.source, model.name(), digest);
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<const PackedBundle>> pack_model(const fs::path& source,
                                                       const std::string& model_name,
                                                       const std::string& command_program) {
  static std::mutex mutex;
  static std::map<std::tuple<fs::path, std::string, std::string>,
                  std::shared_ptr<const PackedBundle>>
      bundles;
  const std::lock_guard lock(mutex);
  std::shared_ptr<const PackedBundle>& bundle =
      bundles[{fs::absolute(source), model_name, command_program}];
  if (bundle) return bundle;
  const Result<fs::path> cache_directory = get_user_cache_directory();
  RETURN_IF_ERROR(cache_directory);
  Result<PackedBundle> packed =
      create_bundle({source, model_name, *cache_directory, command_program});
  RETURN_IF_ERROR(packed);
  return bundle = std::make_shared<const PackedBundle>(*std::move(packed));
}

Result<void> read_model_source(json& document, const fs::path& job_directory, LoadedJob& job) {
  // Any other value is a parameter of the model.
  if (!document["model"].value("source", json()).is_string()) return {};
  JsonReader reader(document, "the job");
  if (document.contains(kModelBundleKey))
    reader.refuse_value(kModelBundleKey, "no such key, since the job has model.source");
  JsonReader table = reader.get_object("model");
  const std::string source = table.get_text("source", PATH_MAX);
  if (source.empty()) table.refuse_value("source", "the path of a model's file or directory");
  const std::string name = table.get_text("name", NAME_MAX, "");
  RETURN_IF_ERROR(reader.get_result());
  document["model"].erase("source");
  return use_source(job_directory / source, name, document, job);
}

Result<void> choose_model_bundle(const json& given_document, json& document,
                                 const std::optional<LoadedJob>& earlier_job, LoadedJob& job,
                                 std::vector<std::string>& warnings) {
  const json name = document["model"].value("name", json(kBuiltInModelName));
  // parse_job and inherit_model refuse an invalid name.
  if (!name.is_string() || name == kBuiltInModelName ||
      (earlier_job && name != earlier_job->get_problem().model().name())) {
    return {};
  }
  const pb::ModelBundle earlier_bundle =
      earlier_job ? earlier_job->get_problem().model().bundle() : pb::ModelBundle();
  const bool has_earlier_bundle = !earlier_bundle.digest().empty();
  if (!document.contains(kModelBundleKey) &&
      !(earlier_job && has_earlier_bundle && earlier_job->part_source)) {
    if (earlier_job && has_earlier_bundle && !given_document.at("model").contains("name")) {
      RETURN_IF_ERROR(find_restart_bundle(*earlier_job, document, job));
    } else {
      const Result<void> found = find_named_model(name, document, job, warnings);
      if (!found && (!has_earlier_bundle || !is_unknown_model(name, job))) return found;
    }
  }
  if (has_earlier_bundle) document.emplace(kModelBundleKey, format_model_bundle(earlier_bundle));
  if (const json::json_pointer digest = json::json_pointer() / kModelBundleKey / "sha256";
      earlier_job && has_earlier_bundle && document.contains(digest) &&
      document[digest] != format_hex(earlier_bundle.digest())) {
    warnings.push_back(
        fmt::format("the model's files or libraries differ from those of {}, which "
                    "this job continues",
                    earlier_job->source));
  }
  const Result<bool> allows_job_code = find_validating_nodes(job);
  RETURN_IF_ERROR(allows_job_code);
  // A node then needs only the digest, to compare it with its registered model's.
  if (*allows_job_code) return {};
  job.packed_bundle.reset();
  if (earlier_job && !earlier_job->bundle_run_id.empty() && has_earlier_bundle &&
      document[kModelBundleKey].is_object()) {
    document[kModelBundleKey].emplace("run_id", earlier_job->bundle_run_id);
  }
  return {};
}

Result<void> select_nodes_of_cpu_class(LoadedJob& job) {
  const pb::Problem& problem = job.get_problem();
  if (job.validating_cluster == nullptr || has_proved_model(problem) || has_command_model(problem))
    return {};
  const Result<json> cluster = get_cached_document(*job.validating_cluster, "/v1/cluster");
  RETURN_IF_ERROR(cluster);
  std::map<std::string, int64_t> slot_counts;
  std::map<std::string, std::vector<std::string>> urls_by_class;
  for (const json& node : cluster->at("nodes")) {
    if (!node.at("alive") || node.at("mode") == "removed") continue;
    const std::string cpu_class = node.at("cpu_class");
    const std::string url = node.at("api_url");
    if (node.at("mode") == "active") slot_counts[cpu_class] += node.at("solve_slots").get<int>();
    if (node.at("role") == "storage" &&
        (job.validating_urls.empty() || std::ranges::count(job.validating_urls, url) > 0)) {
      urls_by_class[cpu_class].push_back(url);
    }
  }
  const auto urls = urls_by_class.find(
      problem.cpu_class().empty() ? find_largest_cpu_class(slot_counts) : problem.cpu_class());
  if (urls_by_class.size() > 1 && urls != urls_by_class.end()) job.validating_urls = urls->second;
  return {};
}

}  // namespace parareal::cli
