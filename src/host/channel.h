// The connection between the service and a host process. python_adapter.py implements it too.
//
// Invariants: the service sends a call, answers the host's callbacks in order, and then gets the
// call's kReturn. It uses the transfer buffer only for the callback that it is answering, and the
// host uses that buffer only when all callbacks with data have been answered. The service trusts
// nothing that the host sends or shares.
//
// The host executable is compiled from this file, so it uses only the standard library.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace parareal::host {

// The descriptors with which a host starts, besides standard input, output and error.
enum HostDescriptor : int {
  kSocketDescriptor = 3,
  kStateBufferDescriptor,     // The arrays of the current call.
  kTransferBufferDescriptor,  // The data of the current callback.
  kLifetimeDescriptor,        // A socket whose end of file ends the host.
  kPythonAdapterDescriptor,
  kExecutableDescriptor,
  kHostDescriptorCount
};

// In /proc, of the process whose first child runs the model.
inline constexpr const char* kHostProcessName = "parareal-host";

// A sandbox's first process cannot die of its model's signal, and exits with its number plus this.
inline constexpr int kSignalExitCodeOffset = 128;

// Each comment gives a message's integers; numbers; texts, and after "->" those of its kReturn.
// The kReturn of every call begins with the status, and that of a gang's callback too.
enum class MessageKind : int64_t {
  kReturn = 0,
  // The host's first message: a mask of get_function_bit;; name, version, coarse_version.
  kModelLoaded = 1,
  kLoadFailed = 2,  // Whether a file may be missing;; message.

  // Calls. The kReturn of one that has failed may have its cause as the only text.
  // step_count, first_step_index, slots_per_solve, checks_arrays, first_checked_step_index;
  // tolerance -> see ModelInfoIndex.
  kCreate = 10,
  kDestroy = 11,  // The host exits instead of returning.
  // The integers of each of the others begin with those of CallIndex.
  kWriteInitialState = 12,
  kAdvanceFine = 13,
  kAdvanceCoarse = 14,   // -> ; work.
  kGetErrorBounds = 15,  // -> ; lipschitz_bound, rounding_bound.
  kRestrictState = 16,
  kProlongState = 17,
  kDescribeFields = 18,
  // layout_id, member_index, has_artificial_cost, the tiles; step_time_s, exchange_latency_s,
  // byte_time_s -> ; work.
  kAdvanceTile = 19,
  kEstimateCoarse = 20,  // -> ; work, defect.

  // Callbacks of PararealConfig. The first text is the key, name or message.
  kGetNumber = 30,         // ; default, minimum, maximum -> ; value.
  kGetInteger = 31,        // default, minimum, maximum -> value.
  kGetBoolean = 32,        // default -> value.
  kGetIntegers = 33,       // minimum, maximum, the defaults -> the values.
  kGetText = 34,           // ;; key, the default if any -> ;; the value if any.
  kGetInput = 35,          // -> the shape, which is empty if the job has no such input.
  kReportError = 36,       // Whether the model has failed to open a file.
  kGetVariableScale = 37,  // -> ; scale.
  kReadInput = 38,         // Whether to copy the values -> value_count.
  // role, has_values, rank, the shape;; name, units, standard_name, the dimension names.
  kAddField = 39,
  // These three are valid in any call, as kReadInput is.
  kGetInputShape = 40,       // -> the shape, which is empty if the job has no such input.
  kReadInputRange = 41,      // first_value_index, value_count -> status.
  kDeclareRecordSteps = 42,  // The transfer buffer has both arrays -> status.

  // Callbacks of PararealGang.
  kReportWork = 50,  // ; work.
  // The integers of these four begin with those of HaloIndex.
  kListHaloRegions = 51,     // -> sent region count, then the three lists of HaloRegions.
  kStartHaloExchange = 52,   // The size in bytes of each sent region.
  kFinishHaloExchange = 53,  // The size in bytes of each received region.
  kPollHaloExchange = 54,    // The same -> has_arrived.
  kReduceIntegers = 55,      // reduction, count.
  kSendMessage = 56,         // member_index, size_bytes.
  kReceiveMessage = 57,      // member_index, size_bytes.
};

constexpr int64_t get_function_bit(MessageKind call) {
  return int64_t{1} << static_cast<int>(call);
}

