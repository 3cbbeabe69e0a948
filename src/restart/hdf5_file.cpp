#include "restart/hdf5_file.h"

#include <algorithm>
#include <bit>
#include <boost/algorithm/string/erase.hpp>

namespace parareal::restart {
namespace {

// The results of a visitor. All but the first end the iteration.
constexpr herr_t kContinue = 0;
constexpr herr_t kUnsupported = 1;
constexpr herr_t kFailure = -1;

// Only NetCDF writes these. _IsNetcdf4 is a guess, which any dimension scale satisfies.
constexpr std::string_view kNetcdfAttributes[] = {"_NCProperties", "_Netcdf4Coordinates",
                                                  "_Netcdf4Dimid", "_nc3_strict"};

bool is_atomic_type(const Hdf5Handle& type, bool is_attribute) {
  const size_t size_bytes = H5Tget_size(type.get());
  const H5T_class_t type_class = H5Tget_class(type.get());
  if (type_class == H5T_STRING)
    return is_attribute || size_bytes == 1 || H5Tis_variable_str(type.get()) > 0;
  const bool is_numeric = type_class == H5T_INTEGER || (type_class == H5T_FLOAT && size_bytes >= 4);
  return is_numeric && std::has_single_bit(size_bytes) && size_bytes <= 8 &&
         H5Tget_precision(type.get()) == 8 * size_bytes;
}

class ObjectLister {
 public:
  explicit ObjectLister(bool allows_foreign_objects)
      : allows_foreign_objects_(allows_foreign_objects) {}

  herr_t visit_file(hid_t root) {
    const herr_t status = visit_object(root, ".");
    if (status != kContinue) return status;
    const H5L_iterate_t visit_link = [](hid_t group, const char* name, const H5L_info_t* link,
                                        void* lister) {
      if (link->type != H5L_TYPE_HARD) return kUnsupported;
      return static_cast<ObjectLister*>(lister)->visit_object(group, name);
    };
    const herr_t link_status = H5Lvisit(root, H5_INDEX_NAME, H5_ITER_NATIVE, visit_link, this);
    return link_status == kContinue && !has_netcdf_attribute_ && !allows_foreign_objects_
               ? kUnsupported
               : link_status;
  }

  const Hdf5Objects& get_objects() const { return objects_; }

 private:
  herr_t visit_object(hid_t group, const char* name) {
    const Hdf5Handle object(H5Oopen(group, name, H5P_DEFAULT));
    H5O_info_t information{};
    if (H5Oget_info2(object.get(), &information, H5O_INFO_BASIC) < 0) return kFailure;
    if (!addresses_.insert(information.addr).second &&
        (!allows_foreign_objects_ || information.type == H5O_TYPE_GROUP)) {
      return kUnsupported;
    }
    if (information.type != H5O_TYPE_GROUP &&
        (information.type != H5O_TYPE_DATASET || !is_netcdf_dataset(object))) {
      return kUnsupported;
    }
    path_ = boost::erase_first_copy(std::string(name), "_nc4_non_coord_");
    objects_.insert(path_);
    const H5A_operator2_t visit = [](hid_t owner, const char* attribute_name, const H5A_info_t*,
                                     void* lister) {
      return static_cast<ObjectLister*>(lister)->visit_attribute(owner, attribute_name);
    };
    return H5Aiterate2(object.get(), H5_INDEX_NAME, H5_ITER_NATIVE, nullptr, visit, this);
  }

  // NetCDF would invent dimensions for an array that is no scale and has none. A failure to
  // read an attribute shows when the attributes are visited.
  bool is_netcdf_dataset(const Hdf5Handle& dataset) const {
    const Hdf5Handle properties(H5Dget_create_plist(dataset.get()));
    if (H5Pget_external_count(properties.get()) != 0 ||
        H5Pget_layout(properties.get()) == H5D_VIRTUAL)
      return false;
    if (allows_foreign_objects_) return true;
    return is_atomic_type(Hdf5Handle(H5Dget_type(dataset.get())), /*is_attribute=*/false) &&
           (H5Sget_simple_extent_ndims(Hdf5Handle(H5Dget_space(dataset.get())).get()) == 0 ||
            H5Aexists(dataset.get(), "DIMENSION_LIST") != 0 ||
            H5Aexists(dataset.get(), "CLASS") != 0 ||
            H5Aexists(dataset.get(), "_Netcdf4Coordinates") != 0);
  }

  herr_t visit_attribute(hid_t owner, const std::string& name) {
    if (std::ranges::count(kNetcdfAttributes, name) > 0) {
      has_netcdf_attribute_ = true;
      return kContinue;
    }
    const Hdf5Handle attribute(H5Aopen(owner, name.c_str(), H5P_DEFAULT));
    if (attribute.get() < 0) return kFailure;
    const Hdf5Handle type(H5Aget_type(attribute.get()));
    const bool is_atomic = is_atomic_type(type, /*is_attribute=*/true);
    if (!is_atomic && (name == "DIMENSION_LIST" || name == "REFERENCE_LIST")) return kContinue;
    if (!allows_foreign_objects_ &&
        (!is_atomic ||
         H5Sget_simple_extent_ndims(Hdf5Handle(H5Aget_space(attribute.get())).get()) > 1)) {
      return kUnsupported;
    }
    objects_.insert(path_ + ":" + name);
    return kContinue;
  }

  const bool allows_foreign_objects_;
  Hdf5Objects objects_;
  std::set<haddr_t> addresses_;
  std::string path_;  // Of the object whose attributes are visited.
  bool has_netcdf_attribute_ = false;
};

}  // namespace

Result<std::optional<Hdf5Objects>> list_netcdf_objects(const LaunchFile& file,
                                                       bool allows_foreign_objects) {
  const Hdf5Handle root(H5Fopen(file.path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  ObjectLister lister(allows_foreign_objects);
  const herr_t status = lister.visit_file(root.get());
  if (status < 0) {
    return make_error(ErrorCode::kModelFailure,
                      "{} is a truncated or damaged NetCDF-4 file; expected the model to close it",
                      file.name);
  }
  return status == kContinue ? std::optional(lister.get_objects()) : std::nullopt;
}

}  // namespace parareal::restart
