#include "worker/process/worker_directories.h"

#include <boost/asio/post.hpp>

#include "common/digest.h"
#include "common/file.h"
#include "host/scratch_directory.h"

namespace parareal {
namespace {

constexpr size_t kNodeKeyDigitCount = 12;

}  // namespace

std::filesystem::path WorkerDirectories::get_node_prefix(const std::filesystem::path& parent,
                                                         std::string_view node_key) {
  return parent /
         ("parareal-" + format_hex(compute_digest(node_key)).substr(0, kNodeKeyDigitCount));
}

WorkerDirectories::WorkerDirectories(const std::filesystem::path& parent, std::string_view node_key,
                                     boost::asio::any_io_executor file_executor)
    : node_prefix_(get_node_prefix(parent, node_key)), file_executor_(std::move(file_executor)) {
  remove_scratch_directories(node_prefix_);
}

WorkerDirectories::~WorkerDirectories() { remove_scratch_directories(node_prefix_); }

std::filesystem::path WorkerDirectories::make_path() const {
  return add_temporary_suffix(node_prefix_);
}

// What cannot be removed now is tried again when the node stops or starts.
void WorkerDirectories::request_removal(std::filesystem::path prefix) const {
  boost::asio::post(file_executor_,
                    [prefix = std::move(prefix)] { remove_scratch_directories(prefix); });
}

}  // namespace parareal
