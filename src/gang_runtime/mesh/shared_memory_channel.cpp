#include "gang_runtime/mesh/shared_memory_channel.h"

#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "gang_runtime/mesh/session_socket.h"

namespace parareal {
namespace {

constexpr size_t kRingSizeBytes = size_t{512} << 10;
constexpr size_t kCacheLineSizeBytes = 64;

// One process writes and one reads. All zeros is the empty ring.
//
// A side that must wait sets its flag and then reads the other's position again; the other side
// stores its position and then reads the flag. Sequential consistency makes one of them notice.
struct Ring {
  alignas(kCacheLineSizeBytes) std::atomic<uint64_t> write_position;
  alignas(kCacheLineSizeBytes) std::atomic<uint64_t> read_position;
  alignas(kCacheLineSizeBytes) std::atomic<bool> is_reader_waiting;
  std::atomic<bool> is_writer_waiting;
  alignas(kCacheLineSizeBytes) std::array<std::byte, kRingSizeBytes> bytes;

  // Both return the first contiguous part.
  std::span<std::byte> get_content() { return get_range(read_position, write_position); }
  std::span<std::byte> get_space() {
    return get_range(write_position, read_position + kRingSizeBytes);
  }

  std::span<std::byte> get_range(uint64_t begin, uint64_t end) {
    const std::span tail = std::span(bytes).subspan(begin % kRingSizeBytes);
    return tail.first(std::min(tail.size(), end - begin));
  }
};
static_assert(std::atomic<uint64_t>::is_always_lock_free);

using Rings = std::array<Ring, 2>;

class SharedMemoryChannel final : public ByteChannel {
 public:
  SharedMemoryChannel(FileDescriptor socket, bool is_client)
      : socket_(std::move(socket)), output_index_(is_client ? 0 : 1) {}

  Result<void> create_memory() {
    const SessionPacket packet{.descriptor =
                                   FileDescriptor(memfd_create("parareal-gang-link", MFD_CLOEXEC))};
    if (packet.descriptor.get() < 0 || ftruncate(packet.descriptor.get(), sizeof(Rings)) != 0) {
      return make_errno_error("create", "a link's shared memory");
    }
    RETURN_IF_ERROR(map_memory(packet.descriptor));
    return send_packet(socket_.get(), packet) ? Result<void>() : make_closed_error();
  }

  Result<size_t> write_bytes(Buffers buffers) override {
    const size_t total_size_bytes = buffers[0].size() + buffers[1].size();
    size_t accepted_size_bytes = 0;
    while (rings_ && accepted_size_bytes < total_size_bytes) {
      Ring& ring = get_output();
      if (ring.get_space().empty()) ring.is_writer_waiting = true;
      const std::span space = ring.get_space();
      if (space.empty()) break;
      std::span<const std::byte>& bytes = buffers[buffers[0].empty() ? 1 : 0];
      const size_t size_bytes = std::min(bytes.size(), space.size());
      std::memcpy(space.data(), bytes.data(), size_bytes);
      ring.write_position += size_bytes;
      bytes = bytes.subspan(size_bytes);
      accepted_size_bytes += size_bytes;
    }
    if (accepted_size_bytes > 0) wake_peer(get_output().is_reader_waiting);
    is_write_complete_ = accepted_size_bytes == total_size_bytes;
    return accepted_size_bytes;
  }

  uint32_t get_write_events() const override { return is_write_complete_ ? 0 : uint32_t{EPOLLIN}; }

  Result<size_t> read_bytes(std::span<std::byte> buffer) override {
    if (!rings_) RETURN_IF_ERROR(receive_memory());
    if (!rings_) return 0;
    Ring& ring = get_input();
    if (ring.get_content().empty()) {
      const bool is_open = discard_wakeups();
      ring.is_reader_waiting = true;
      if (ring.get_content().empty()) return is_open ? Result<size_t>(0) : make_closed_error();
    }
    const std::span content = ring.get_content();
    const size_t size_bytes = std::min(buffer.size(), content.size());
    std::memcpy(buffer.data(), content.data(), size_bytes);
    ring.read_position += size_bytes;
    wake_peer(ring.is_writer_waiting);
    return size_bytes;
  }

  uint64_t get_received_size() const override {
    return rings_ ? get_input().read_position.load() : 0;
  }

  bool has_input() const override { return rings_ && !get_input().get_content().empty(); }

  int get_descriptor() const override { return socket_.get(); }

 private:
  Ring& get_output() const { return (*rings_)[output_index_]; }
  Ring& get_input() const { return (*rings_)[1 - output_index_]; }

  Result<void> map_memory(const FileDescriptor& memory) {
    void* address =
        mmap(nullptr, sizeof(Rings), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
    if (address == MAP_FAILED) return make_errno_error("map", "a link's shared memory");
    rings_.reset(static_cast<Rings*>(address), [](Rings* rings) { munmap(rings, sizeof(Rings)); });
    return {};
  }

  Result<void> receive_memory() {
    const auto packet = receive_packet(socket_.get());
    if (!packet) return make_closed_error();
    return *packet ? map_memory((*packet)->descriptor) : Result<void>();
  }

  // A full socket wakes the peer too, and `read_bytes` reports a closed one.
  void wake_peer(std::atomic<bool>& is_waiting) const {
    if (is_waiting && is_waiting.exchange(false)) {
      send(socket_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    }
  }

  // Returns false if the peer has closed the socket.
  bool discard_wakeups() const {
    while (true) {
      char wakeup = 0;
      const ssize_t size_bytes = recv(socket_.get(), &wakeup, 1, MSG_DONTWAIT);
      if (size_bytes <= 0) return size_bytes < 0 && errno == EAGAIN;
    }
  }

  const FileDescriptor socket_;
  const int output_index_;
  std::shared_ptr<Rings> rings_;  // On the server, null until its first input.
  bool is_write_complete_ = true;
};

}  // namespace

Result<std::unique_ptr<ByteChannel>> create_shared_memory_channel(FileDescriptor socket,
                                                                  bool is_client) {
  auto channel = std::make_unique<SharedMemoryChannel>(std::move(socket), is_client);
  if (is_client) RETURN_IF_ERROR(channel->create_memory());
  return {std::move(channel)};
}

}  // namespace parareal
