# The installation layout, and the Debian package and tarball that scripts/package makes of it. The
# programs find each other and lib/parareal/models relative to their own location.
add_custom_target(installed_targets)
add_dependencies(installed_targets parareal parareald aquifer cooling lorenz96 plate plume
                 soil-heat)
install(TARGETS parareal parareald DESTINATION bin)
install(FILES systemd/parareald.service DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME parareal.conf)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/parareal DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples slurm DESTINATION share/parareal
        USE_SOURCE_PERMISSIONS PATTERN "build*" EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION share/doc/parareal)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
        DESTINATION share/doc/parareal)
# The manual's links to these directories then work in an installation too.
foreach(target ../../parareal/examples ../../parareal/models ../../../include)
  cmake_path(GET target FILENAME name)
  file(CREATE_LINK ${target} ${CMAKE_CURRENT_BINARY_DIR}/${name} SYMBOLIC)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name} DESTINATION share/doc/parareal)
endforeach()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ../LICENSE third-party-notice)
file(READ ${PROJECT_SOURCE_DIR}/LICENSE license_text)
file(READ third-party-notice notice_text)
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/copyright "${license_text}${notice_text}")
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/copyright DESTINATION share/doc/parareal)
string(REGEX MATCHALL "\n  [a-z][^ ]+" notice_packages "${notice_text}")
foreach(package IN LISTS notice_packages)
  string(STRIP "${package}" package)
  # Other distributions have no such file.
  install(FILES /usr/share/doc/${package}/copyright DESTINATION share/doc/parareal/third-party
          RENAME ${package} OPTIONAL)
endforeach()
install(FILES debian/lintian-overrides DESTINATION share/lintian/overrides RENAME parareal)
# Debian policy requires a compressed changelog.
set(changelog_path ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz)
add_custom_command(OUTPUT ${changelog_path}
                   COMMAND gzip -9nc ${PROJECT_SOURCE_DIR}/CHANGELOG.md > ${changelog_path}
                   DEPENDS ${PROJECT_SOURCE_DIR}/CHANGELOG.md)
add_custom_target(changelog ALL DEPENDS ${changelog_path})
add_dependencies(installed_targets changelog)
install(FILES ${changelog_path} DESTINATION share/doc/parareal)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_PACKAGE_FILE_NAME parareal-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_PACKAGE_CONTACT "The parareal authors <maintainers@users.noreply.pipelined-parareal-time-slice-cluster-so.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "cluster service for certified parallel-in-time simulation")
set(CPACK_PACKAGE_DESCRIPTION
    "Splits time-stepping runs into slices, solves them on many machines with the
Parareal method, and bounds each result's distance from the serial solve.")
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ
    GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)

set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "bubblewrap, systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
    "ferret-datasets, python3, python3-netcdf4, python3-numpy, python3-xarray, python3-zarr")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
