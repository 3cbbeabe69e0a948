// Where a daemon runs blocking file operations.
#pragma once

#include <boost/asio/any_io_executor.hpp>

#include "common/large_blob.h"

namespace parareal {

struct FileExecutors {
  boost::asio::any_io_executor main;  // One thread, which also runs the blob transfers.
  boost::asio::any_io_executor large_blob = main;  // It may run operations concurrently.

  // For an operation that may read or write `size_bytes`.
  const boost::asio::any_io_executor& select_executor(int64_t size_bytes) const {
    return is_large_blob(size_bytes) ? large_blob : main;
  }
};

}  // namespace parareal
