# add_fuzzer(NAME library...)
#
# Compiles NAME_fuzzer.cpp in every build, so that it stays current. It becomes an executable in
# the clang build of scripts/fuzz, whose sanitizers include fuzzer-no-link.
function(add_fuzzer name)
  if(PARAREAL_SANITIZERS MATCHES "fuzzer")
    add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cpp)
  endif()
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
endfunction()

# The parsers of the I/O layer are compiled on their own, which spares clang the daemon and Beast.
add_fuzzer(frame parareal_common)
add_fuzzer(config parareal_job parareal_model_loader)
add_fuzzer(job parareal_job)
add_fuzzer(manifest parareal_manifest)
add_fuzzer(message parareal_simulator)
add_fuzzer(gang parareal_gang_runtime)
if(PARAREAL_SANITIZERS MATCHES "fuzzer")
  set(source_directory ${PROJECT_SOURCE_DIR}/src)
  target_sources(frame_fuzzer PRIVATE ${source_directory}/transport/address.cpp
                                      ${source_directory}/transport/frame.cpp)
  target_sources(config_fuzzer PRIVATE ${source_directory}/transport/address.cpp
                                       ${source_directory}/daemon/daemon_config.cpp
                                       ${source_directory}/delivery/store_config.cpp)
endif()
