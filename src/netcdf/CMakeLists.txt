find_library(NETCDF_LIBRARY netcdf REQUIRED)
find_package(HDF5 REQUIRED COMPONENTS C)
parareal_add_component(netcdf DEPENDS parareal_result parareal_ocean_heat parareal_netcdf_library
                       nlohmann_json::nlohmann_json ${NETCDF_LIBRARY} hdf5::hdf5
                       LAYERS file time grid input ocean output)
