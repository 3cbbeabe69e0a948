// Bundles of test models, and the workers that run them.
#pragma once

#include <unistd.h>

#include "bundle/bundle_cache.h"
#include "bundle/packing/bundle_builder.h"
#include "common/file.h"
#include "common/test_directory.h"
#include "worker/loader/model_loader.h"
#include "worker/process/process_spawner.h"

namespace parareal {

// Its bundle cache lasts as long as this process.
inline WorkerCommand make_test_worker_command() {
  static const TemporaryDirectory kCacheDirectory;
  return {.executable = WORKER_EXECUTABLE, .bundle_cache_directory = kCacheDirectory.get_path()};
}

// Bundles the library `path` and unpacks it into that cache.
inline pb::ModelSpecification bundle_test_model(const std::filesystem::path& path,
                                                pb::Isolation isolation = pb::ISOLATION_NONE) {
  const std::filesystem::path cache_directory = make_test_worker_command().bundle_cache_directory;
  const PackedBundle packed = *create_bundle({.source = path, .cache_directory = cache_directory});
  const Bundle bundle = BundleCache(cache_directory)
                            .unpack(packed.get_bundle().manifest_digest, packed.get_blob_reader())
                            ->get_bundle();
  pb::ModelSpecification model;
  model.set_name(bundle.settings.model_name);
  model.mutable_bundle()->set_digest(bundle.digest);
  model.mutable_bundle()->mutable_blobs()->mutable_root()->set_digest(bundle.manifest_digest);
  model.mutable_bundle()->set_isolation(isolation);
  return model;
}

// `process_id` is that of an unisolated model, or of its child. Their group's leader is the host.
inline pid_t find_worker_id(pid_t process_id) {
  const std::string line = *read_file(fmt::format("/proc/{}/stat", getpgid(process_id)), 4096);
  return std::stoi(line.substr(line.rfind(')') + 4));
}

}  // namespace parareal
