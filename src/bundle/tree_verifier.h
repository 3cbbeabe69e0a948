// Compares a directory with a manifest.
#pragma once

#include <filesystem>
#include <mutex>

#include "bundle/declared_directories.h"
#include "manifest/manifest.h"

namespace parareal {

enum class TreeScope {
  kUnpackedLayer,  // The directory has exactly the manifest's entries.
  // The directory is a machine's root, which has the files of an environment layer, except its
  // generated Python bytecode. A link may reach its target through other links. Its
  // declared directories have no other files, except excluded ones.
  kInstalledFiles,
};

// Reads every byte. Fails with kDataLoss if an entry differs, and names it.
Result<void> verify_tree(const Manifest& manifest, const std::filesystem::path& root,
                         TreeScope scope, const DeclaredDirectories& declared_directories = {});
// Returns a digest of the entries' inode numbers, sizes and times, which every write changes.
Digest compute_tree_signature(const Manifest& manifest, const std::filesystem::path& root,
                              TreeScope scope,
                              const DeclaredDirectories& declared_directories = {});

// A disk's corruption changes no signature. Returns the steady time from which a tree that counts
// as verified now needs verify_tree again, so that this takes at most 2% of the time. `duration_s`
// is that of the last call, if this process has made it.
double compute_next_hash_time_s(const Manifest& manifest, double duration_s = 0);

// Verifies a tree that other processes can modify. Thread-safe.
class TreeVerifier {
 public:
  // `manifest` outlives the verifier. `known_signature` is one with which the tree has passed
  // verify_tree, possibly in another process.
  TreeVerifier(const Manifest& manifest, std::filesystem::path root, TreeScope scope,
               Digest known_signature = {}, DeclaredDirectories declared_directories = {})
      : manifest_(manifest),
        root_(std::move(root)),
        scope_(scope),
        known_signature_(std::move(known_signature)),
        declared_directories_(std::move(declared_directories)) {}

  // Succeeds if the tree has matched the manifest ever since the first successful call. That call
  // reads the files, unless they have `known_signature`, and so does each one after
  // compute_next_hash_time_s. A file that was modified and then restored fails too.
  Result<void> verify();

 private:
  const Manifest& manifest_;
  const std::filesystem::path root_;
  const TreeScope scope_;
  const Digest known_signature_;
  const DeclaredDirectories declared_directories_;
  std::mutex mutex_;
  Digest verified_signature_;
  double next_hash_time_s_ = compute_next_hash_time_s(manifest_);
};

}  // namespace parareal
