find_library(NETCDF_LIBRARY netcdf REQUIRED)
find_package(HDF5 REQUIRED COMPONENTS C)
parareal_add_component(restart DEPENDS parareal_netcdf_library
                       TEST_DEPENDS ${NETCDF_LIBRARY} hdf5::hdf5)
