// A model whose code runs only in host processes.
#pragma once

#include <memory>

#include "host/isolation.h"
#include "scheme/model/model_proxy.h"

namespace parareal {

// Returns a table for ModelInstance::create, which must outlive its instances. Each instance has a
// host process of its own, so any number may be used concurrently, also after a fork. Fails with
// kInvalidArgument if the model does not load, and with kUnavailable if no host can be started.
Result<std::unique_ptr<ModelProxy>> load_hosted_model(ModelImage image);

}  // namespace parareal
