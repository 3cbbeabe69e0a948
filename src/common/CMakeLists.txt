parareal_add_component(common DEPENDS OpenSSL::Crypto protobuf::libprotobuf-lite)
target_include_directories(parareal_common SYSTEM PUBLIC
                           $<TARGET_PROPERTY:fmt::fmt,INTERFACE_INCLUDE_DIRECTORIES>)
configure_file(version.h.in ${PROJECT_BINARY_DIR}/generated/common/version.h @ONLY)
set_source_files_properties(checksum_avx2.cpp PROPERTIES SKIP_PRECOMPILE_HEADERS ON COMPILE_OPTIONS "-mavx2;-O3")
