#include "bundle/packing/bundle_builder.h"
#include "cli/commands/commands.h"
#include "cli/jobs/job_bundle.h"
#include "cli/support/console.h"
#include "common/atomic_file.h"
#include "job/bundle_json.h"
#include "job/command_json.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

struct ModelBundleCommand {
  std::string source;
  std::string model_name;
  std::string command_program;
  std::string output_directory;

  void add_options(Command& command) {
    command.add_required("SOURCE", source, "File or directory of the model")
        .add_option("--name", model_name, "Selects one of several models in the directory")
        .add_option(
            "--command", command_program,
            "Bundle the directory of a command model whose command starts with this program")
        .add_option("--output", output_directory,
                    "Write each blob into this directory, named by its SHA-256 digest");
  }

  Result<ExitCode> execute() const {
    const bool has_default_name = model_name.empty() && !command_program.empty();
    const Result<std::shared_ptr<const PackedBundle>> packed = pack_model(
        source, has_default_name ? kDefaultCommandModelName : model_name, command_program);
    RETURN_IF_ERROR(packed);
    const Bundle& bundle = (*packed)->get_bundle();
    if (!output_directory.empty()) fs::create_directories(output_directory);
    nlohmann::json blobs = nlohmann::json::array();
    int64_t size_bytes = 0;
    for (const SizedDigest& blob : bundle.blobs) {
      blobs.push_back({{"sha256", format_hex(blob.digest)}, {"size_bytes", blob.size_bytes}});
      size_bytes += blob.size_bytes;
      if (output_directory.empty()) continue;
      const Result<std::string> bytes = (*packed)->read_blob(blob.digest);
      RETURN_IF_ERROR(bytes);
      RETURN_IF_ERROR(replace_file(fs::path(output_directory) / format_hex(blob.digest), *bytes));
    }
    print_result({{"name", bundle.settings.model_name},
                  {kModelBundleKey, format_model_bundle(bundle.digest, bundle.manifest_digest)},
                  {"size_bytes", size_bytes},
                  {"blobs", blobs}},
                 fmt::format("model {}: sha256 {}, {:.1f} MB in {} blobs",
                             bundle.settings.model_name, format_hex(bundle.digest),
                             static_cast<double>(size_bytes) / 1e6, blobs.size()));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_model_bundle_command(Command& parent) {
  parent.add_command<ModelBundleCommand>(
      "bundle", "Print the digest of a model's bundle, and write its blobs for an HTTP client");
}

}  // namespace parareal::cli
