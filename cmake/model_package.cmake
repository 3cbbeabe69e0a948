# Provides the model interface to find_package(parareal), both when installed and from the build
# directory. The example models use the latter, so each also builds as a project of its own.
include(CMakePackageConfigHelpers)

set(package_directory lib/cmake/parareal)
set(parareal_DIR ${PROJECT_BINARY_DIR}/${package_directory})
configure_file(cmake/parareal-config.cmake ${parareal_DIR}/parareal-config.cmake COPYONLY)
configure_file(cmake/model-exports.map ${parareal_DIR}/model-exports.map COPYONLY)
write_basic_package_version_file(${parareal_DIR}/parareal-config-version.cmake
                                 COMPATIBILITY SameMinorVersion ARCH_INDEPENDENT)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/include ${PROJECT_BINARY_DIR}/include SYMBOLIC)

install(DIRECTORY include/parareal DESTINATION include COMPONENT model_interface)
install(DIRECTORY ${parareal_DIR}/ DESTINATION ${package_directory} COMPONENT model_interface)
install(DIRECTORY models/aquifer models/cooling models/estuary models/lorenz96 models/plate models/reaction
                  models/river
        models/plume models/soil_heat DESTINATION share/parareal/models COMPONENT model_interface)
