file(GLOB loader_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
     fingerprint/*.cpp python/*.cpp loader/*.cpp)
parareal_add_component(worker DEPENDS parareal_model_loader parareal_gang
                       LAYERS fingerprint python loader process gang EXCLUDE ${loader_sources})

# The programs embed this library, which an uninstrumented interpreter loads.
add_library(open_tracer MODULE fingerprint/open_tracer.c)
target_compile_options(open_tracer PRIVATE -fno-sanitize=all)
target_link_options(open_tracer PRIVATE -fno-sanitize=all)
target_link_libraries(open_tracer PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(open_tracer PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
set(open_tracer_path ${CMAKE_CURRENT_BINARY_DIR}/libopen_tracer.so)
set_source_files_properties(${PROJECT_BINARY_DIR}/generated/python_adapter.cpp
                            PROPERTIES OBJECT_DEPENDS ${open_tracer_path})

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS python/python_adapter.py)
file(READ python/python_adapter.py python_adapter_source)
configure_file(python/python_adapter.cpp.in ${PROJECT_BINARY_DIR}/generated/python_adapter.cpp @ONLY)

# The client loads models too, and needs nothing else of this directory.
add_library(parareal_model_loader STATIC ${loader_sources}
            ${PROJECT_BINARY_DIR}/generated/python_adapter.cpp)
add_dependencies(parareal_model_loader open_tracer)
target_link_options(parareal_model_loader INTERFACE LINKER:--export-dynamic-symbol=__gmon_start__)
target_link_libraries(parareal_model_loader PUBLIC parareal_scheme parareal_ocean_heat ${CMAKE_DL_LIBS}
                      PRIVATE nlohmann_json::nlohmann_json)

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
