parareal_add_component(storage DEPENDS parareal_protocol ${SQLITE_LIBRARY} Threads::Threads ${CMAKE_DL_LIBS})

if(PARAREAL_BUILD_TESTS)
  # The wrappers also intercept SQLite's calls, since it is linked statically.
  target_sources(storage_test PRIVATE testing/disk_faults.cpp)
  target_link_options(storage_test PRIVATE
                      LINKER:--wrap=fsync,--wrap=fdatasync,--wrap=write,--wrap=pwrite64,--wrap=pread64)
endif()
