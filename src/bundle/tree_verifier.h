// Compares a directory with a manifest.
#pragma once

#include <filesystem>
#include <mutex>

#include "bundle/declared_directories.h"
#include "common/checksum.h"
#include "manifest/manifest.h"

namespace parareal {

enum class TreeScope {
  kUnpackedLayer,  // The directory has exactly the manifest's entries.
  // The directory is a machine's root, which has the files of an environment layer, except its
  // generated Python bytecode. A link may reach its target through other links. Its
  // declared directories have no other files, except excluded ones.
  kInstalledFiles,
};

enum class TreeCheck {
  kSignature,  // Detects every write, and usually calls only lstat(2).
  kContent,    // Also detects a disk's corruption, and reads every byte.
};

// Reads every byte, and returns the checksum of the files. Fails with kDataLoss if an entry
// differs, and names it.
Result<Checksum> verify_tree(const Manifest& manifest, const std::filesystem::path& root,
                             TreeScope scope, const DeclaredDirectories& declared_directories = {});
// Returns a digest of the entries' inode numbers, sizes and times, which every write changes.
Digest compute_tree_signature(const Manifest& manifest, const std::filesystem::path& root,
                              TreeScope scope,
                              const DeclaredDirectories& declared_directories = {});

// Returns the steady time at which a cache calls verify_tree again for a tree that counts as
// verified now, so that this takes at most 2% of the time. `duration_s` is that of the last call,
// if this process has made it.
double compute_next_hash_time_s(const Manifest& manifest, double duration_s = 0);

// The signature with which a tree has passed verify_tree, and the checksum that this returned.
struct TreeEvidence {
  Digest signature;
  Checksum checksum = kUnknownChecksum;
};

// Verifies a tree that other processes can modify. Thread-safe.
class TreeVerifier {
 public:
  // `manifest` outlives the verifier. `evidence` may come from another process.
  TreeVerifier(const Manifest& manifest, std::filesystem::path root, TreeScope scope,
               TreeEvidence evidence = {}, DeclaredDirectories declared_directories = {})
      : manifest_(manifest),
        root_(std::move(root)),
        scope_(scope),
        evidence_(std::move(evidence)),
        declared_directories_(std::move(declared_directories)) {}

  // Succeeds if the tree has matched the manifest ever since the first successful call. A file
  // that was modified and then restored fails too. Concurrent calls share each pass over the files
  // that begins after they were made.
  Result<void> verify(TreeCheck check);

 private:
  const Manifest& manifest_;
  const std::filesystem::path root_;
  const TreeScope scope_;
  TreeEvidence evidence_;
  const DeclaredDirectories declared_directories_;
  std::mutex mutex_;
  Digest verified_signature_;
  double verified_pass_start_time_s_ = 0;
};

}  // namespace parareal
