// Runs this node's gang members, and connects workers to members on any node.
#pragma once

#include <functional>
#include <map>

#include "protocol/core/gang_environment.h"
#include "transport/transport.h"
#include "worker/gang/gang_session.h"

namespace parareal {

struct GangServices {
  boost::asio::any_io_executor event_loop;
  boost::asio::any_io_executor file_executor;
  BlobStore& store;
  WorkerPool& pool;
  Transport& transport;
  std::string node_address;
  pb::GangLinkSettings link_settings;
  double cost_scale = 1;
};

struct GangMemberStatistics {
  double reserved_seconds_total = 0;
  // These cover finished tasks only.
  double charged_work_total = 0;
  double busy_seconds_total = 0;
  double communication_seconds_total = 0;
};

// Use it on the event loop only.
class GangMemberHost {
 public:
  // Never called from within a member function, or for a stopped member.
  struct Handlers {
    std::function<void(GangMemberId member_id, const std::string& message)> handle_failed;
    std::function<void(GangMemberId member_id, const pb::Task& task)> handle_tile_started;
    std::function<void(GangMemberId member_id, const pb::GangSessionMessage::TileEnd& end)>
        handle_tile_ended;
    std::function<void(GangMemberId member_id)> handle_ready;
  };

  GangMemberHost(GangServices services, Handlers handlers)
      : services_(std::move(services)), handlers_(std::move(handlers)) {}
  ~GangMemberHost();

  // See GangEnvironment.
  void start_member(GangMemberId member_id, const pb::Job& job);
  void stop_member(GangMemberId member_id);
  // Until the member stops.
  void capture_output(GangMemberId member_id, OutputSinkFactory make_sink);

  // Passes a connection to its member, or closes it.
  void accept_connection(GangMemberId member_id, FileDescriptor socket);
  // Answers a member's or a driver's `request` on its `session`.
  void connect_session(const std::shared_ptr<GangSession>& session,
                       const pb::GangSessionMessage::ConnectionRequest& request);

  GangMemberStatistics get_statistics() const;

 private:
  struct Member {
    std::shared_ptr<GangSession> session;  // Null if it could not be started.
    std::shared_ptr<WorkerProcess> worker;
    std::vector<BlobHandle> inputs;
    double start_time_s = 0;

    double get_reserved_time_s() const;
  };

  Result<void> start_session(GangMemberId member_id, const pb::Job& job, Member& member);
  Member* find_running_member(GangMemberId member_id);
  void handle_message(GangMemberId member_id, const pb::GangSessionMessage& message);
  void fail_member(GangMemberId member_id, const Error& error);

  const GangServices services_;
  const Handlers handlers_;
  std::map<GangMemberId, Member> members_;
  GangMemberStatistics statistics_;  // Without the reserved time of `members_`.
};

}  // namespace parareal
