# The third-party headers that most sources parse. Libraries reuse those of the target
# library_headers, and tests those of test_headers. A source still includes what it uses, which
# clang-tidy checks without these headers. A source with its own optimization level must set
# SKIP_PRECOMPILE_HEADERS, or g++ 12 can crash.
set(PARAREAL_COMMON_HEADERS
    <algorithm> <array> <chrono> <cmath> <deque> <filesystem> <functional> <map> <memory> <numeric>
    <optional> <random> <ranges> <set> <span> <string> <unordered_map> <variant> <vector>
    <fmt/format.h> <fmt/ranges.h> <google/protobuf/extension_set.h>
    <google/protobuf/generated_message_util.h> <google/protobuf/map_field_lite.h>)

# g++ 12 drops the pragmas of a precompiled header, with which libstdc++ disables these.
foreach(warning IN ITEMS array-bounds stringop-overflow stringop-overread)
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-${warning}>)
endforeach()

set(empty_source ${PROJECT_BINARY_DIR}/generated/empty.cpp)
file(CONFIGURE OUTPUT ${empty_source} CONTENT "")

add_library(library_headers OBJECT ${empty_source})
target_precompile_headers(library_headers PRIVATE ${PARAREAL_COMMON_HEADERS})

if(PARAREAL_BUILD_TESTS)
  # An executable, because a header is valid only for the options that compiled it, such as -fPIE.
  add_executable(test_headers ${empty_source})
  set_target_properties(test_headers PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                        ${PROJECT_BINARY_DIR}/generated)
  target_link_libraries(test_headers PRIVATE GTest::gmock GTest::gtest_main)
  target_precompile_headers(test_headers PRIVATE ${PARAREAL_COMMON_HEADERS} <gmock/gmock.h>
                            <gtest/gtest.h>)
endif()
