// The user's own files, which become a bundle's model layer.
#pragma once

#include "bundle/packing/bundle_config.h"
#include "bundle/packing/layer_tree.h"

namespace parareal {

struct ModelSource {
  std::string name;
  std::filesystem::path directory;  // Absolute. The model sees it as kModelMountPath.
  std::string file_name;            // NAME.so or NAME.model.py. Empty for a command.
  BundleConfig config{};
  LayerTree tree{};
  std::string command_program{};

  bool is_command() const { return file_name.empty(); }
  bool is_python() const { return file_name.ends_with(".py"); }
  std::string get_config_name() const { return name + ".bundle.toml"; }
};

// The parameters are those of a BundleRequest.
Result<ModelSource> read_model_source(const std::filesystem::path& source_path,
                                      const std::string& model_name);
Result<ModelSource> read_command_source(const std::filesystem::path& directory,
                                        const std::string& model_name,
                                        const std::string& command_program);

// Adds files or directories under the source's directory, unless they are excluded.
Result<void> add_model_files(ModelSource& source, const std::vector<std::string>& names);

}  // namespace parareal
