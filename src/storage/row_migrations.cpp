#include "storage/row_migrations.h"

#include <initializer_list>

#include "protocol/gossip/cluster_identity.h"
#include "storage/version_1_rows.h"

namespace parareal {
namespace {

struct RowMigration {
  int format_version;  // The first version whose rows do not need it.
  void (*convert_rows)(MetadataValues& values);
};

// Format 4 identified a cluster by a set of disk IDs, which for one that it founded has a single
// element. Earlier formats have only the disk IDs of the roster, of which a node that was down may
// lack the latest. The aliases let such a node find the others' ID.
void assign_cluster_id(MetadataValues& values) {
  StoredState state{std::move(values), {}};
  pb::ClusterIdentity identity = load_cluster_identity(state);
  std::vector<ClusterId> disk_ids;
  if (identity.alias_ids().empty() && has_cluster_rows(state.metadata)) {
    for (const auto& member : load_messages<pb::Member>(state, kMemberKeyPrefix)) {
      std::ranges::copy(member.known_disk_ids(), std::back_inserter(disk_ids));
    }
  }
  add_cluster_ids(identity, disk_ids);
  values = std::move(state.metadata);
  if (identity.id() != 0) values[kClusterKey] = identity.SerializeAsString();
}

// Applied in this order.
constexpr std::initializer_list<RowMigration> kRowMigrations = {
    {2, mark_unverified_records},
    {5, assign_cluster_id},
};

}  // namespace

void migrate_rows(MetadataValues& values, int format_version) {
  for (const RowMigration& migration : kRowMigrations) {
    if (format_version < migration.format_version) migration.convert_rows(values);
  }
}

}  // namespace parareal
