#include "worker/process/worker_directories.h"

#include <boost/asio/post.hpp>
#include <random>

#include "common/digest.h"
#include "worker/loader/model_environment.h"

namespace parareal {
namespace {

constexpr size_t kNodeKeyDigitCount = 12;
constexpr size_t kRandomCharacterCount = 8;

}  // namespace

WorkerDirectories::WorkerDirectories(std::filesystem::path parent, std::string_view node_key,
                                     boost::asio::any_io_executor file_executor)
    : parent_(std::move(parent)),
      name_prefix_("parareal-" +
                   format_hex(compute_digest(node_key)).substr(0, kNodeKeyDigitCount)),
      file_executor_(std::move(file_executor)) {
  remove_directories();
}

WorkerDirectories::~WorkerDirectories() { remove_directories(); }

std::filesystem::path WorkerDirectories::make_path() const {
  // The name is short, because the path of a Unix socket in it may have only 107 bytes.
  constexpr std::string_view kAlphabet =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  std::random_device device;
  std::string name = name_prefix_ + ".";
  for (size_t index = 0; index < kRandomCharacterCount; ++index)
    name += kAlphabet[device() % kAlphabet.size()];
  return parent_ / name;
}

// What cannot be removed now is tried again when the node stops or starts.
void WorkerDirectories::request_removal(std::filesystem::path directory) const {
  boost::asio::post(file_executor_, [directory = std::move(directory)] {
    remove_temporary_directories(directory);
  });
}

void WorkerDirectories::remove_directories() const {
  for (const char* parent : {parent_.c_str(), kSharedMemoryRoot}) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(parent, error), end; !error && entry != end;
         entry.increment(error)) {
      if (entry->path().filename().string().starts_with(name_prefix_)) {
        remove_temporary_directories(entry->path());
      }
    }
  }
}

}  // namespace parareal
