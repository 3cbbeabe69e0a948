cmake_minimum_required(VERSION 3.25)
# The Python package has the only definition of the version, since it is also built without CMake.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS python/parareal/_version.py)
file(STRINGS python/parareal/_version.py version_line REGEX "^__version__")
string(REGEX MATCH "[0-9.]+" release_version "${version_line}")
project(parareal VERSION ${release_version} LANGUAGES C CXX)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
option(PARAREAL_BUILD_TESTS "Build the tests, the simulator and the benchmarks" ON)
set(PARAREAL_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/components.cmake)
include(cmake/model_package.cmake)

if(PARAREAL_BUILD_TESTS)
  enable_testing()
endif()

file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt models/*/CMakeLists.txt
     benchmarks/CMakeLists.txt tests/CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
add_subdirectory(packaging)  # Last, since it installs the others' targets.
