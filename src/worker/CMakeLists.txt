parareal_add_component(worker DEPENDS parareal_model_loader parareal_gang
                       EXCLUDE model_loader.cpp)

# The client loads models too, and needs nothing else of this directory.
add_library(parareal_model_loader STATIC model_loader.cpp)
target_link_libraries(parareal_model_loader PUBLIC parareal_common parareal_ocean_heat ${CMAKE_DL_LIBS})

if(PARAREAL_BUILD_TESTS)
  set(test_model_directory ${PROJECT_BINARY_DIR}/test_models)
  add_library(faulty_model MODULE testing/faulty_model.cpp)
  target_include_directories(faulty_model PRIVATE ${PROJECT_SOURCE_DIR}/include)
  set_target_properties(faulty_model PROPERTIES PREFIX "" OUTPUT_NAME faulty
                        LIBRARY_OUTPUT_DIRECTORY ${test_model_directory})
  # The client of a sanitizer run is not instrumented, and loads the model too.
  target_compile_options(faulty_model PRIVATE -fno-sanitize=all)
  target_link_options(faulty_model PRIVATE -fno-sanitize=all)
  add_dependencies(worker_test faulty_model parareald)
  target_compile_definitions(worker_test PRIVATE TEST_MODEL_DIRECTORY="${test_model_directory}"
                             WORKER_EXECUTABLE="$<TARGET_FILE:parareald>")
endif()
