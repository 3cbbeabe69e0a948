#include "netcdf_library/library_lock.h"

#include "netcdf_library/lazy_library.h"

namespace parareal {

std::unique_lock<std::recursive_mutex> lock_netcdf_library() {
  static std::recursive_mutex mutex;
  std::unique_lock lock(mutex);
  // The library silences HDF5's error output only in the thread that initializes it.
  [[maybe_unused]] thread_local const herr_t status = H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  return lock;
}

}  // namespace parareal
