parareal_add_component(cli_jobs DEPENDS parareal_cli_client parareal_model_loader parareal_netcdf
                       parareal_bundle_packing parareal_command LAYERS ocean)
