// The daemon's LogStore: a LogDatabase on a thread of its own.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "daemon/logger.h"
#include "storage/log_database.h"

namespace parareal {

// Handlers run on `event_loop`.
class ThreadedLogStore final : public LogStore {
 public:
  ThreadedLogStore(boost::asio::io_context& event_loop, Logger& logger, std::filesystem::path path)
      : event_loop_(event_loop), logger_(logger), database_(std::move(path)) {}

  void append_chunks(const std::string& run_id, pb::LogPage page,
                     std::function<void()> handler) override;
  void read_page(const std::string& run_id, pb::LogQuery query,
                 std::function<void(pb::LogPage)> handler) override;
  void list_run_ids(std::function<void(std::vector<std::string>)> handler) override;
  void remove_log(const std::string& run_id) override;

 private:
  // Passes the value of `operation` to `handler`, or logs its error.
  template <typename Operation, typename Handler>
  void post_operation(Operation operation, Handler handler);

  boost::asio::io_context& event_loop_;
  Logger& logger_;
  LogDatabase database_;
  boost::asio::thread_pool thread_{1};
};

}  // namespace parareal
