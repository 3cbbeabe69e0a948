parareal_add_component(daemon DEPENDS parareal_api parareal_worker parareal_job parareal_delivery
                       parareal_bundle_packing)

add_executable(parareald daemon_main.cpp)
target_link_libraries(parareald PRIVATE parareal_daemon)
if(NOT PARAREAL_SANITIZERS)
  target_link_options(parareald PRIVATE -static-libstdc++ -static-libgcc)
endif()
