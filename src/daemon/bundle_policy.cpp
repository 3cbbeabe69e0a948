#include "daemon/bundle_policy.h"

#include "host/isolation.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/scheme_parameters.h"

namespace parareal {

BundlePolicy::BundlePolicy(const DaemonConfig& config)
    : node_name_(config.node.name),
      allows_job_code_(config.allows_job_code),
      isolation_(config.isolation),
      isolation_support_(check_isolation(isolation_)) {}

Result<void> BundlePolicy::check_origin(bool is_registered) const {
  if (!isolation_support_) {
    return make_error(ErrorCode::kInvalidArgument, "node {} runs only the built-in model: {}",
                      node_name_, isolation_support_.error().message);
  }
  if (is_registered || allows_job_code_) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "node {} has allow_job_code=false, so it runs only the models that an operator "
                    "has put in a node's model_directory",
                    node_name_);
}

bool BundlePolicy::allows_bundle(const pb::ModelBundle& bundle) const {
  return bundle.isolation() == isolation_ && check_origin(bundle.is_registered());
}

std::vector<std::string> BundlePolicy::list_runtimes() const {
  std::vector<std::string> runtimes;
  pb::Problem problem;
  problem.mutable_scheme()->set_version(kSchemeVersion);
  pb::ModelBundle& bundle = *problem.mutable_model()->mutable_bundle();
  bundle.set_isolation(isolation_);
  for (const bool is_registered : {true, false}) {
    bundle.set_is_registered(is_registered);
    if (allows_bundle(bundle)) runtimes.push_back(get_bundle_runtime(problem));
  }
  return runtimes;
}

}  // namespace parareal
