parareal_add_component(protocol DEPENDS parareal_scheme
                       LAYERS core membership placement context gossip blobs runs demands scheduling
                              gangs slices record client)
