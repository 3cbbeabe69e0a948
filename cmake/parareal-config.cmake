# The package that find_package(parareal) loads from PREFIX/lib/cmake/parareal. It is relocatable.
#
# parareal::model
#   The headers and compiler options for a model.
# parareal_add_model(NAME SOURCE...)
#   Builds the target NAME as lib/parareal/models/NAME.so, and installs it at the same path. With a
#   Fortran source, it also compiles the module parareal_model. A file NAME.bundle.toml in the current
#   source directory is copied and installed beside it.
# PARAREAL_MODEL_DIRECTORY
#   That relative directory.

get_filename_component(parareal_INCLUDE_DIR ${CMAKE_CURRENT_LIST_DIR}/../../../include ABSOLUTE)
set(PARAREAL_MODEL_DIRECTORY lib/parareal/models)

if(NOT TARGET parareal::model)
  add_library(parareal::model INTERFACE IMPORTED)
  target_include_directories(parareal::model INTERFACE ${parareal_INCLUDE_DIR})
  # A fused multiply-add would make results depend on the instruction set.
  target_compile_options(parareal::model INTERFACE
    $<$<COMPILE_LANG_AND_ID:C,GNU,Clang>:-ffp-contract=off>
    $<$<COMPILE_LANG_AND_ID:CXX,GNU,Clang>:-ffp-contract=off>
    $<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-ffp-contract=off>)
endif()

function(parareal_add_model name)
  add_library(${name} MODULE ${ARGN})
  if(ARGN MATCHES "\\.[fF](90|95|03|08)?(;|$)")
    target_sources(${name} PRIVATE ${parareal_INCLUDE_DIR}/parareal/model.f90)
  endif()
  target_link_libraries(${name} PRIVATE parareal::model)
  # Reports a missing symbol when the model is linked instead of when a node loads it.
  target_link_options(${name} PRIVATE LINKER:--no-undefined LINKER:--as-needed)
  # An exported name that libc or libm defines too, such as gamma, would bind to theirs.
  target_link_options(${name} PRIVATE
    "LINKER:--version-script=${CMAKE_CURRENT_FUNCTION_LIST_DIR}/model-exports.map")
  set_target_properties(${name} PROPERTIES
    PREFIX ""
    Fortran_MODULE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name}.modules
    LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/${PARAREAL_MODEL_DIRECTORY})
  install(TARGETS ${name} LIBRARY DESTINATION ${PARAREAL_MODEL_DIRECTORY})
  file(GLOB bundle_config CONFIGURE_DEPENDS ${name}.bundle.toml)
  if(bundle_config)
    configure_file(${name}.bundle.toml
      ${CMAKE_BINARY_DIR}/${PARAREAL_MODEL_DIRECTORY}/${name}.bundle.toml COPYONLY)
    install(FILES ${name}.bundle.toml DESTINATION ${PARAREAL_MODEL_DIRECTORY})
  endif()
endfunction()
