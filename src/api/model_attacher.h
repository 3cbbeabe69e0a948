// Gives a bundle to a plug-in run that an earlier release stored without one.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "api/backend.h"

namespace parareal::api {

// A bundle is attached only once it has reproduced the run's last saved slice on this node. A
// queued run has computed nothing, so any bundle of its model's name may start it.
class ModelAttacher {
 public:
  explicit ModelAttacher(Backend& backend) : backend_(backend) {}

  // The first call starts an attempt. Returns nothing while it lasts, and then its outcome, once.
  std::optional<Result<pb::RunStatus>> poll_attachment(const std::string& run_id,
                                                       const pb::ModelBundle& bundle);

 private:
  Backend& backend_;
  // By run ID and serialized bundle.
  std::map<std::string, std::optional<Result<pb::RunStatus>>> outcomes_;
};

}  // namespace parareal::api
