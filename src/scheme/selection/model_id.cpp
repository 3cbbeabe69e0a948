#include "scheme/selection/model_id.h"

#include "common/digest.h"
#include "scheme/selection/scheme_parameters.h"

namespace parareal {
namespace {

// An ID without a scheme, as stored rosters hold it, has this version.
constexpr int kImplicitSchemeVersion = 4;
constexpr std::string_view kRuntimePrefix = "bundle/";
constexpr char kRuntimeSeparator = '|';

std::string format_model_id(std::string_view name, std::string_view version,
                            std::string_view coarse_version, int scheme_version) {
  std::string model_id = fmt::format("{}@{}", name, version);
  if (!coarse_version.empty()) model_id += fmt::format("/coarse={}", coarse_version);
  if (scheme_version != kImplicitSchemeVersion)
    model_id += fmt::format("/scheme={}", scheme_version);
  return model_id;
}

}  // namespace

std::string get_coarse_version(const PararealModel& model) {
  // The table of ABI version 1 ends before this member.
  return model.abi_version >= 2 && model.coarse_version != nullptr ? model.coarse_version : "";
}

std::string get_declared_coarse_version(const pb::Problem& problem) {
  const std::string& version = problem.model().coarse_version();
  return version.substr(0, version.rfind(kFileDigestPrefix));
}

std::string get_model_id(const PararealModel& model) {
  return format_model_id(model.name, model.version, get_coarse_version(model), kSchemeVersion);
}

std::string get_model_id(const pb::Problem& problem) {
  const pb::ModelSpecification& model = problem.model();
  if (model.has_bundle()) {
    return fmt::format("{}{}{}@{}", get_bundle_runtime(problem), kRuntimeSeparator, model.name(),
                       format_hex(model.bundle().digest()));
  }
  return format_model_id(model.name(), model.version(), model.coarse_version(),
                         problem.scheme().version());
}

std::string get_bundle_runtime(const pb::Problem& problem) {
  const pb::ModelBundle& bundle = problem.model().bundle();
  return fmt::format("{}{}/isolation={}/scheme={}", kRuntimePrefix,
                     bundle.is_registered() ? "registered" : "uploaded",
                     kIsolationNames[bundle.isolation() == pb::ISOLATION_NONE],
                     problem.scheme().version());
}

std::string_view extract_bundle_runtime(std::string_view model_id) {
  if (!model_id.starts_with(kRuntimePrefix)) return {};
  return model_id.substr(0, model_id.find(kRuntimeSeparator));
}

bool is_uploaded_runtime(std::string_view runtime) {
  return runtime.starts_with(fmt::format("{}uploaded/", kRuntimePrefix));
}

bool has_model_name(const std::string& model_id, const std::string& name) {
  return model_id.starts_with(name + "@");
}

}  // namespace parareal
