parareal_add_component(result DEPENDS parareal_job ${ELF_ZLIB_LIBRARY})
