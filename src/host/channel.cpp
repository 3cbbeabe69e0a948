#include "host/channel.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace parareal::host {
namespace {

// Of each part of a message.
constexpr uint64_t kMaxElementCount = uint64_t{1} << 24;
constexpr int64_t kMappingGranularityBytes = 4096;

// The integers, the numbers and the texts follow it. Each text ends with a null character.
struct MessageHeader {
  MessageKind kind;
  uint64_t integer_count;
  uint64_t number_count;
  uint64_t text_size_bytes;
  int64_t cpu_time_ns;
};

void append_bytes(const auto& elements, std::string& frame) {
  const auto bytes = std::as_bytes(std::span(elements));
  frame.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

bool receive_bytes(int socket, auto&& elements) {
  for (auto bytes = std::as_writable_bytes(std::span(elements)); !bytes.empty();) {
    const ssize_t size_bytes = TEMP_FAILURE_RETRY(recv(socket, bytes.data(), bytes.size(), 0));
    if (size_bytes <= 0) return false;
    bytes = bytes.subspan(size_bytes);
  }
  return true;
}

}  // namespace

std::optional<int64_t> count_values(std::span<const int64_t> shape) {
  constexpr int64_t kMaxValueCount = kMaxArraySizeBytes / sizeof(double);
  int64_t value_count = 1;
  for (const int64_t extent : shape) {
    if (extent < 0 || extent > kMaxValueCount) return std::nullopt;
    value_count *= extent;
    if (value_count > kMaxValueCount) return std::nullopt;
  }
  return value_count;
}

bool send_message(int socket, const Message& message, int64_t cpu_time_ns) {
  std::string texts;
  for (const std::string& text : message.texts) texts.append(text).push_back('\0');
  const MessageHeader header{message.kind, message.integers.size(), message.numbers.size(),
                             texts.size(), cpu_time_ns};
  std::string frame;
  append_bytes(std::span(&header, 1), frame);
  append_bytes(message.integers, frame);
  append_bytes(message.numbers, frame);
  frame += texts;
  for (std::string_view bytes = frame; !bytes.empty();) {
    const ssize_t size_bytes =
        TEMP_FAILURE_RETRY(send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (size_bytes < 0) return false;
    bytes.remove_prefix(size_bytes);
  }
  return true;
}

std::optional<Message> receive_message(int socket) {
  MessageHeader header{};
  if (!receive_bytes(socket, std::span(&header, 1)) ||
      std::max({header.integer_count, header.number_count, header.text_size_bytes}) >
          kMaxElementCount) {
    return std::nullopt;
  }
  Message message{header.kind,
                  std::vector<int64_t>(header.integer_count),
                  std::vector<double>(header.number_count),
                  {},
                  header.cpu_time_ns};
  std::string texts(header.text_size_bytes, '\0');
  if (!receive_bytes(socket, message.integers) || !receive_bytes(socket, message.numbers) ||
      !receive_bytes(socket, texts)) {
    return std::nullopt;
  }
  for (size_t offset = 0; offset < texts.size(); offset += message.texts.back().size() + 1)
    message.texts.emplace_back(texts.c_str() + offset);
  return message;
}

SharedBuffer::~SharedBuffer() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

std::byte* SharedBuffer::map_bytes(int64_t size_bytes) {
  if (size_bytes < std::ssize(mapping_)) return mapping_.data();
  size_bytes = (size_bytes / kMappingGranularityBytes + 1) * kMappingGranularityBytes;
  struct stat status{};
  if (fstat(descriptor_, &status) != 0 ||
      (status.st_size < size_bytes && ftruncate(descriptor_, size_bytes) != 0)) {
    return nullptr;
  }
  void* address =
      mapping_.empty()
          ? mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0)
          : mremap(mapping_.data(), mapping_.size(), size_bytes, MREMAP_MAYMOVE);
  if (address == MAP_FAILED) return nullptr;
  mapping_ = {static_cast<std::byte*>(address), static_cast<size_t>(size_bytes)};
  return mapping_.data();
}

void SharedBuffer::release_pages() {
  if (!mapping_.empty()) madvise(mapping_.data(), mapping_.size(), MADV_REMOVE);
}

}  // namespace parareal::host
