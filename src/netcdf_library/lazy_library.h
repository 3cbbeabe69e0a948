// The NetCDF and HDF5 libraries, loaded at their first use. Linking them would add about 50 shared
// libraries to the start of every daemon and worker.
//
// In namespace parareal, each object below hides the C function of the same name.
#pragma once

#include <hdf5.h>
#include <netcdf.h>
#include <netcdf_filter.h>

#include "common/result.h"

namespace parareal {

// Fails with kUnavailable if the library is not installed.
Result<void> load_netcdf_library();
// Requires that load_netcdf_library can succeed.
void* find_netcdf_symbol(const char* name);

#define PARAREAL_STRINGIFY(name) #name
#define PARAREAL_LAZY_FUNCTION(name)                                                       \
  inline constexpr auto name = [](auto... arguments) {                                     \
    static auto* const function =                                                          \
        reinterpret_cast<decltype(&::name)>(find_netcdf_symbol(PARAREAL_STRINGIFY(name))); \
    return function(arguments...);                                                         \
  }

PARAREAL_LAZY_FUNCTION(H5Aexists);
PARAREAL_LAZY_FUNCTION(H5Aget_space);
PARAREAL_LAZY_FUNCTION(H5Aget_type);
PARAREAL_LAZY_FUNCTION(H5Aiterate2);
PARAREAL_LAZY_FUNCTION(H5Aopen);
PARAREAL_LAZY_FUNCTION(H5Aread);
PARAREAL_LAZY_FUNCTION(H5Dflush);
PARAREAL_LAZY_FUNCTION(H5Dget_chunk_storage_size);
PARAREAL_LAZY_FUNCTION(H5Dget_create_plist);
PARAREAL_LAZY_FUNCTION(H5Dget_num_chunks);
PARAREAL_LAZY_FUNCTION(H5Dget_offset);
PARAREAL_LAZY_FUNCTION(H5Dget_space);
PARAREAL_LAZY_FUNCTION(H5Dget_space_status);
PARAREAL_LAZY_FUNCTION(H5Dget_type);
PARAREAL_LAZY_FUNCTION(H5Dopen2);
PARAREAL_LAZY_FUNCTION(H5Dread);
PARAREAL_LAZY_FUNCTION(H5Dread_chunk);
PARAREAL_LAZY_FUNCTION(H5Dset_extent);
PARAREAL_LAZY_FUNCTION(H5Dwrite_chunk);
PARAREAL_LAZY_FUNCTION(H5Eset_auto2);
PARAREAL_LAZY_FUNCTION(H5Fclose);
PARAREAL_LAZY_FUNCTION(H5Fflush);
PARAREAL_LAZY_FUNCTION(H5Fopen);
PARAREAL_LAZY_FUNCTION(H5Gget_create_plist);
PARAREAL_LAZY_FUNCTION(H5Idec_ref);
PARAREAL_LAZY_FUNCTION(H5Literate);
PARAREAL_LAZY_FUNCTION(H5Lvisit);
PARAREAL_LAZY_FUNCTION(H5Oget_info2);
PARAREAL_LAZY_FUNCTION(H5Oopen);
PARAREAL_LAZY_FUNCTION(H5Pfill_value_defined);
PARAREAL_LAZY_FUNCTION(H5Pget_attr_creation_order);
PARAREAL_LAZY_FUNCTION(H5Pget_chunk);
PARAREAL_LAZY_FUNCTION(H5Pget_chunk_opts);
PARAREAL_LAZY_FUNCTION(H5Pget_external_count);
PARAREAL_LAZY_FUNCTION(H5Pget_fill_time);
PARAREAL_LAZY_FUNCTION(H5Pget_fill_value);
PARAREAL_LAZY_FUNCTION(H5Pget_filter2);
PARAREAL_LAZY_FUNCTION(H5Pget_layout);
PARAREAL_LAZY_FUNCTION(H5Pget_nfilters);
PARAREAL_LAZY_FUNCTION(H5Screate_simple);
PARAREAL_LAZY_FUNCTION(H5Sget_simple_extent_dims);
PARAREAL_LAZY_FUNCTION(H5Sget_simple_extent_ndims);
PARAREAL_LAZY_FUNCTION(H5Sget_simple_extent_npoints);
PARAREAL_LAZY_FUNCTION(H5Sget_simple_extent_type);
PARAREAL_LAZY_FUNCTION(H5Sselect_hyperslab);
PARAREAL_LAZY_FUNCTION(H5Tequal);
PARAREAL_LAZY_FUNCTION(H5Tget_class);
PARAREAL_LAZY_FUNCTION(H5Tget_cset);
PARAREAL_LAZY_FUNCTION(H5Tget_ebias);
PARAREAL_LAZY_FUNCTION(H5Tget_fields);
PARAREAL_LAZY_FUNCTION(H5Tget_member_name);
PARAREAL_LAZY_FUNCTION(H5Tget_member_offset);
PARAREAL_LAZY_FUNCTION(H5Tget_member_type);
PARAREAL_LAZY_FUNCTION(H5Tget_nmembers);
PARAREAL_LAZY_FUNCTION(H5Tget_norm);
PARAREAL_LAZY_FUNCTION(H5Tget_order);
PARAREAL_LAZY_FUNCTION(H5Tget_precision);
PARAREAL_LAZY_FUNCTION(H5Tget_sign);
PARAREAL_LAZY_FUNCTION(H5Tget_size);
PARAREAL_LAZY_FUNCTION(H5Tget_strpad);
PARAREAL_LAZY_FUNCTION(H5Tget_super);
PARAREAL_LAZY_FUNCTION(H5Tis_variable_str);
PARAREAL_LAZY_FUNCTION(H5check_version);
PARAREAL_LAZY_FUNCTION(H5free_memory);
PARAREAL_LAZY_FUNCTION(H5open);
PARAREAL_LAZY_FUNCTION(nc__create);  // NOLINT(bugprone-reserved-identifier)
PARAREAL_LAZY_FUNCTION(nc__open);    // NOLINT(bugprone-reserved-identifier)
PARAREAL_LAZY_FUNCTION(nc_close);
PARAREAL_LAZY_FUNCTION(nc_copy_att);
PARAREAL_LAZY_FUNCTION(nc_def_dim);
PARAREAL_LAZY_FUNCTION(nc_def_grp);
PARAREAL_LAZY_FUNCTION(nc_def_var);
PARAREAL_LAZY_FUNCTION(nc_def_var_chunking);
PARAREAL_LAZY_FUNCTION(nc_def_var_endian);
PARAREAL_LAZY_FUNCTION(nc_def_var_fill);
PARAREAL_LAZY_FUNCTION(nc_def_var_filter);
PARAREAL_LAZY_FUNCTION(nc_enddef);
PARAREAL_LAZY_FUNCTION(nc_free_string);
PARAREAL_LAZY_FUNCTION(nc_get_att);
PARAREAL_LAZY_FUNCTION(nc_get_att_double);
PARAREAL_LAZY_FUNCTION(nc_get_att_int);
PARAREAL_LAZY_FUNCTION(nc_get_att_string);
PARAREAL_LAZY_FUNCTION(nc_get_chunk_cache);
PARAREAL_LAZY_FUNCTION(nc_get_vara);
PARAREAL_LAZY_FUNCTION(nc_inq_att);
PARAREAL_LAZY_FUNCTION(nc_inq_attlen);
PARAREAL_LAZY_FUNCTION(nc_inq_attname);
PARAREAL_LAZY_FUNCTION(nc_inq_dim);
PARAREAL_LAZY_FUNCTION(nc_inq_dimids);
PARAREAL_LAZY_FUNCTION(nc_inq_dimlen);
PARAREAL_LAZY_FUNCTION(nc_inq_dimname);
PARAREAL_LAZY_FUNCTION(nc_inq_format);
PARAREAL_LAZY_FUNCTION(nc_inq_grp_parent);
PARAREAL_LAZY_FUNCTION(nc_inq_grpname);
PARAREAL_LAZY_FUNCTION(nc_inq_grps);
PARAREAL_LAZY_FUNCTION(nc_inq_type);
PARAREAL_LAZY_FUNCTION(nc_inq_typeids);
PARAREAL_LAZY_FUNCTION(nc_inq_unlimdim);
PARAREAL_LAZY_FUNCTION(nc_inq_unlimdims);
PARAREAL_LAZY_FUNCTION(nc_inq_var);
PARAREAL_LAZY_FUNCTION(nc_inq_var_chunking);
PARAREAL_LAZY_FUNCTION(nc_inq_var_endian);
PARAREAL_LAZY_FUNCTION(nc_inq_var_fill);
PARAREAL_LAZY_FUNCTION(nc_inq_var_filter_ids);
PARAREAL_LAZY_FUNCTION(nc_inq_var_filter_info);
PARAREAL_LAZY_FUNCTION(nc_inq_vardimid);
PARAREAL_LAZY_FUNCTION(nc_inq_varids);
PARAREAL_LAZY_FUNCTION(nc_inq_varname);
PARAREAL_LAZY_FUNCTION(nc_inq_vartype);
PARAREAL_LAZY_FUNCTION(nc_put_vara);
PARAREAL_LAZY_FUNCTION(nc_set_chunk_cache);
PARAREAL_LAZY_FUNCTION(nc_set_fill);
PARAREAL_LAZY_FUNCTION(nc_strerror);

#undef PARAREAL_LAZY_FUNCTION
#undef PARAREAL_STRINGIFY

}  // namespace parareal
