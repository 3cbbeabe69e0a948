#include "storage/row_migrations.h"

#include <initializer_list>

namespace parareal {
namespace {

struct RowMigration {
  int format_version;  // The first version whose rows do not need it.
  void (*convert_rows)(MetadataValues& values);
};

// Applied in this order.
constexpr std::initializer_list<RowMigration> kRowMigrations = {};

}  // namespace

void migrate_rows(MetadataValues& values, int format_version) {
  for (const RowMigration& migration : kRowMigrations) {
    if (format_version < migration.format_version) migration.convert_rows(values);
  }
}

}  // namespace parareal
