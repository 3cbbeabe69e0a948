"""The release's version. CMakeLists.txt and pyproject.toml read it from here."""

__version__ = "0.6.0"
