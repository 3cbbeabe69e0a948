parareal_add_component(common DEPENDS ${FMT_TARGET} OpenSSL::Crypto protobuf::libprotobuf-lite)
