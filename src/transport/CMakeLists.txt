parareal_add_component(transport DEPENDS parareal_storage OpenSSL::SSL Boost::headers)
# g++ 12 keeps the filter's state in registers only at -O3.
set_source_files_properties(chunk_codec.cpp PROPERTIES SKIP_PRECOMPILE_HEADERS ON
                            COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
