find_package(CURL REQUIRED)  # Only its headers; see curl_library.h.
parareal_add_component(delivery DEPENDS parareal_result parareal_command ${CMAKE_DL_LIBS}
                       ${ELF_ZLIB_LIBRARY})
target_include_directories(parareal_delivery SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})
