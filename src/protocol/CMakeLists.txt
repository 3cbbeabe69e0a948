parareal_add_component(protocol DEPENDS parareal_scheme PRECOMPILE <protocol/wire.pb.h>
                       LAYERS core membership placement context gossip blobs runs slots scheduling
                              gangs execution slices queue record requests recovery)
