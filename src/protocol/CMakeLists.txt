parareal_add_component(protocol DEPENDS parareal_scheme
                       LAYERS core membership placement context gossip blobs runs slots scheduling
                              gangs execution slices record client)
