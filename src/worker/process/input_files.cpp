#include "worker/process/input_files.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "common/resident_pages.h"

namespace parareal {

BlobFile get_blob_file(const pb::WorkerInput& input) {
  return {input.path(), input.blob().digest(), input.blob().size_bytes(), input.checksum()};
}

Result<void> verify_bytes(BlobFile& file, std::span<const std::byte> bytes) {
  BlobVerifier verifier(file);
  visit_value_ranges(bytes.size() / sizeof(double), [&](size_t first_index, size_t count) {
    verifier.append(bytes.subspan(first_index * sizeof(double), count * sizeof(double)));
  });
  verifier.append(bytes.last(bytes.size() % sizeof(double)));
  const auto checksum = verifier.finish();
  RETURN_IF_ERROR(checksum);
  file.checksum = *checksum;
  return {};
}

InputFiles::InputFiles(const WorkerInputs& inputs, DaemonChannel& channel,
                       WaitObserver observe_wait)
    : channel_(channel), observe_wait_(std::move(observe_wait)) {
  std::ranges::transform(inputs, std::back_inserter(files_), get_blob_file);
}

Result<void> InputFiles::read_input(int input_index, std::span<double> values) const {
  pb::InputDemand demand;
  pb::InputDemand::Part& part = *demand.mutable_awaited_part();
  part.set_input_digest(files_[input_index].digest);
  part.mutable_blob()->set_digest(part.input_digest());
  part.mutable_blob()->set_size_bytes(files_[input_index].size_bytes);
  return copy_blob(demand, std::as_writable_bytes(values));
}

Result<void> InputFiles::read_part(const pb::InputDemand& demand,
                                   std::span<std::byte> bytes) const {
  if (!demand.has_awaited_part()) return channel_.announce_demand(demand);
  const Result<void> status = copy_blob(demand, bytes);
  if (status) return {};
  fmt::print(stderr, "cannot read a part of an input: {}\n", status.error().message);
  std::_Exit(EXIT_FAILURE);
}

Result<void> InputFiles::copy_blob(const pb::InputDemand& demand,
                                   std::span<std::byte> bytes) const {
  const auto known_file =
      std::ranges::find(files_, demand.awaited_part().blob().digest(), &BlobFile::digest);
  BlobFile file = known_file == files_.end() ? BlobFile{} : *known_file;
  if (file.path.empty()) {
    Result<pb::WorkerInput> input = pb::WorkerInput();
    observe_wait_([&] { input = channel_.request_input(demand); });
    RETURN_IF_ERROR(input);
    file = get_blob_file(*input);
  }
  // Earlier releases accepted an input that ends with part of a value, and ignored those bytes.
  const int64_t surplus_size_bytes = file.size_bytes - std::ssize(bytes);
  if (surplus_size_bytes < 0 || surplus_size_bytes >= int64_t{sizeof(double)}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "its blob has size_bytes={}; expected {} from its shape", file.size_bytes,
                      bytes.size());
  }
  RETURN_IF_ERROR(read_blob_file(file, [&](std::span<const std::byte> chunk) {
    chunk = chunk.first(std::min(chunk.size(), bytes.size()));
    std::memcpy(bytes.data(), chunk.data(), chunk.size());
    bytes = bytes.subspan(chunk.size());
    return Result<void>();
  }));
  return {};
}

}  // namespace parareal
