parareal_add_component(bundle DEPENDS parareal_manifest ${ZSTD_LIBRARY}
                       TEST_DEPENDS parareal_bundle_packing)
add_subdirectory(packing)
