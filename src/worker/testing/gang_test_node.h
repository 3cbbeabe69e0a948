// A node's gang data plane, with real workers and sockets, for tests and benchmarks.
#pragma once

#include "transport/test_peer.h"
#include "worker/gang/gang_attempt_host.h"

namespace parareal {

// With AddressSanitizer, three workers exceed the default limit, which would end the idle ones.
inline constexpr int64_t kTestPoolSizeBytes = int64_t{4} << 30;

struct GangTestNodeOptions {
  WorkerCommand command;
  std::chrono::microseconds heartbeat_interval = std::chrono::seconds(1);
  double cost_scale = 1;
};

// Destroy it while both loops are stopped, and do not run them again.
class GangTestNode : public TestStore, private Transport {
 public:
  GangTestNode(boost::asio::io_context& event_loop, boost::asio::io_context& file_loop,
               const TestCredentials& credentials, const GangTestNodeOptions& options)
      : pool(event_loop.get_executor(), *store,
             {.command = options.command, .max_resident_size_bytes = kTestPoolSizeBytes}),
        tls_context_(credentials.create_context()),
        context_{*tls_context_, *store, {}, make_transport_handlers()},
        transport_(*Transport::create(event_loop, file_loop, {"127.0.0.1", 0}, context_)) {
    GangServices services{
        event_loop.get_executor(), file_loop.get_executor(), *store, pool, *this, get_address(), {},
        options.cost_scale};
    services.link_settings.set_certificate_file(credentials.certificate_file);
    services.link_settings.set_key_file(credentials.key_file);
    services.link_settings.set_heartbeat_interval_us(options.heartbeat_interval.count());
    const auto ignore_event = [](auto&&...) {};
    members.emplace(
        services,
        GangMemberHost::Handlers{
            [this](GangMemberId member_id, auto&&) { failed_member_ids.push_back(member_id); },
            ignore_event, ignore_event,
            [this](GangMemberId member_id) { ready_member_ids.push_back(member_id); }});
    attempts.emplace(services, *members,
                     GangAttemptHost::Handlers{std::bind_front(&GangTestNode::record_result, this),
                                               [this](GangAttemptId, const GangFailure& failure) {
                                                 failures.push_back(failure);
                                               },
                                               [this](GangAttemptId, const GangActivity& activity) {
                                                 activities.push_back(activity);
                                               }});
  }

  uint16_t get_port() const final { return transport_->get_port(); }
  std::string get_address() const { return format_address({"127.0.0.1", get_port()}); }

  WorkerPool pool;
  std::optional<GangMemberHost> members;
  std::optional<GangAttemptHost> attempts;
  std::vector<pb::TaskResult> results;
  std::vector<GangTiming> timings;
  std::vector<GangFailure> failures;
  std::vector<GangActivity> activities;
  std::vector<GangMemberId> ready_member_ids;
  std::vector<GangMemberId> failed_member_ids;
  // If set, it replaces each socket that this node opens to another one.
  std::function<FileDescriptor(FileDescriptor socket)> intercept_socket;

 private:
  TransportHandlers make_transport_handlers() {
    const auto ignore_event = [](auto&&...) {};
    return {ignore_event, ignore_event, ignore_event,
            [this](uint64_t member_id, FileDescriptor socket) {
              members->accept_connection(member_id, std::move(socket));
            }};
  }

  void record_result(GangAttemptId, const pb::TaskResult& result, const GangTiming& timing) {
    results.push_back(result);
    timings.push_back(timing);
  }

  void send_message(const std::string&, std::string_view) override {}
  void send_bulk_probe(const std::string&, std::string) override {}
  std::optional<double> measure_round_trip_s() const override { return std::nullopt; }
  void send_blob(const std::string&, BlobHandle) override {}
  void connect_to_member(const std::string& address, uint64_t member_id,
                         SocketHandler handle_socket) override {
    transport_->connect_to_member(address, member_id, [=, this](Result<FileDescriptor> socket) {
      if (socket && intercept_socket) socket = intercept_socket(*std::move(socket));
      handle_socket(std::move(socket));
    });
  }

  const std::unique_ptr<TlsContext> tls_context_;
  LinkContext context_;
  const std::unique_ptr<Transport> transport_;
};

}  // namespace parareal
