// A Transport with its own threads and store, for tests and benchmarks.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <future>
#include <thread>

#include "storage/test_support.h"
#include "transport/credentials.h"
#include "transport/tls_context.h"
#include "transport/transport.h"

namespace parareal {

struct TestCredentials {
  TestCredentials() {
    CHECK(generate_credentials(directory.get_path()), "cannot generate credentials");
  }
  std::unique_ptr<TlsContext> create_context() const {
    return *TlsContext::create(certificate_file, key_file);
  }

  const TemporaryDirectory directory;
  const std::filesystem::path certificate_file = directory.get_path() / kCertificateFileName;
  const std::filesystem::path key_file = directory.get_path() / kKeyFileName;
};

// An io_context on a thread of its own.
class LoopThread {
 public:
  ~LoopThread() { stop_thread(); }

  void start_thread() {
    loop.restart();
    thread_ = std::jthread([this] {
      const auto work_guard = boost::asio::make_work_guard(loop);
      loop.run();
    });
  }
  void stop_thread() {
    loop.stop();
    thread_ = {};
  }

  boost::asio::io_context loop;

 private:
  std::jthread thread_;
};

class TestPeer : public TestStore {
 public:
  // Port 0 selects a free port on the loopback interface.
  explicit TestPeer(const TestCredentials& credentials, TransportOptions options = {},
                    uint16_t port = 0)
      : tls_context_(credentials.create_context()),
        context_{*tls_context_, *store, std::move(options), make_handlers()},
        transport_(*Transport::create(event_thread.loop, transfer_thread.loop, {"127.0.0.1", port},
                                      context_)),
        port_(transport_->get_port()) {
    context_.options.advertised_address = get_address();
    event_thread.start_thread();
    transfer_thread.start_thread();
  }
  ~TestPeer() {
    event_thread.stop_thread();
    transfer_thread.stop_thread();
  }

  uint16_t get_port() const { return port_; }
  std::string get_address() const { return format_address({"127.0.0.1", port_}); }
  const TransportStatistics& get_statistics() const { return context_.statistics; }

  void send_message(const std::string& address, const std::string& message) {
    boost::asio::post(event_thread.loop, [=, this] { transport_->send_message(address, message); });
  }
  void send_bulk_probe(const std::string& address, const std::string& message) {
    boost::asio::post(event_thread.loop,
                      [=, this] { transport_->send_bulk_probe(address, message); });
  }
  void send_blob(const std::string& address, const BlobHandle& blob) {
    boost::asio::post(event_thread.loop, [=, this] { transport_->send_blob(address, blob); });
  }
  std::optional<double> measure_round_trip_s() {
    std::packaged_task task([this] { return transport_->measure_round_trip_s(); });
    auto result = task.get_future();
    boost::asio::post(event_thread.loop, [task = std::move(task)]() mutable { task(); });
    return result.get();
  }

  Recorder<std::string> messages;
  Recorder<Digest> received_digests;
  Recorder<std::string> warnings;
  LoopThread event_thread;
  LoopThread transfer_thread;

 private:
  TransportHandlers make_handlers() {
    return {[this](std::string_view message) { messages.add_value(std::string(message)); },
            [this](const BlobHandle& blob) {
              if (store->publish({blob})) received_digests.add_value(blob->digest);
            },
            [this](LogLevel level, std::string_view message) {
              if (level >= LogLevel::kWarning) warnings.add_value(std::string(message));
            }};
  }

  const std::unique_ptr<TlsContext> tls_context_;
  LinkContext context_;
  const std::unique_ptr<Transport> transport_;
  const uint16_t port_;
};

}  // namespace parareal
