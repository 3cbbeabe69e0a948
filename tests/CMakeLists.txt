if(PARAREAL_BUILD_TESTS)
  add_subdirectory(fuzz)

  # The scheme's test model as a plug-in, for the end-to-end tests. The static protobuf library is not
  # position-independent, so the linker discards the helpers of test_model.cpp that need it.
  add_library(test_ring_plugin MODULE support/test_ring_plugin.cpp
                                      ../src/scheme/oracles/test_model.cpp)
  add_dependencies(test_ring_plugin parareal_scheme)
  target_include_directories(test_ring_plugin SYSTEM PRIVATE
                             $<TARGET_PROPERTY:parareal_scheme,INTERFACE_INCLUDE_DIRECTORIES>)
  target_link_libraries(test_ring_plugin PRIVATE fmt::fmt-header-only)
  target_compile_options(test_ring_plugin PRIVATE -ffunction-sections -fdata-sections
                         -fvisibility=hidden)
  target_link_options(test_ring_plugin PRIVATE -Wl,--gc-sections)
  set_target_properties(test_ring_plugin PROPERTIES PREFIX "" OUTPUT_NAME test-ring
                        LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/end_to_end_models)
endif()
