#include "cli/results/solver_pool.h"

#include <sys/socket.h>

#include <csignal>

#include "cli/support/console.h"

namespace parareal::cli {
namespace {

// A request is this header and a state; the response is the advanced state. After an error, the
// child prints it and exits.
struct RequestHeader {
  int64_t first_step_index;
  int64_t step_count;
};

Result<void> serve_requests(LoadedJob job, int socket) {
  // The pools of a chain's later runs need no memory until their first request.
  if (char byte = 0; recv(socket, &byte, 1, MSG_PEEK) == 0) return {};
  const Result<std::unique_ptr<ModelInstance>> model = create_model(job);
  if (!model) return {};  // The parent creates the model too, and reports the error once.
  std::vector<double> state((*model)->get_info().value_count);
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(state));
  RequestHeader header{};
  while (read_exactly(socket, std::as_writable_bytes(std::span(&header, 1))) &&
         read_exactly(socket, bytes)) {
    RETURN_IF_ERROR((*model)->advance_fine(state, header.first_step_index, header.step_count));
    RETURN_IF_ERROR((*model)->check_results());
    if (!write_exactly(socket, bytes)) break;
  }
  return {};
}

// No exception may reach the handlers that the child inherits from its parent.
int run_child(const LoadedJob& job, int socket) noexcept {
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
  const Result<void> result = serve_requests(job, socket);
  if (!result) print_error(result.error());
  return result ? 0 : 1;
}

// Unlike write_exactly, raises no SIGPIPE if the child has died.
bool send_exactly(int socket, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t sent_size = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent_size < 0) return false;
    bytes = bytes.subspan(sent_size);
  }
  return true;
}

}  // namespace

Result<std::unique_ptr<SolverPool>> SolverPool::start(const LoadedJob& job, int process_count) {
  std::unique_ptr<SolverPool> pool(new SolverPool);
  for (int index = 0; index < process_count; ++index) {
    auto process = ModelProcess::start(job.get_problem().model().name(),
                                       std::bind_front(run_child, std::cref(job)));
    RETURN_IF_ERROR(process);
    pool->idle_sockets_.push_back((*process)->get_socket());
    pool->processes_.push_back(*std::move(process));
  }
  return pool;
}

Result<void> SolverPool::advance_fine(std::span<double> state, int64_t first_step_index,
                                      int64_t step_count) {
  if (step_count == 0) return {};
  std::unique_lock lock(mutex_);
  socket_returned_.wait(lock, [this] { return !idle_sockets_.empty(); });
  const int socket = idle_sockets_.back();
  idle_sockets_.pop_back();
  lock.unlock();

  const RequestHeader header{first_step_index, step_count};
  const bool is_solved = send_exactly(socket, std::as_bytes(std::span(&header, 1))) &&
                         send_exactly(socket, std::as_bytes(state)) &&
                         read_exactly(socket, std::as_writable_bytes(state));
  lock.lock();
  idle_sockets_.push_back(socket);
  socket_returned_.notify_one();
  if (is_solved) return {};
  return make_error(ErrorCode::kModelFailure,
                    "the solver process ended during step_count={} from first_step_index={}",
                    step_count, first_step_index);
}

}  // namespace parareal::cli
