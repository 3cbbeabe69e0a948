parareal_add_component(common DEPENDS OpenSSL::Crypto protobuf::libprotobuf-lite)
target_include_directories(parareal_common SYSTEM PUBLIC
                           $<TARGET_PROPERTY:fmt::fmt,INTERFACE_INCLUDE_DIRECTORIES>)
