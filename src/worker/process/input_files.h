// A worker's access to the blobs of its job's inputs.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "storage/blob_file.h"
#include "worker/process/daemon_channel.h"

namespace parareal {

using WorkerInputs = google::protobuf::RepeatedPtrField<pb::WorkerInput>;

BlobFile get_blob_file(const pb::WorkerInput& input);
// Also sets the checksum of `file`, with which a repetition is faster.
Result<void> verify_bytes(BlobFile& file, std::span<const std::byte> bytes);

// Each read verifies its copy, which a later change of the file cannot affect. The node pins an
// input with a path during each task and gang attempt, and any other until the next is requested.
// Not thread-safe.
class InputFiles {
 public:
  // Calls its argument, which blocks until the node has a part.
  using WaitObserver = std::function<void(const std::function<void()>& wait_for_part)>;

  InputFiles(const WorkerInputs& inputs, DaemonChannel& channel, WaitObserver observe_wait);

  // An InputReader.
  Result<void> read_input(int input_index, std::span<double> values) const;
  // A PartReader. Ends the process if a part is damaged, so that the node verifies its file.
  Result<void> read_part(const pb::InputDemand& demand, std::span<std::byte> bytes) const;

 private:
  Result<void> copy_blob(const pb::InputDemand& demand, std::span<std::byte> bytes) const;

  std::vector<BlobFile> files_;
  DaemonChannel& channel_;
  WaitObserver observe_wait_;
};

}  // namespace parareal
