# parareal_add_component(NAME [DEPENDS target...] [TEST_DEPENDS target...]
#                        [LAYERS subdirectory...] [EXCLUDE source...] [TEST_SHARD_COUNT count]
#                        [PRECOMPILE header...])
#
# Builds the current directory as the static library parareal_NAME. Its *.proto files are compiled
# too, *_main.cpp files are left to the caller, and *_test.cpp files become the test NAME_test.
# LAYERS adds subdirectories, lowest first. The build fails if one includes a header of a later one.
# TEST_SHARD_COUNT divides NAME_test among that many processes, which ctest runs in parallel.
# PRECOMPILE adds large headers that most sources include to the library's precompiled headers.
function(parareal_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" TEST_SHARD_COUNT
                        "DEPENDS;TEST_DEPENDS;LAYERS;EXCLUDE;PRECOMPILE")
  list(TRANSFORM argument_LAYERS APPEND /*.cpp OUTPUT_VARIABLE source_patterns)
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp ${source_patterns})
  list(REMOVE_ITEM sources "" ${argument_EXCLUDE})
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cpp$")
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cpp$")

  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(schema IN LISTS schemas)
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
    cmake_path(REMOVE_EXTENSION stem)
    add_custom_command(
      OUTPUT ${generated_directory}/${stem}.pb.cc ${generated_directory}/${stem}.pb.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory} ${schema}
      DEPENDS ${schema})
    list(APPEND sources ${generated_directory}/${stem}.pb.cc)
  endforeach()

  if(argument_LAYERS)
    list(TRANSFORM argument_LAYERS APPEND /*.h OUTPUT_VARIABLE header_patterns)
    file(GLOB layer_files CONFIGURE_DEPENDS ${source_patterns} ${header_patterns})
    add_custom_command(
      OUTPUT layers.checked
      COMMAND ${CMAKE_COMMAND} -DDIRECTORY=${CMAKE_CURRENT_SOURCE_DIR} "-DLAYERS=${argument_LAYERS}"
              -P ${PROJECT_SOURCE_DIR}/cmake/check_layers.cmake
      COMMAND ${CMAKE_COMMAND} -E touch layers.checked
      DEPENDS ${layer_files}
      VERBATIM)
    list(APPEND sources ${CMAKE_CURRENT_BINARY_DIR}/layers.checked)
  endif()

  add_library(parareal_${name} STATIC ${sources})
  target_include_directories(parareal_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                             ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/models)
  target_include_directories(parareal_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(parareal_${name} PUBLIC ${argument_DEPENDS})
  if(argument_PRECOMPILE)
    target_precompile_headers(parareal_${name} PRIVATE ${PARAREAL_COMMON_HEADERS}
                              ${argument_PRECOMPILE})
  else()
    target_precompile_headers(parareal_${name} REUSE_FROM library_headers)
  endif()

  if(PARAREAL_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                          ${PROJECT_BINARY_DIR}/test_bin)
    target_link_libraries(${name}_test PRIVATE parareal_${name} ${argument_TEST_DEPENDS}
                          GTest::gmock GTest::gtest_main ${RAPIDCHECK_LIBRARY})
    target_precompile_headers(${name}_test REUSE_FROM test_headers)
    if(argument_TEST_SHARD_COUNT)
      math(EXPR last_shard_index "${argument_TEST_SHARD_COUNT} - 1")
      foreach(shard_index RANGE ${last_shard_index})
        add_test(NAME ${name}_test_${shard_index} COMMAND ${name}_test)
        set_property(TEST ${name}_test_${shard_index} PROPERTY ENVIRONMENT RC_PARAMS=seed=1
                     GTEST_TOTAL_SHARDS=${argument_TEST_SHARD_COUNT} GTEST_SHARD_INDEX=${shard_index})
      endforeach()
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test)
      set_property(TEST ${name}_test PROPERTY ENVIRONMENT RC_PARAMS=seed=1)
    endif()
  endif()
endfunction()
