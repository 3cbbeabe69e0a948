#include "protocol/membership/gossip_table.h"

#include <gtest/gtest.h>

#include "protocol/state.pb.h"

namespace parareal {
namespace {

using Table = GossipTable<pb::RunSummary>;

void set_versions(Table& table, int first_index, int end_index, uint64_t version) {
  for (int index = first_index; index < end_index; ++index) {
    pb::RunSummary summary;
    summary.set_run_id(std::to_string(index));
    summary.set_version(version);
    table.restore(summary.run_id(), summary);
  }
}

// Returns the number of transferred entries. `handle_page` is called between two pages.
int pull_table(const Table& source, Table& target, const std::function<void()>& handle_page) {
  int entry_count = 0;
  std::string cursor;
  do {
    Table::Entries page;
    cursor = source.collect_differences(target.get_bucket_hashes(), page, cursor, 10'000);
    for (const pb::RunSummary& summary : page) target.restore(summary.run_id(), summary);
    entry_count += page.size();
    handle_page();
  } while (!cursor.empty());
  return entry_count;
}

TEST(GossipTableTest, OneDifferenceTransfersFewEntriesOfALargeTable) {
  Table source;
  Table target;
  set_versions(source, 0, 50'000, 1);
  EXPECT_EQ(pull_table(source, target, [] {}), 50'000);
  EXPECT_EQ(pull_table(source, target, [] {}), 0);
  set_versions(source, 7, 8, 2);
  EXPECT_LE(pull_table(source, target, [] {}), 2 * Table::kMaxEntryCountPerBucket);
  EXPECT_EQ(target.get_hash(), source.get_hash());
}

TEST(GossipTableTest, PullIsCompleteAlthoughBothTablesSplitTheirBucketsMeanwhile) {
  Table source;
  Table target;
  set_versions(source, 0, 8000, 1);
  set_versions(target, 100'000, 104'000, 1);
  int end_index = 8000;
  pull_table(source, target, [&] {
    set_versions(source, end_index, end_index + 100, 1);
    end_index += 100;
  });
  for (int index = 0; index < 8000; ++index) ASSERT_TRUE(target.find(std::to_string(index)));
}

}  // namespace
}  // namespace parareal
