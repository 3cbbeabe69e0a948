parareal_add_component(ocean_heat DEPENDS parareal_common TEST_DEPENDS parareal_scheme
                       LAYERS support basin problem series kernels tiling fine coarse
                       EXCLUDE kernels/kernel_table.cpp)
# g++ 12 vectorizes the setup and layout conversion loops only at -O3.
set_source_files_properties(basin/block_layout.cpp support/distance_transform.cpp
                            problem/generated_currents.cpp coarse/deep_levels.cpp
                            coarse/mixed_layer.cpp coarse/multirate_solver.cpp
                            support/poisson_solver.cpp
                            PROPERTIES SKIP_PRECOMPILE_HEADERS ON
                                       COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)

# The kernels are one source, compiled once per instruction set into a namespace of that name.
foreach(instruction_set IN ITEMS sse2 avx2 avx512f)
  set(target parareal_ocean_heat_${instruction_set})
  add_library(${target} OBJECT kernels/kernel_table.cpp)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/models)
  target_compile_options(${target} PRIVATE -m${instruction_set} -O2)
  target_compile_definitions(${target} PRIVATE OCEAN_HEAT_INSTRUCTION_SET=${instruction_set})
  target_sources(parareal_ocean_heat PRIVATE $<TARGET_OBJECTS:${target}>)

  if(PARAREAL_BUILD_TESTS)
    # The linker could select a shared inline function from this object for every caller, which
    # would crash on a CPU without the instruction set.
    add_test(NAME ocean_heat_${instruction_set}_has_no_weak_functions
             COMMAND ${CMAKE_NM} --defined-only $<TARGET_OBJECTS:${target}>)
    set_tests_properties(ocean_heat_${instruction_set}_has_no_weak_functions
                         PROPERTIES FAIL_REGULAR_EXPRESSION " W ")
  endif()
endforeach()

if(PARAREAL_BUILD_TESTS)
  add_executable(ocean_heat_benchmark benchmark_main.cpp)
  target_link_libraries(ocean_heat_benchmark PRIVATE parareal_ocean_heat)
  add_executable(ocean_heat_gang_benchmark gang_benchmark_main.cpp)
  target_link_libraries(ocean_heat_gang_benchmark PRIVATE parareal_ocean_heat parareal_scheme)
endif()
