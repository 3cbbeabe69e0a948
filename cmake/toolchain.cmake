# Compiler and linker settings for every target.
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Results must be bitwise equal on every instruction set, so multiply-adds are never fused.
add_compile_options(-ffp-contract=off -Wall -Wextra)
# The example models implement fixed signatures, and these languages cannot omit a parameter's name.
add_compile_options($<$<COMPILE_LANGUAGE:C>:-Wno-unused-parameter>
                    $<$<COMPILE_LANGUAGE:Fortran>:-Wno-unused-dummy-argument>)

if(PARAREAL_SANITIZERS)
  add_compile_options(-fsanitize=${PARAREAL_SANITIZERS} -fno-sanitize-recover=all -O1 -g1)
  add_link_options(-fsanitize=${PARAREAL_SANITIZERS})
endif()
