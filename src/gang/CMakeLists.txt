parareal_add_component(gang DEPENDS parareal_transport LAYERS mesh)
