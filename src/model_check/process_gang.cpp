#include "model_check/process_gang.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>

#include "scheme/tiling/tile_task_execution.h"

namespace parareal::model_check {
namespace {

// From the parent, followed by the tiles and the tile's values.
struct SolveRequest {
  pb::TaskKind kind;
  int slice_index;
  int solver_index;
  int member_index;
  int64_t member_count;
  int64_t value_count;
  GangHints hints;
};

// From a child, followed by `size_bytes` of a message, of the tile's values or of an error's text.
// The bytes of kReceive travel the other way.
struct MemberEvent {
  enum class Kind { kSend, kReceive, kWork, kSolved, kFailed };
  Kind kind = Kind::kFailed;
  int peer_index = 0;
  int64_t size_bytes = 0;
  double work = 0;
  MessageStream stream = MessageStream::kCollective;
};

Result<void> transfer_bytes(auto transfer, int socket, auto bytes) {
  while (!bytes.empty()) {
    const ssize_t size_bytes = transfer(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size_bytes < 0 && errno == EINTR) continue;
    if (size_bytes <= 0) return make_error(ErrorCode::kModelFailure, "a member's process crashed");
    bytes = bytes.subspan(size_bytes);
  }
  return {};
}

template <typename Value>
Result<void> write_values(int socket, const Value* values, size_t count = 1) {
  return transfer_bytes(::send, socket, std::as_bytes(std::span(values, count)));
}

template <typename Value>
Result<void> read_values(int socket, Value* values, size_t count = 1) {
  return transfer_bytes(::recv, socket, std::as_writable_bytes(std::span(values, count)));
}

class ChildMember final : public GangChannel {
 public:
  ChildMember(int socket, const PararealModel& model, const pb::Problem& problem,
              std::span<const std::span<const double>> inputs)
      : socket_(socket), model_(model), problem_(problem), inputs_(inputs) {}

  [[noreturn]] void serve_requests() {
    Result<void> status;
    while (status) status = serve_request();
    const auto text = std::as_bytes(std::span(status.error().message));
    _exit(write_event({.kind = MemberEvent::Kind::kFailed}, text) ? 0 : 1);
  }

  Result<void> send(int member_index, MessageStream stream,
                    std::span<const std::byte> data) override {
    return write_event(
        {.kind = MemberEvent::Kind::kSend, .peer_index = member_index, .stream = stream}, data);
  }

  Result<void> receive(int member_index, MessageStream stream, std::span<std::byte> data) override {
    const MemberEvent event{.kind = MemberEvent::Kind::kReceive,
                            .peer_index = member_index,
                            .size_bytes = std::ssize(data),
                            .stream = stream};
    RETURN_IF_ERROR(write_values(socket_, &event));
    return read_values(socket_, data.data(), data.size());
  }

  Result<void> report_work(double work) override {
    return write_event({.kind = MemberEvent::Kind::kWork, .work = work}, {});
  }

 private:
  Result<void> write_event(MemberEvent event, std::span<const std::byte> payload) const {
    event.size_bytes = std::ssize(payload);
    RETURN_IF_ERROR(write_values(socket_, &event));
    return write_values(socket_, payload.data(), payload.size());
  }

  Result<void> serve_request() {
    SolveRequest request{};
    RETURN_IF_ERROR(read_values(socket_, &request));
    std::vector<PararealTile> tiles(request.member_count);
    RETURN_IF_ERROR(read_values(socket_, tiles.data(), tiles.size()));
    std::vector<double> tile_state(request.value_count);
    RETURN_IF_ERROR(read_values(socket_, tile_state.data(), tile_state.size()));
    if (!instance_) {
      auto instance = ModelInstance::create(model_, problem_, inputs_);
      RETURN_IF_ERROR(instance);
      instance_ = *std::move(instance);
    }
    TileGang gang(*this, std::move(tiles), request.member_index);
    gang.set_hints(request.hints);
    const pb::Task task =
        make_chain_task(request.kind, request.slice_index, {}, request.solver_index);
    const Result<double> work = execute_tile_task(*instance_, problem_, task, gang, tile_state);
    RETURN_IF_ERROR(work);
    return write_event({.kind = MemberEvent::Kind::kSolved, .work = *work},
                       std::as_bytes(std::span(tile_state)));
  }

  int socket_;
  const PararealModel& model_;
  const pb::Problem& problem_;
  std::span<const std::span<const double>> inputs_;
  std::unique_ptr<ModelInstance> instance_;
};

// Repeats a child's calls on `member` until its solve ends, and returns the solve's work.
Result<double> relay_events(int socket, TileGang& member, std::span<double> tile_state) {
  const PararealGang& gang = member.get_interface();
  std::string payload;
  while (member.get_status()) {
    MemberEvent event;
    RETURN_IF_ERROR(read_values(socket, &event));
    payload.resize(event.size_bytes);
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(payload));
    switch (event.kind) {
      case MemberEvent::Kind::kSend:
        RETURN_IF_ERROR(read_values(socket, payload.data(), payload.size()));
        RETURN_IF_ERROR(member.get_channel().send(event.peer_index, event.stream, bytes));
        break;
      case MemberEvent::Kind::kReceive:
        RETURN_IF_ERROR(member.get_channel().receive(event.peer_index, event.stream, bytes));
        RETURN_IF_ERROR(write_values(socket, payload.data(), payload.size()));
        break;
      case MemberEvent::Kind::kWork:
        gang.report_work(gang.host, event.work);
        break;
      case MemberEvent::Kind::kSolved:
        RETURN_IF_ERROR(read_values(socket, tile_state.data(), tile_state.size()));
        return event.work;
      case MemberEvent::Kind::kFailed:
        RETURN_IF_ERROR(read_values(socket, payload.data(), payload.size()));
        return Error{ErrorCode::kModelFailure, payload};
    }
  }
  return member.get_status().error();
}

}  // namespace

ProcessGang::~ProcessGang() {
  for (const auto& member : members_) member->send_signal(SIGKILL);
}

Result<void> ProcessGang::start_members(int member_count, const PararealModel& model,
                                        const pb::Problem& problem,
                                        std::span<const std::span<const double>> inputs) {
  while (std::ssize(members_) < member_count) {
    auto member = ModelProcess::start(model.name, [&](int socket) -> int {
      ChildMember(socket, model, problem, inputs).serve_requests();
    });
    RETURN_IF_ERROR(member);
    members_.push_back(*std::move(member));
  }
  return {};
}

Result<ThreadGangOutput> ProcessGang::execute_task(const PararealTiling& tiling,
                                                   const pb::Task& task,
                                                   std::span<const double> state,
                                                   const std::vector<PararealTile>& tiles,
                                                   const GangHints& hints) {
  const auto solve_tile = [&](TileGang& gang, std::span<double> tile_state) -> Result<double> {
    const int member_index = gang.get_interface().member_index;
    const int socket = members_.at(member_index)->get_socket();
    const SolveRequest request{task.kind(),  task.slice_index(), task.solver_index(),
                               member_index, std::ssize(tiles),  std::ssize(tile_state),
                               hints};
    RETURN_IF_ERROR(write_values(socket, &request));
    RETURN_IF_ERROR(write_values(socket, tiles.data(), tiles.size()));
    RETURN_IF_ERROR(write_values(socket, tile_state.data(), tile_state.size()));
    return relay_events(socket, gang, tile_state);
  };
  return solve_tiles_on_threads(tiling, state, tiles, solve_tile, hints);
}

}  // namespace parareal::model_check
