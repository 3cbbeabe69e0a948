if(NOT PARAREAL_BUILD_TESTS)
  return()
endif()

parareal_add_component(simulator DEPENDS parareal_gang_core parareal_standard_cases parareal_forecast parareal_ocean_heat
                                         protobuf::libprotobuf
                       LAYERS scenarios TEST_SHARD_COUNT 16)

# The protocol's messages have no reflection, so the event log reads their descriptors from a file.
file(GLOB protocol_schemas CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/protocol/*.proto)
set(descriptor_file ${CMAKE_CURRENT_BINARY_DIR}/protocol.descriptors)
add_custom_command(
  OUTPUT ${descriptor_file}
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --include_imports
          --descriptor_set_out=${descriptor_file} ${protocol_schemas}
  DEPENDS ${protocol_schemas} ${PROJECT_SOURCE_DIR}/src/scheme/scheme.proto)
target_sources(parareal_simulator PRIVATE ${descriptor_file})
set_source_files_properties(message_format.cpp PROPERTIES COMPILE_DEFINITIONS
                            PARAREAL_DESCRIPTOR_FILE="${descriptor_file}")

add_executable(parareal-simulate simulate_main.cpp)
target_link_libraries(parareal-simulate PRIVATE parareal_simulator)
set_target_properties(parareal-simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                      ${PROJECT_BINARY_DIR}/test_bin)
