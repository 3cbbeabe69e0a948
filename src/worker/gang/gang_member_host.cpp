#include "worker/gang/gang_member_host.h"

#include <boost/asio/post.hpp>

#include "common/steady_time.h"

namespace parareal {

double GangMemberHost::Member::get_reserved_time_s() const {
  return session ? get_steady_time_s() - start_time_s : 0;
}

GangMemberHost::~GangMemberHost() {
  while (!members_.empty()) stop_member(members_.begin()->first);
}

void GangMemberHost::start_member(GangMemberId member_id, const pb::Job& job) {
  const auto [entry, is_new] = members_.try_emplace(member_id);
  CHECK(is_new, "member_id={} was started twice", member_id);
  if (const Result<void> status = start_session(member_id, job, entry->second); !status) {
    boost::asio::post(services_.event_loop,
                      [this, member_id, error = status.error()] { fail_member(member_id, error); });
  }
}

Result<void> GangMemberHost::start_session(GangMemberId member_id, const pb::Job& job,
                                           Member& member) {
  member.start_time_s = get_steady_time_s();
  auto inputs = find_problem_inputs(services_.store, job.problem());
  RETURN_IF_ERROR(inputs);
  member.inputs = *std::move(inputs);

  pb::WorkerRequest request;
  pb::GangMemberSettings& settings = *request.mutable_start_member();
  *settings.mutable_links() = services_.link_settings;
  settings.set_member_id(member_id);
  settings.set_step_cost_s(job.step_cost_us() * 1e-6 * services_.cost_scale);
  settings.set_cost_mode(job.cost_mode());
  settings.set_solve_timeout_s(job.solve_timeout_s());
  const auto worker = services_.pool.acquire_worker(job, &request);
  RETURN_IF_ERROR(worker);
  member.worker = *worker;

  request.mutable_serve_member();
  const auto session =
      GangSession::start(services_.event_loop, services_.pool, *worker, request,
                         {std::bind_front(&GangMemberHost::handle_message, this, member_id),
                          std::bind_front(&GangMemberHost::fail_member, this, member_id)});
  RETURN_IF_ERROR(session);
  member.session = *session;
  return {};
}

GangMemberHost::Member* GangMemberHost::find_running_member(GangMemberId member_id) {
  const auto entry = members_.find(member_id);
  return entry != members_.end() && entry->second.session ? &entry->second : nullptr;
}

void GangMemberHost::stop_member(GangMemberId member_id) {
  if (const Member* member = find_running_member(member_id)) {
    statistics_.reserved_seconds_total += member->get_reserved_time_s();
    member->worker->get_output().end_capture();
    member->session->end_session();
  }
  members_.erase(member_id);
}

void GangMemberHost::capture_output(GangMemberId member_id, OutputSinkFactory make_sink) {
  if (const Member* member = find_running_member(member_id))
    member->worker->get_output().begin_marked_capture(std::move(make_sink));
}

void GangMemberHost::fail_member(GangMemberId member_id, const Error& error) {
  const auto entry = members_.find(member_id);
  if (entry == members_.end()) return;
  Member& member = entry->second;
  if (member.worker && member.worker->get_provided_input())
    member.inputs.push_back(member.worker->get_provided_input());
  // The store discards a damaged input, which would fail every later member too.
  boost::asio::post(services_.file_executor, [&store = services_.store, inputs = member.inputs] {
    for (const BlobHandle& input : inputs) std::ignore = store.verify(input);
  });
  stop_member(member_id);
  handlers_.handle_failed(member_id, error.message);
}

void GangMemberHost::handle_message(GangMemberId member_id, const pb::GangSessionMessage& message) {
  if (message.has_connection_request()) {
    connect_session(members_.at(member_id).session, message.connection_request());
  } else if (message.has_model_ready()) {
    handlers_.handle_ready(member_id);
  } else if (message.has_tile_start()) {
    handlers_.handle_tile_started(member_id, message.tile_start());
  } else if (message.has_tile_end()) {
    members_.at(member_id).worker->get_output().flush_capture();
    if (message.tile_end().is_finished()) {
      const pb::TileMeasurement& measurement = message.tile_end().measurement();
      statistics_.charged_work_total += measurement.charged_work();
      statistics_.busy_seconds_total += measurement.busy_time_s();
      statistics_.communication_seconds_total += measurement.communication_time_s();
    }
    handlers_.handle_tile_ended(member_id, message.tile_end());
  }
}

void GangMemberHost::accept_connection(GangMemberId member_id, FileDescriptor socket) {
  // Bounds the descriptors that unauthenticated peers can queue for a paused member.
  constexpr size_t kMaxQueuedConnectionCount = 1024;
  const Member* member = find_running_member(member_id);
  if (member == nullptr ||
      member->session->get_queued_packet_count() >= kMaxQueuedConnectionCount) {
    return;
  }
  SessionPacket packet{.descriptor = std::move(socket)};
  packet.message.mutable_connection()->set_is_local(is_local_socket(packet.descriptor));
  member->session->queue_packet(std::move(packet));
}

void GangMemberHost::connect_session(const std::shared_ptr<GangSession>& session,
                                     const pb::GangSessionMessage::ConnectionRequest& request) {
  const pb::GangPeer& peer = request.peer();
  const auto send_answer = [session, request](Result<FileDescriptor> socket) {
    SessionPacket packet;
    pb::GangSessionMessage::Connection& connection = *packet.message.mutable_connection();
    *connection.mutable_request() = request;
    if (socket) {
      connection.set_is_local(is_local_socket(*socket));
      packet.descriptor = *std::move(socket);
    } else {
      connection.set_error(socket.error().message);
    }
    session->queue_packet(std::move(packet));
  };
  if (peer.node_address() != services_.node_address) {
    return services_.transport.connect_to_member(peer.node_address(), peer.member_id(),
                                                 send_answer);
  }
  auto sockets = create_socket_pair(SOCK_SEQPACKET);
  if (!sockets) return send_answer(sockets.error());
  accept_connection(peer.member_id(), std::move((*sockets)[0]));
  send_answer(std::move((*sockets)[1]));
}

GangMemberStatistics GangMemberHost::get_statistics() const {
  GangMemberStatistics statistics = statistics_;
  for (const auto& [member_id, member] : members_) {
    statistics.reserved_seconds_total += member.get_reserved_time_s();
  }
  return statistics;
}

}  // namespace parareal
