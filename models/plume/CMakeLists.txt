cmake_minimum_required(VERSION 3.18)
project(plume LANGUAGES C)
find_package(parareal REQUIRED)

parareal_add_model(plume plume_adapter.c plume_solver.c)
target_compile_options(plume PRIVATE -O3)
