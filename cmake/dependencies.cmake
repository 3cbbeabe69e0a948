# Third-party libraries. Those of parareald are static, so that it needs only glibc at run time.
set(OPENSSL_USE_STATIC_LIBS ON)
set(Protobuf_USE_STATIC_LIBS ON)
find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
# scripts/build unpacks Boost there unless it is installed.
find_package(Boost 1.81 REQUIRED CONFIG PATHS ${PROJECT_SOURCE_DIR}/build/tools/libboost1.81-dev/usr)
link_libraries(Boost::headers)
find_package(fmt REQUIRED)  # Only its headers; src/common compiles the library.
find_package(nlohmann_json REQUIRED)
find_library(SQLITE_LIBRARY libsqlite3.a REQUIRED)
find_library(ZSTD_LIBRARY libzstd.a REQUIRED)
find_library(ELF_LIBRARY libelf.a REQUIRED)
find_library(ELF_ZLIB_LIBRARY libz.a REQUIRED)

if(PARAREAL_BUILD_TESTS)
  find_package(GTest REQUIRED)
  find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)
endif()
