// Identifies a node's models at its start, and again while their files may await a mount.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <string>

#include "daemon/logger.h"
#include "worker/model_queries.h"

namespace parareal {

// Use it on `executor` only.
class ModelMonitor {
 public:
  // Blocks until each model has been tried once. `handle_change` runs on `executor`.
  ModelMonitor(const boost::asio::any_io_executor& executor, WorkerCommand command, Logger& logger,
               std::function<void()> handle_change);

  std::vector<std::string> list_model_ids() const;
  // Empty once the node has run for so long that no mount is expected any more.
  std::vector<std::string> list_incomplete_names() const;

 private:
  void identify_models(const boost::asio::any_io_executor& executor,
                       const std::function<void()>& handle_end);
  void store_identity(const std::string& name, const Result<ModelIdentity>& identity);
  void schedule_retry();

  const WorkerCommand command_;
  Logger& logger_;
  const std::function<void()> handle_change_;
  boost::asio::steady_timer retry_timer_;
  std::map<std::string, Result<ModelIdentity>> identities_;
  std::vector<std::string> initial_ids_;
  int pending_count_ = 0;
  int elapsed_interval_count_ = 0;
};

}  // namespace parareal
