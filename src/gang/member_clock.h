// A clock that stops while the daemon suspends a member.
#pragma once

#include <atomic>
#include <memory>

#include "common/file.h"

namespace parareal {

// The daemon and the member each map the total length of the suspensions.
class MemberClock {
 public:
  // Creates the shared memory for `map`.
  static Result<FileDescriptor> create_memory();
  static Result<MemberClock> map(const FileDescriptor& memory);

  double get_time_s() const;
  // Sets the clock back. The daemon calls it before it resumes the member.
  void set_time(double time_s) const;

 private:
  std::shared_ptr<std::atomic<double>> suspended_time_s_;
};

}  // namespace parareal
