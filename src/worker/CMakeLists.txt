file(GLOB loader_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} loader/*.cpp)
parareal_add_component(worker DEPENDS parareal_model_loader parareal_gang_runtime parareal_command
                       TEST_DEPENDS parareal_bundle_packing
                       LAYERS loader process gang EXCLUDE ${loader_sources})

# The client loads models too, and needs nothing else of this directory.
add_library(parareal_model_loader STATIC ${loader_sources})
target_link_libraries(parareal_model_loader PUBLIC parareal_bundle parareal_host parareal_ocean_heat)

if(PARAREAL_BUILD_TESTS)
  set(test_model_directory ${PROJECT_BINARY_DIR}/test_models)
  set(tiled_model_directory ${PROJECT_BINARY_DIR}/tiled_test_model)
  function(add_test_model name directory)
    add_library(${name}_model MODULE testing/${name}_model.cpp)
    target_include_directories(${name}_model PRIVATE ${PROJECT_SOURCE_DIR}/include)
    set_target_properties(${name}_model PROPERTIES PREFIX "" OUTPUT_NAME ${name}
                          LIBRARY_OUTPUT_DIRECTORY ${directory})
    # The client of a sanitizer run is not instrumented, and loads the model too.
    target_compile_options(${name}_model PRIVATE -fno-sanitize=all)
    target_link_options(${name}_model PRIVATE -fno-sanitize=all)
  endfunction()
  add_test_model(faulty ${test_model_directory})
  add_test_model(tiled ${tiled_model_directory})
  add_test_model(uneven ${tiled_model_directory})
  target_sources(worker_test PRIVATE testing/signal_environment.cpp)
  add_dependencies(worker_test faulty_model tiled_model uneven_model parareald)
  target_compile_definitions(worker_test PRIVATE TEST_MODEL_DIRECTORY="${test_model_directory}"
                             TILED_MODEL_DIRECTORY="${tiled_model_directory}"
                             WORKER_EXECUTABLE="$<TARGET_FILE:parareald>")
endif()
