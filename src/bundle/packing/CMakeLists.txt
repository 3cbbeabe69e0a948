parareal_add_component(bundle_packing DEPENDS parareal_bundle parareal_job ${ELF_LIBRARY}
                       ${ELF_ZLIB_LIBRARY})
# The client also loads the shared zlib and zstd, whose calls must not bind to these copies.
target_link_options(parareal_bundle_packing INTERFACE LINKER:--exclude-libs=libz.a
                    LINKER:--exclude-libs=libzstd.a)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS list_python_files.py
             compile_bytecode.py)
file(READ list_python_files.py list_python_files_source)
file(READ compile_bytecode.py compile_bytecode_source)
configure_file(python_scripts.cpp.in ${PROJECT_BINARY_DIR}/generated/python_scripts.cpp @ONLY)
target_sources(parareal_bundle_packing PRIVATE ${PROJECT_BINARY_DIR}/generated/python_scripts.cpp)