// The input of a call is at the start of the state buffer. Offset and count are in doubles.
// With an output offset above 0, kAdvanceFine and kAdvanceTile call the model once per step, and
// store the state after each one consecutively from there.
enum CallIndex : size_t {
  kSolverIndex,
  kFirstStepIndex,
  kStepCount,
  kOutputOffset,
  kBufferValueCount,
  kCallIntegerCount
};

// The kReturn of a successful kCreate. Each coarse solver appends the integers reduced_value_count
// and can_split_coarse_solver, the number relative_cost, and its name. The numbers begin with
// minimum_value, maximum_value, step_duration_s and coarse_time_factor. Column costs are in the
// transfer buffer.
enum ModelInfoIndex : size_t {
  kValueCount = 1,
  kCoarseSolverCount,
  kMiddleSolverIndex,
  kRelaxationSolverIndex,
  kAccuracyLevelCount,
  kSlotsPerSolve,
  kPermitsDailySampling,
  kTilingShape,
  kMinTileSize = kTilingShape + 4,
  kTileAlignment = kMinTileSize + 2,
  kColumnCostCount = kTileAlignment + 2,
  kModelInfoIntegerCount
};

enum HaloIndex : size_t {
  kHaloDepth,
  kHaloIsPeriodic = kHaloDepth + 2,
  kHaloOmitsCorners = kHaloIsPeriodic + 2,
  kHaloOuterCount,
  kHaloInnerCount,
  kHaloIsComplete,  // It has values and positive counts, or all three functions.
  kHaloIntegerCount
};

// Of one array in a shared buffer. The service has lower limits for each kind of array.
inline constexpr int64_t kMaxArraySizeBytes = int64_t{4} << 30;

// What a halo region or a gang's message occupies in the transfer buffer. An invalid size, for
// which the gang reports an error, occupies nothing.
constexpr int64_t get_padded_size(int64_t size_bytes) {
  return size_bytes < 0 || size_bytes > kMaxArraySizeBytes ? 0 : (size_bytes + 7) / 8 * 8;
}

// The product of `shape`, or nothing if an extent is negative or the array is too large.
std::optional<int64_t> count_values(std::span<const int64_t> shape);

// A missing element reads as 0 or as the empty text.
struct Message {
  MessageKind kind = MessageKind::kReturn;
  std::vector<int64_t> integers{};
  std::vector<double> numbers{};
  std::vector<std::string> texts{};  // Without null characters.
  // Of a received message: what its sender and the programs that it waited for have consumed.
  int64_t cpu_time_ns = 0;

  int64_t get_integer(size_t index) const { return index < integers.size() ? integers[index] : 0; }
  int32_t get_int32(size_t index) const { return static_cast<int32_t>(get_integer(index)); }
  double get_number(size_t index) const { return index < numbers.size() ? numbers[index] : 0; }
  const char* get_text(size_t index) const {
    return index < texts.size() ? texts[index].c_str() : "";
  }
  std::span<const int64_t> get_integers_from(size_t index) const {
    return std::span(integers).subspan(std::min(index, integers.size()));
  }
};

// Both block, and fail if the peer has closed the socket. The latter also fails if the message is
// malformed.
[[nodiscard]] bool send_message(int socket, const Message& message, int64_t cpu_time_ns = 0);
std::optional<Message> receive_message(int socket);

// A mapping of a memory file that both sides grow. The file is sealed against shrinking, so no
// access to the mapping can fault.
class SharedBuffer {
 public:
  // Does not own `descriptor`.
  explicit SharedBuffer(int descriptor) : descriptor_(descriptor) {}
  SharedBuffer(const SharedBuffer&) = delete;
  ~SharedBuffer();

  // Returns the start of at least `size_bytes`, or null if they cannot be mapped. Keeps the
  // content, but may move it.
  std::byte* map_bytes(int64_t size_bytes);
  double* map_values(int64_t value_count) {
    return reinterpret_cast<double*>(map_bytes(value_count * int64_t{sizeof(double)}));
  }
  // Returns the memory to the system. The content becomes zeros.
  void release_pages();

 private:
  int descriptor_;
  std::span<std::byte> mapping_;
};

}  // namespace parareal::host
