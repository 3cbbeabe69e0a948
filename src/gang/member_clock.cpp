#include "gang/member_clock.h"

#include <sys/mman.h>
#include <unistd.h>

#include <chrono>

namespace parareal {
namespace {

using SharedTime = std::atomic<double>;
static_assert(SharedTime::is_always_lock_free);

}  // namespace

Result<FileDescriptor> MemberClock::create_memory() {
  FileDescriptor memory(memfd_create("parareal-member-clock", MFD_CLOEXEC));
  if (memory.get() < 0 || ftruncate(memory.get(), sizeof(SharedTime)) != 0) {
    return make_errno_error("create", "a member's clock");
  }
  return memory;
}

Result<MemberClock> MemberClock::map(const FileDescriptor& memory) {
  void* address =
      mmap(nullptr, sizeof(SharedTime), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) return make_errno_error("map", "a member's clock");
  MemberClock clock;
  clock.suspended_time_s_.reset(static_cast<SharedTime*>(address),
                                [](SharedTime* time) { munmap(time, sizeof(SharedTime)); });
  return clock;
}

double MemberClock::get_time_s() const {
  while (true) {
    const double suspended_time_s = *suspended_time_s_;
    const std::chrono::duration<double> time = std::chrono::steady_clock::now().time_since_epoch();
    // A suspension between the two reads would add its length to the result.
    if (suspended_time_s == *suspended_time_s_) return time.count() - suspended_time_s;
  }
}

void MemberClock::set_time(double time_s) const { *suspended_time_s_ += get_time_s() - time_s; }

}  // namespace parareal
