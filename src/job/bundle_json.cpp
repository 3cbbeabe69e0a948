#include "job/bundle_json.h"

#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

constexpr size_t kMaxRunIdSizeBytes = 64;

}  // namespace

void read_model_bundle(JsonReader& parent, pb::ModelSpecification& model) {
  if (parent.get_value(kModelBundleKey) == nullptr) return;
  // The scheme trusts a model of that name without probing it.
  if (model.name() == kBuiltInModelName) {
    return parent.refuse_value(
        kModelBundleKey, fmt::format("no such key, since model.name={} is built in", model.name()));
  }
  JsonReader table = parent.get_object(kModelBundleKey);
  pb::ModelBundle& bundle = *model.mutable_bundle();
  bundle.set_digest(table.get_digest("sha256"));
  if (table.get_value("manifest_sha256") != nullptr)
    bundle.mutable_blobs()->mutable_root()->set_digest(table.get_digest("manifest_sha256"));
  bundle.set_source_run_id(table.get_text("run_id", kMaxRunIdSizeBytes, ""));
  table.refuse_unread_keys();
}

nlohmann::json format_model_bundle(const Digest& digest, const Digest& manifest_digest) {
  nlohmann::json table{{"sha256", format_hex(digest)}};
  if (!manifest_digest.empty()) table["manifest_sha256"] = format_hex(manifest_digest);
  return table;
}

nlohmann::json format_model_bundle(const pb::ModelBundle& bundle) {
  nlohmann::json table = format_model_bundle(bundle.digest(), bundle.blobs().root().digest());
  if (!bundle.source_run_id().empty()) table["run_id"] = bundle.source_run_id();
  return table;
}

nlohmann::json format_bundle_status(const pb::ModelBundle& bundle) {
  return {{"bundle_sha256", format_hex(bundle.digest())},
          {"isolation", get_choice_name(kIsolationNames, bundle.isolation())}};
}

}  // namespace parareal
