#include "daemon/model_monitor.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <ranges>

#include "worker/process/worker_pool.h"

namespace parareal {
namespace {

// In heartbeat intervals.
constexpr int kMinRetryIntervalCount = 2;
constexpr int kMaxRetryIntervalCount = 60;

bool is_complete(const Result<ModelIdentity>& identity) {
  return identity && !identity->has_missing_files;
}

}  // namespace

ModelMonitor::ModelMonitor(const boost::asio::any_io_executor& executor, WorkerCommand command,
                           Logger& logger, std::function<void()> handle_change)
    : command_(std::move(command)),
      logger_(logger),
      handle_change_(std::move(handle_change)),
      retry_timer_(executor) {
  boost::asio::io_context io_context;
  identify_models(io_context.get_executor(), [] {});
  io_context.run();
  initial_ids_ = list_model_ids();
  schedule_retry();
}

std::vector<std::string> ModelMonitor::list_model_ids() const {
  std::vector<std::string> ids;
  for (const auto& [name, identity] : identities_) {
    if (identity) ids.insert(ids.end(), identity->model_ids.begin(), identity->model_ids.end());
  }
  // A later identification may have taken a solver's temporary file for a mounted one.
  for (const std::string& id : initial_ids_) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  return ids;
}

std::vector<std::string> ModelMonitor::list_incomplete_names() const {
  std::vector<std::string> names;
  if (elapsed_interval_count_ >= kMountTimeoutIntervalCount) return names;
  for (const auto& [name, identity] : identities_) {
    if (!is_complete(identity)) names.push_back(name);
  }
  return names;
}

void ModelMonitor::identify_models(const boost::asio::any_io_executor& executor,
                                   const std::function<void()>& handle_end) {
  // A model directory without plug-ins may itself be a mount point.
  const bool accepts_new_names = identities_.size() <= 1;
  const auto known_names = std::views::keys(identities_);
  for (const std::string& name :
       accepts_new_names ? list_model_names(command_.model_directory)
                         : std::vector<std::string>(known_names.begin(), known_names.end())) {
    const auto entry = identities_.find(name);
    if (entry != identities_.end() && is_complete(entry->second)) continue;
    ++pending_count_;
    query_model_identity(executor, command_, name,
                         [this, name, handle_end](const Result<ModelIdentity>& identity) {
                           store_identity(name, identity);
                           if (--pending_count_ == 0) handle_end();
                         });
  }
  if (pending_count_ == 0 && accepts_new_names) handle_end();
}

void ModelMonitor::store_identity(const std::string& name, const Result<ModelIdentity>& identity) {
  if (identity) {
    identities_.insert_or_assign(name, identity);
  } else if (identities_.emplace(name, identity).second) {
    logger_.write_log(LogLevel::kError,
                      fmt::format("model {} is unusable: {}", name, identity.error().message));
  }
}

void ModelMonitor::schedule_retry() {
  const int interval_count =
      std::clamp(elapsed_interval_count_ / 4, kMinRetryIntervalCount, kMaxRetryIntervalCount);
  retry_timer_.expires_after(interval_count * command_.heartbeat_interval);
  retry_timer_.async_wait([this, interval_count](boost::system::error_code error) {
    if (error) return;
    const auto handle_end = [this, ids = list_model_ids(), names = list_incomplete_names()] {
      if (ids != list_model_ids() || names != list_incomplete_names()) {
        logger_.write_log(LogLevel::kInfo,
                          fmt::format("models={}", fmt::join(list_model_ids(), ",")));
        handle_change_();
      }
      schedule_retry();
    };
    elapsed_interval_count_ += interval_count;
    identify_models(retry_timer_.get_executor(), handle_end);
  });
}

}  // namespace parareal
