// Whatever a gang's link accepts is independent of the stream's fragmentation, and survives another
// transfer with compression. So does the input itself as a payload.
#include <algorithm>

#include "gang_runtime/mesh/gang_link.h"

namespace parareal {
namespace {

// Returns its own output as input. Each call transfers at most `fragment_size_bytes`.
class LoopbackChannel final : public ByteChannel {
 public:
  LoopbackChannel(std::span<const std::byte> input, size_t fragment_size_bytes)
      : bytes_(input.begin(), input.end()), fragment_size_bytes_(fragment_size_bytes) {}

  Result<size_t> write_bytes(Buffers buffers) override {
    size_t size_bytes = 0;
    for (const std::span buffer : buffers) {
      const auto prefix = buffer.first(std::min(buffer.size(), fragment_size_bytes_ - size_bytes));
      bytes_.insert(bytes_.end(), prefix.begin(), prefix.end());
      size_bytes += prefix.size();
    }
    return size_bytes;
  }
  Result<size_t> read_bytes(std::span<std::byte> buffer) override {
    const size_t size_bytes =
        std::min({buffer.size(), fragment_size_bytes_, bytes_.size() - read_size_bytes_});
    std::ranges::copy(std::span(bytes_).subspan(read_size_bytes_, size_bytes), buffer.begin());
    read_size_bytes_ += size_bytes;
    return size_bytes;
  }
  uint32_t get_write_events() const override { return 0; }
  uint64_t get_received_size() const override { return read_size_bytes_; }
  bool has_input() const override { return read_size_bytes_ < bytes_.size(); }
  int get_descriptor() const override { return -1; }
  bool needs_compression() const override { return true; }

 private:
  std::vector<std::byte> bytes_;
  const size_t fragment_size_bytes_;
  size_t read_size_bytes_ = 0;
};

GangLink create_link(std::span<const std::byte> input, size_t fragment_size_bytes) {
  GangLink link;
  link.set_channel(std::make_shared<LoopbackChannel>(input, fragment_size_bytes));
  return link;
}

void check_next_frame(GangLink& link, const GangFrame& expected) {
  const auto frame = link.read_frame();
  CHECK(frame && *frame, "a frame of size_bytes={} is missing", expected.payload.size());
  CHECK((*frame)->kind == expected.kind && (*frame)->tag == expected.tag &&
            std::ranges::equal((*frame)->payload, expected.payload),
        "a frame of size_bytes={} changed", expected.payload.size());
}

void check_round_trip(const GangFrame& frame, size_t fragment_size_bytes) {
  GangLink link = create_link({}, fragment_size_bytes);
  CHECK(link.send_frame(frame), "send_frame failed");
  while (link.get_queued_size() > 0) CHECK(link.flush_output(), "flush_output failed");
  check_next_frame(link, frame);
  CHECK(!link.get_channel()->has_input(), "bytes follow the frame");
}

void check_stream(std::span<const std::byte> input) {
  const size_t fragment_size_bytes = 1 + input.size() % 251;
  check_round_trip({FrameKind::kTile, {}, input}, fragment_size_bytes);

  GangLink link = create_link(input, input.size());
  GangLink fragmented_link = create_link(input, fragment_size_bytes);
  for (auto frame = link.read_frame(); frame && *frame; frame = link.read_frame()) {
    check_next_frame(fragmented_link, **frame);
    check_round_trip(**frame, fragment_size_bytes);
    CHECK(!parse_control_frame(**frame) || (*frame)->kind == FrameKind::kControl,
          "a frame of kind={} is parsed as a control frame", static_cast<uint32_t>((*frame)->kind));
  }
}

}  // namespace
}  // namespace parareal

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  parareal::check_stream({data, size});
  return 0;
}
