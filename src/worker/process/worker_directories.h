// Gives each worker its own TMPDIR and shared memory directory, so that a killed model leaves no
// files behind.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <filesystem>
#include <string>
#include <string_view>

namespace parareal {

// The directories are not in the data directory: a fault of that disk would make the model report
// an error, which counts as the task's value.
class WorkerDirectories {
 public:
  // `node_key` is the same after a restart, and differs between nodes that share `parent`. The
  // constructor and the destructor remove all of this node's directories, and block.
  WorkerDirectories(std::filesystem::path parent, std::string_view node_key,
                    boost::asio::any_io_executor file_executor);
  ~WorkerDirectories();
  WorkerDirectories(const WorkerDirectories&) = delete;
  WorkerDirectories& operator=(const WorkerDirectories&) = delete;

  // Returns an unused path. The worker creates the directory.
  std::filesystem::path make_path() const;
  // Removes `directory` later, on the file executor.
  void request_removal(std::filesystem::path directory) const;

 private:
  void remove_directories() const;

  const std::filesystem::path parent_;
  const std::string name_prefix_;
  const boost::asio::any_io_executor file_executor_;
};

}  // namespace parareal
