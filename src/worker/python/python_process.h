// A child interpreter that runs python_adapter.py. An embedded one would get this executable's
// versions of libstdc++ and OpenSSL instead of its own.
#pragma once

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <vector>

#include "common/file.h"
#include "worker/fingerprint/open_log.h"

namespace parareal {

struct PythonMessage {
  nlohmann::json header;
  std::vector<double> values{};
};

// The child exits when this object, and each forked copy of it, is gone.
class PythonProcess {
 public:
  // Starts PARAREAL_PYTHON, by default python3, for the model `name` in the file `path`.
  static Result<PythonProcess> start(const std::string& name, const std::filesystem::path& path);

  // The result of describe_model in python_adapter.py.
  const nlohmann::json& get_description() const { return description_; }
  // Tracing has been started before the import.
  const OpenLog& get_open_log() const { return open_log_; }
  // False after a fork.
  bool is_own_child() const;
  // Sends a message and returns the child's next one. If the child has ended, this process ends in
  // the same way, as it does when a compiled model crashes.
  PythonMessage exchange_messages(const nlohmann::json& header,
                                  std::span<const double> values = {}) const;

 private:
  // Returns false if the child has ended. Its own children may keep the socket open.
  bool wait_for_socket(int16_t events) const;
  bool receive_bytes(std::span<std::byte> bytes) const;
  bool send_bytes(std::span<const std::byte> bytes) const;
  std::optional<PythonMessage> receive_message() const;

  pid_t process_id_ = -1;
  pid_t parent_process_id_ = -1;
  FileDescriptor socket_;
  FileDescriptor process_descriptor_;
  OpenLog open_log_;
  nlohmann::json description_;
};

// The text of python_adapter.py.
extern const char* const kPythonAdapterSource;
// The shared library of open_tracer.c.
std::span<const std::byte> get_open_tracer_library();

}  // namespace parareal
