#include "netcdf_library/lazy_library.h"

#include <dlfcn.h>

#include "netcdf_library/library_name.h"

namespace parareal {
namespace {

const Result<void*>& get_library_handle() {
  static const Result<void*> handle = []() -> Result<void*> {
    void* library = dlopen(NETCDF_LIBRARY_NAME, RTLD_NOW | RTLD_LOCAL);
    if (library == nullptr) {
      return make_error(ErrorCode::kUnavailable, "cannot load the NetCDF library: {}", dlerror());
    }
    // HDF5's exit handler crashes after a failed close, as on a full disk.
    reinterpret_cast<decltype(&::H5dont_atexit)>(dlsym(library, "H5dont_atexit"))();
    return library;
  }();
  return handle;
}

}  // namespace

Result<void> load_netcdf_library() {
  RETURN_IF_ERROR(get_library_handle());
  return {};
}

void* find_netcdf_symbol(const char* name) {
  void* symbol = dlsym(*get_library_handle(), name);
  CHECK(symbol != nullptr, "{} and its dependencies lack the symbol {}", NETCDF_LIBRARY_NAME, name);
  return symbol;
}

}  // namespace parareal
