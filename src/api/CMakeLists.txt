parareal_add_component(api
  DEPENDS parareal_result parareal_forecast parareal_command Boost::headers OpenSSL::SSL
          Threads::Threads
  TEST_DEPENDS parareal_transport)

# Embed each file of the status page as a raw string literal.
file(GLOB page_files CONFIGURE_DEPENDS status_page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
set(page_file_entries "")
foreach(page_file IN LISTS page_files)
  cmake_path(GET page_file FILENAME file_name)
  file(READ ${page_file} content)
  string(APPEND page_file_entries "\n{\"${file_name}\", R\"page_file(${content})page_file\"},")
endforeach()
configure_file(page_files.cpp.in page_files.cpp @ONLY)
target_sources(parareal_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
