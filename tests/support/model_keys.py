"""Plug-ins that read given job keys."""

from support.model_builders import compile_slab_plugin


def compile_plugin_with_keys(directory, key_count):
    create_body = f"""for (int index = 0; index < {key_count}; ++index) {{
        char key[32];
        snprintf(key, sizeof key, "rate_%d", index);
        config->get_number(config, key, 1, 0, 9);
    }}"""
    compile_slab_plugin(directory, create_body=create_body)
