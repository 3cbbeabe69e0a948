// Names the scratch directories of a node's workers, so that a killed model leaves no files behind.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace parareal {

// The directories are not in the data directory, whose disk a model could otherwise fill.
class WorkerDirectories {
 public:
  // The path of each directory of the node begins with it.
  static std::filesystem::path get_node_prefix(const std::filesystem::path& parent,
                                               std::string_view node_key);

  // `node_key` is the same after a restart, and differs between nodes that share `parent`. The
  // constructor and the destructor remove all of this node's directories, and block.
  WorkerDirectories(const std::filesystem::path& parent, std::string_view node_key,
                    boost::asio::any_io_executor file_executor);
  ~WorkerDirectories();
  WorkerDirectories(const WorkerDirectories&) = delete;
  WorkerDirectories& operator=(const WorkerDirectories&) = delete;

  // Returns an unused argument for set_scratch_prefix.
  std::filesystem::path make_path() const;
  // Removes the directories of that prefix later, on the file executor, which must be one thread.
  void request_removal(std::filesystem::path prefix) const;

 private:
  struct RemovalQueue;

  const std::filesystem::path node_prefix_;
  const boost::asio::any_io_executor file_executor_;
  const std::shared_ptr<RemovalQueue> removals_;  // Used on the file executor only.
};

}  // namespace parareal
