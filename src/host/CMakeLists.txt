# The host runs on a bundle's libc and libm, and exports no symbol that could replace a model's. It
# is never instrumented, because models are not.
add_executable(parareal-host channel.cpp executable/host_main.cpp executable/library_server.cpp
               executable/remote_gang.cpp executable/root_confinement.cpp
               ../common/input_spinner.cpp)
target_include_directories(parareal-host PRIVATE ${PROJECT_SOURCE_DIR}/src
                           ${PROJECT_SOURCE_DIR}/include)
target_compile_options(parareal-host PRIVATE -fno-sanitize=all -fno-exceptions)
target_link_options(parareal-host PRIVATE -fno-sanitize=all -static-libstdc++ -static-libgcc -s
                    LINKER:--gc-sections LINKER:--no-as-needed)
set_target_properties(parareal-host PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

parareal_add_component(host DEPENDS parareal_scheme TEST_DEPENDS parareal_ocean_heat)

set(host_executable_path ${CMAKE_CURRENT_BINARY_DIR}/parareal-host)
set(python_adapter_path ${CMAKE_CURRENT_SOURCE_DIR}/python_adapter.py)
set(embedded_source ${PROJECT_BINARY_DIR}/generated/host/embedded_files.cpp)
configure_file(embedded_files.cpp.in ${embedded_source} @ONLY)
set(embedded_digests ${PROJECT_BINARY_DIR}/generated/host/embedded_digests.h)
add_custom_command(OUTPUT ${embedded_digests}
                   COMMAND ${CMAKE_COMMAND} -E sha256sum ${host_executable_path} ${python_adapter_path}
                           | sed "s,^,// ," > ${embedded_digests}
                   DEPENDS parareal-host ${python_adapter_path} VERBATIM)
set_source_files_properties(${embedded_source} PROPERTIES OBJECT_DEPENDS ${embedded_digests})
target_sources(parareal_host PRIVATE ${embedded_source})
add_dependencies(parareal_host parareal-host)

if(PARAREAL_BUILD_TESTS)
  add_library(ocean_heat_plugin MODULE testing/ocean_heat_plugin.cpp)
  target_link_libraries(ocean_heat_plugin PRIVATE parareal_ocean_heat)
  set_target_properties(ocean_heat_plugin PROPERTIES PREFIX "" OUTPUT_NAME ocean-heat)
  add_dependencies(host_test ocean_heat_plugin test_ring_plugin lorenz96 tiled_model)
  target_compile_definitions(host_test PRIVATE OCEAN_HEAT_PATH="$<TARGET_FILE:ocean_heat_plugin>"
                             TEST_RING_PATH="$<TARGET_FILE:test_ring_plugin>"
                             LORENZ96_PATH="$<TARGET_FILE:lorenz96>"
                             TILED_PATH="$<TARGET_FILE:tiled_model>")
endif()
