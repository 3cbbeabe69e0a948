#include "protocol/recovery/source_clusters.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

TEST(SourceClustersTest, BackupDiffersFromItsMergedOriginalAfterAnInterruptedRestore) {
  pb::NodeInventory rewritten;
  pb::ClusterIdentity& identity = *rewritten.add_directories()->mutable_cluster();
  identity.set_id(3);
  identity.add_ancestor_ids(1);
  pb::NodeInventory restored;
  for (const bool is_backup : {true, false}) {
    pb::DirectoryInventory& directory = *restored.add_directories();
    directory.mutable_cluster()->set_id(1);
    directory.set_is_backup(is_backup);
  }
  const std::vector<SourceCluster> clusters = list_source_clusters({&rewritten, &restored});
  ASSERT_EQ(clusters.size(), 3);
  EXPECT_EQ(clusters[1].directories, std::vector{&restored.directories(0)});
  EXPECT_TRUE(clusters[0].overrides(clusters[1]));
  EXPECT_TRUE(clusters[1].overrides(clusters[2]));
}

}  // namespace
}  // namespace parareal
