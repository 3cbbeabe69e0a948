# cmake -DDIRECTORY=path -DLAYERS="lowest;...;highest" -P check_layers.cmake
#
# Fails if a file of a layer includes a header of a later layer, or of DIRECTORY itself. Tests and
# generated headers are exempt.
cmake_minimum_required(VERSION 3.25)
cmake_path(GET DIRECTORY FILENAME component)
foreach(layer IN LISTS LAYERS)
  list(APPEND allowed_layers ${layer})
  list(JOIN allowed_layers "|" allowed_pattern)
  file(GLOB files ${DIRECTORY}/${layer}/*.h ${DIRECTORY}/${layer}/*.cpp)
  list(FILTER files EXCLUDE REGEX "_test\\.cpp$")
  foreach(file IN LISTS files)
    file(STRINGS ${file} includes REGEX "^#include \"${component}/")
    list(FILTER includes EXCLUDE REGEX "\"${component}/((${allowed_pattern})/|[a-z_]+\\.pb\\.h)")
    foreach(include IN LISTS includes)
      message(SEND_ERROR "${file} has ${include}; expected a header of ${allowed_pattern}")
    endforeach()
  endforeach()
endforeach()
