find_library(NETCDF_LIBRARY netcdf REQUIRED)
find_package(HDF5 REQUIRED COMPONENTS C)
parareal_add_component(netcdf_library DEPENDS parareal_common ${CMAKE_DL_LIBS})
target_include_directories(parareal_netcdf_library SYSTEM PUBLIC ${HDF5_C_INCLUDE_DIRS})

file(REAL_PATH ${NETCDF_LIBRARY} library_path)
string(REGEX MATCH "libnetcdf\\.so\\.[0-9]+" library_name ${library_path})
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/netcdf_library/library_name.h
     CONTENT "#define NETCDF_LIBRARY_NAME \"${library_name}\"\n")
