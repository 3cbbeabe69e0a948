// The objects of an HDF5 file. NetCDF hides those that it cannot represent, follows references to
// other files, and does not return from a cycle of groups. All of this requires the library's lock.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>

#include "netcdf_library/lazy_library.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// An invalid ID makes each later call fail.
class Hdf5Handle {
 public:
  explicit Hdf5Handle(hid_t id) : id_(id) {}
  Hdf5Handle(const Hdf5Handle&) = delete;
  ~Hdf5Handle() { H5Idec_ref(id_); }

  hid_t get() const { return id_; }
  hid_t release() { return std::exchange(id_, H5I_INVALID_HID); }

 private:
  hid_t id_;
};

// The paths of the groups and datasets, and "PATH:NAME" for each attribute but NetCDF's own.
using Hdf5Objects = std::set<std::string>;

// Returns nothing unless NetCDF has written the file, its groups form a tree, it names no other
// file, and each dataset and attribute has an atomic type and a shape of NetCDF. Fails with
// kModelFailure if it is damaged. `allows_foreign_objects` leaves only the conditions on groups and
// other files.
Result<std::optional<Hdf5Objects>> list_netcdf_objects(const LaunchFile& file,
                                                       bool allows_foreign_objects);

}  // namespace parareal::restart
