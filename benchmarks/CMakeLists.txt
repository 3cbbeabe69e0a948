if(NOT PARAREAL_BUILD_TESTS)
  return()
endif()

add_executable(work_ratio work_ratio_main.cpp)
target_link_libraries(work_ratio PRIVATE parareal_standard_cases parareal_cli_jobs)

add_executable(io_benchmark io_benchmark_main.cpp)
target_link_libraries(io_benchmark PRIVATE parareal_daemon)
target_compile_definitions(io_benchmark PRIVATE WORKER_EXECUTABLE="$<TARGET_FILE:parareald>")
add_dependencies(io_benchmark parareald)

add_executable(gang_benchmark gang_benchmark_main.cpp)
target_link_libraries(gang_benchmark PRIVATE parareal_daemon parareal_standard_cases)
target_compile_definitions(gang_benchmark PRIVATE WORKER_EXECUTABLE="$<TARGET_FILE:parareald>"
                           OCEAN_HEAT_PATH="$<TARGET_FILE:ocean_heat_plugin>")
add_dependencies(gang_benchmark parareald ocean_heat_plugin)

add_executable(host_benchmark host_benchmark_main.cpp)
target_link_libraries(host_benchmark PRIVATE parareal_worker parareal_bundle_packing)
target_compile_definitions(host_benchmark PRIVATE WORKER_EXECUTABLE="$<TARGET_FILE:parareald>"
                           UNEVEN_PATH="$<TARGET_FILE:uneven_model>")
add_dependencies(host_benchmark uneven_model)

add_executable(clone_runs clone_runs_main.cpp)
target_link_libraries(clone_runs PRIVATE parareal_daemon)
