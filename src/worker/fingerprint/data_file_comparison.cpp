#include "worker/fingerprint/data_file_comparison.h"

#include <algorithm>
#include <set>
#include <vector>

namespace parareal {
namespace {

using File = pb::ModelFingerprint::File;

// The files that `first` has read without writing them, and that `second` has not.
std::vector<File> list_exclusive_inputs(const pb::ModelFingerprint& first,
                                        const pb::ModelFingerprint& second) {
  std::set<uint64_t> path_hashes;
  for (const File& file : second.data_files()) {
    if (!file.is_written()) path_hashes.insert(file.path_hash());
  }
  std::vector<File> files;
  std::ranges::copy_if(first.data_files(), std::back_inserter(files), [&](const File& file) {
    return !file.is_written() && !path_hashes.contains(file.path_hash());
  });
  return files;
}

// A cache's name may depend on its node, as through the modification time of its source.
bool is_same_cache(const File& first, const File& second) {
  return first.path_hash() == second.path_hash() ||
         (first.source_hash() != 0 && second.source_hash() != 0 &&
          (first.source_hash() == second.source_hash() ||
           first.content_hash() == second.content_hash()));
}

std::optional<uint64_t> find_link_target(const pb::ModelFingerprint& fingerprint,
                                         const File& link) {
  const auto entry = std::ranges::find(fingerprint.programs(), ~link.path_hash(), &File::path_hash);
  if (entry == fingerprint.programs().end()) return std::nullopt;
  return entry->content_hash();
}

std::optional<uint64_t> find_unexplained_input(const pb::ModelFingerprint& own,
                                               const pb::ModelFingerprint& other,
                                               const std::set<uint64_t>& link_path_hashes) {
  // A link in a temporary run directory has a random path. Any other path may select a file's role.
  const auto is_same_link_target = [&](const File& own_file, const File& other_file) {
    if (own_file.content_hash() != other_file.content_hash() ||
        (!link_path_hashes.contains(own_file.path_hash()) &&
         !link_path_hashes.contains(other_file.path_hash()))) {
      return false;
    }
    const std::optional<uint64_t> own_target = find_link_target(own, own_file);
    const std::optional<uint64_t> other_target = find_link_target(other, other_file);
    return !own_target || !other_target || own_target == other_target;
  };
  const auto has_written = [](const pb::ModelFingerprint& writer, const File& cache) {
    return std::ranges::any_of(writer.data_files(), [&](const File& file) {
      return file.is_written() && is_same_cache(file, cache);
    });
  };
  // A constructor that finds a cache need not read its sources.
  const std::vector<File> other_inputs = list_exclusive_inputs(other, own);
  if (std::ranges::any_of(other_inputs, [&](const File& file) { return has_written(own, file); }))
    return std::nullopt;
  const std::vector<File> own_inputs = list_exclusive_inputs(own, other);
  const bool has_other_content = std::ranges::any_of(other_inputs, [&](const File& file) {
    return std::ranges::none_of(own_inputs, [&](const File& own_file) {
      return is_same_link_target(own_file, file) ||
             (is_same_cache(file, own_file) && file.content_hash() == own_file.content_hash());
    });
  });
  for (const File& file : own_inputs) {
    // An input with is_unread is optional, so it counts only if `other` has a substitute.
    if (file.is_unread() && !has_other_content) continue;
    const auto is_copy = [&](const File& other_file) {
      return is_same_cache(file, other_file) || is_same_link_target(file, other_file);
    };
    if (!file.is_solver_output() && !has_written(other, file) &&
        std::ranges::none_of(other_inputs, is_copy)) {
      return file.path_hash();
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<uint64_t> find_unmatched_data_file(const pb::ModelFingerprint& actual,
                                                 const pb::ModelFingerprint& expected,
                                                 const std::set<uint64_t>& link_path_hashes) {
  if (const auto path_hash = find_unexplained_input(actual, expected, link_path_hashes))
    return path_hash;
  // A solver's cache has unknown sources.
  if (std::ranges::any_of(list_exclusive_inputs(actual, expected), &File::is_solver_output))
    return std::nullopt;
  return find_unexplained_input(expected, actual, link_path_hashes);
}

void add_link_target(uint64_t path_hash, uint64_t target_path_hash,
                     pb::ModelFingerprint& fingerprint) {
  File& entry = *fingerprint.add_programs();
  entry.set_path_hash(~path_hash);
  entry.set_content_hash(target_path_hash);
}

}  // namespace parareal
