#include "worker/gang/gang_session.h"

namespace parareal {
namespace {

namespace asio = boost::asio;

// A model notices the end only between its phases, and until then uses a core without a solve slot.
constexpr std::chrono::milliseconds kTerminationTimeout{1000};

}  // namespace

Result<std::shared_ptr<GangSession>> GangSession::start(
    const asio::any_io_executor& executor, WorkerPool& pool,
    const std::shared_ptr<WorkerProcess>& worker, const pb::WorkerRequest& request,
    Handlers handlers) {
  auto sockets = create_socket_pair(SOCK_SEQPACKET);
  if (!sockets) {
    worker->terminate();
    return sockets.error();
  }
  auto session = std::make_shared<GangSession>(executor, pool, worker, std::move((*sockets)[0]),
                                               std::move(handlers));
  worker->pass_descriptor(std::move((*sockets)[1]));
  worker->send_request(request, [weak_session = std::weak_ptr(session)](const auto& response) {
    if (const auto session = weak_session.lock()) session->handle_response(response);
  });
  session->read_packets();
  return session;
}

GangSession::GangSession(const asio::any_io_executor& executor, WorkerPool& pool,
                         std::shared_ptr<WorkerProcess> worker, FileDescriptor socket,
                         Handlers handlers)
    : pool_(pool),
      worker_(std::move(worker)),
      socket_(executor, socket.release()),
      handlers_(std::move(handlers)),
      termination_timer_(executor) {}

void GangSession::read_packets() {
  socket_.async_wait(asio::posix::descriptor_base::wait_read,
                     [this, self = shared_from_this()](boost::system::error_code) {
                       while (socket_.is_open()) {
                         const auto packet = receive_packet(socket_.native_handle());
                         if (!packet) return;  // The worker's response or exit tells why.
                         if (!*packet) return read_packets();
                         handlers_.handle_message((*packet)->message);
                       }
                     });
}

void GangSession::queue_packet(SessionPacket packet) {
  if (!socket_.is_open()) return;
  queued_packets_.push_back(std::move(packet));
  if (queued_packets_.size() == 1) write_packets();
}

void GangSession::write_packets() {
  for (; !queued_packets_.empty(); queued_packets_.pop_front()) {
    if (send_packet(socket_.native_handle(), queued_packets_.front(), MSG_DONTWAIT)) continue;
    if (errno == EAGAIN) {
      return socket_.async_wait(
          asio::posix::descriptor_base::wait_write,
          [self = shared_from_this()](boost::system::error_code) { self->write_packets(); });
    }
    // A worker that has closed its end reports its own error.
    if (errno != EPIPE && errno != ECONNRESET) {
      worker_->terminate("was stopped: " + make_errno_error("write", "its session").message);
    }
  }
}

void GangSession::end_session(std::function<void()> handle_stopped) {
  handle_stopped_ = std::move(handle_stopped);
  if (has_response_) return handle_stopped_();
  close_socket();
  worker_->resume();
  schedule_termination();
}

void GangSession::close_socket() {
  socket_.close();
  queued_packets_.clear();
}

// The pending wait also keeps the session alive until the response.
void GangSession::schedule_termination() {
  termination_timer_.expires_after(kTerminationTimeout);
  termination_timer_.async_wait([self = shared_from_this()](boost::system::error_code) {
    if (self->has_response_) return;
    self->worker_->terminate();
    self->schedule_termination();
  });
}

void GangSession::handle_response(const Result<pb::WorkerResponse>& response) {
  has_response_ = true;
  termination_timer_.cancel();
  close_socket();
  if (response && handle_stopped_) {
    pool_.release_worker(worker_);
  } else {
    worker_->terminate();
  }
  if (handle_stopped_) return handle_stopped_();
  handlers_.handle_failure(
      response ? make_error(ErrorCode::kModelFailure, "the worker ended its session")
               : response.error());
}

}  // namespace parareal
