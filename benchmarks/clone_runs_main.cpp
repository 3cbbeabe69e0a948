// Multiplies the ended runs of a stopped cluster, for docs/internals/queue-benchmark.md. Each clone
// has its own run ID, rows and blob files. Its blobs match their digests, but not the serial solve.
#include <cstring>
#include <map>
#include <thread>

#include "common/check.h"
#include "common/digest.h"
#include "common/file.h"
#include "common/run_id.h"
#include "protocol/blobs/blob_table.h"
#include "storage/data_directory.h"
#include "storage/metadata_database.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxClonedBlobSizeBytes = 1 << 20;
constexpr size_t kRunIdSize = 16;

// By original value, the run IDs and digests of one clone, which have the same sizes.
using Replacements = std::map<std::string, std::string, std::less<>>;

// A row of a run, and where its value has a run ID or a digest.
struct RowTemplate {
  std::string key_prefix;
  const std::string* run_id = nullptr;
  std::string key_suffix;
  std::string value;
  std::vector<std::pair<size_t, const std::string*>> replacements_by_offset{};
};

class NodeCloner {
 public:
  explicit NodeCloner(const fs::path& data_directory)
      : blob_directory_(data_directory / kBlobDirectoryName) {
    auto database = MetadataDatabase::open(data_directory / kMetadataFileName);
    CHECK(database, "{}", database.error().message);
    database_ = *std::move(database);
    state_.metadata = database_->take_initial_values();
    for (const auto& pin : load_messages<pb::StoredPin>(state_, kPinKeyPrefix)) {
      const auto content =
          read_file(blob_directory_ / format_hex(pin.digest()), kMaxClonedBlobSizeBytes);
      CHECK(content && content->size() >= sizeof(int), "cannot clone run_id={}", pin.run_id());
      blobs_[pin.digest()] = *content;
    }
  }

  const std::map<Digest, std::string>& get_blobs() const { return blobs_; }

  // `blobs` are those of all nodes.
  void write_clones(const std::map<Digest, std::string>& blobs, int clone_count) {
    for (const auto& summary : load_messages<pb::RunSummary>(state_, kRunKeyPrefix)) {
      CHECK(!is_active(summary), "run_id={} has not ended", summary.run_id());
      run_ids_[summary.run_id()];
    }
    for (const auto& [digest, content] : blobs) digests_[digest];
    const std::vector<RowTemplate> templates = make_templates();
    for (int clone_index = 1; clone_index <= clone_count; ++clone_index) {
      for (auto& [run_id, clone_id] : run_ids_)
        clone_id = compute_run_id(fmt::format("{}/{}", run_id, clone_index));
      write_blobs(blobs, clone_index);
      write_rows(templates);
    }
  }

 private:
  std::vector<RowTemplate> make_templates() const {
    std::vector<RowTemplate> templates;
    for (const auto& [key, value] : state_.metadata) {
      const size_t id_offset = key.find('/') + 1;
      const auto run_id = run_ids_.find(key.substr(id_offset, kRunIdSize));
      if (run_id == run_ids_.end()) continue;
      RowTemplate& row = templates.emplace_back(RowTemplate{
          key.substr(0, id_offset), &run_id->second, key.substr(id_offset + kRunIdSize), value});
      for (size_t offset = 0; offset < value.size(); ++offset) {
        const std::string_view rest = std::string_view(value).substr(offset);
        if (rest.starts_with(run_id->first)) {
          row.replacements_by_offset.emplace_back(offset, &run_id->second);
        } else if (const auto digest = digests_.find(rest.substr(0, kDigestSizeBytes));
                   digest != digests_.end()) {
          row.replacements_by_offset.emplace_back(offset, &digest->second);
        }
      }
    }
    return templates;
  }

  void write_blobs(const std::map<Digest, std::string>& blobs, int clone_index) {
    for (auto [digest, content] : blobs) {
      std::memcpy(content.data(), &clone_index, sizeof clone_index);
      // States that differ only in their first bytes must stay different.
      std::memcpy(content.data() + sizeof clone_index, digest.data(),
                  std::min(digest.size(), content.size() - sizeof clone_index));
      const Digest& clone_digest = digests_.at(digest) = compute_digest(content);
      if (!blobs_.contains(digest)) continue;
      const Result<void> written = write_new_file(blob_directory_ / format_hex(clone_digest),
                                                  std::as_bytes(std::span(content)));
      CHECK(written, "{}", written.error().message);
    }
  }

  void write_rows(const std::vector<RowTemplate>& templates) {
    MetadataChanges changes;
    for (const RowTemplate& row : templates) {
      std::string value = row.value;
      for (const auto& [offset, replacement] : row.replacements_by_offset)
        value.replace(offset, replacement->size(), *replacement);
      std::string key = row.key_prefix + *row.run_id + row.key_suffix;
      if (pb::StoredPin pin; row.key_prefix == kPinKeyPrefix && pin.ParseFromString(value))
        key = get_pin_key(pin.run_id(), pin.digest());
      changes[std::move(key)] = std::move(value);
    }
    const Result<void> committed = database_->commit(changes);
    CHECK(committed, "{}", committed.error().message);
  }

  const fs::path blob_directory_;
  std::unique_ptr<MetadataDatabase> database_;
  StoredState state_;
  std::map<Digest, std::string> blobs_;
  Replacements run_ids_;
  Replacements digests_;
};

}  // namespace
}  // namespace parareal

int main(int argument_count, char** arguments) {
  using namespace parareal;
  if (argument_count < 3) {
    fmt::print(stderr, "usage: clone_runs CLONES_PER_RUN DATA_DIRECTORY...\n");
    return 2;
  }
  const int clone_count = std::stoi(arguments[1]);
  std::vector<NodeCloner> nodes(arguments + 2, arguments + argument_count);
  std::map<Digest, std::string> blobs;
  for (const NodeCloner& node : nodes)
    blobs.insert(node.get_blobs().begin(), node.get_blobs().end());
  std::vector<std::jthread> threads;
  threads.reserve(nodes.size());
  for (NodeCloner& node : nodes)
    threads.emplace_back([&node, &blobs, clone_count] { node.write_clones(blobs, clone_count); });
}
