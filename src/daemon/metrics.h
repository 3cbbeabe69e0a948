// The Prometheus samples of storage, transport, workers and the process.
#pragma once

#include <vector>

#include "api/backend.h"
#include "daemon/node_host.h"

namespace parareal {

std::vector<api::Metric> collect_metrics(const NodeConfig& config, const NodeServices& services,
                                         const TransportStatistics& transport,
                                         const NodeHost& host);

}  // namespace parareal
