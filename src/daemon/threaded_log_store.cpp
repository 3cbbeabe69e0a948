#include "daemon/threaded_log_store.h"

#include <boost/asio/post.hpp>

namespace parareal {

template <typename Operation, typename Handler>
void ThreadedLogStore::post_operation(Operation operation, Handler handler) {
  boost::asio::post(thread_, [this, operation = std::move(operation),
                              handler = std::move(handler)]() mutable {
    auto result = operation();
    if (!result) {
      logger_.write_log(LogLevel::kWarning, "cannot use the runs' logs: " + result.error().message);
    } else if constexpr (std::is_same_v<decltype(result), Result<void>>) {
      boost::asio::post(event_loop_, std::move(handler));
    } else {
      boost::asio::post(event_loop_, std::bind_front(std::move(handler), *std::move(result)));
    }
  });
}

void ThreadedLogStore::append_chunks(const std::string& run_id, pb::LogPage page,
                                     std::function<void()> handler) {
  post_operation(
      [this, run_id, page = std::move(page)] { return database_.append_chunks(run_id, page); },
      std::move(handler));
}

void ThreadedLogStore::read_page(const std::string& run_id, pb::LogQuery query,
                                 std::function<void(pb::LogPage)> handler) {
  post_operation(
      [this, run_id, query = std::move(query)] { return database_.read_page(run_id, query); },
      std::move(handler));
}

void ThreadedLogStore::list_run_ids(std::function<void(std::vector<std::string>)> handler) {
  post_operation([this] { return database_.list_run_ids(); }, std::move(handler));
}

void ThreadedLogStore::remove_log(const std::string& run_id) {
  post_operation([this, run_id] { return database_.remove_log(run_id); }, [] {});
}

}  // namespace parareal
