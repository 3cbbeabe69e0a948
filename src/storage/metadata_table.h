// The checksummed key-value table in a metadata file. docs/internals/formats.md describes its
// format.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "storage/sqlite_connection.h"

namespace parareal {

// The version of the whole data directory.
inline constexpr int kDiskFormatVersion = 6;
// The first version with checksums. They are seeded with the version, so that no release salvages
// the rows of a later one.
inline constexpr int kMinChecksummedFormatVersion = 2;

using MetadataValues = std::map<std::string, std::string>;
// An absent value erases its key.
using MetadataChanges = std::map<std::string, std::optional<std::string>>;

// Whether to omit a row from a result, given the result's rows with lower keys. It may add the
// value to those in a more compact form.
using RowFilter = std::function<bool(const std::string& key, const std::string& value,
                                     MetadataValues& earlier_rows)>;

// Replaces the table, of any format version, by one that has `values`, in one transaction.
Result<void> create_metadata_table(SqliteConnection& connection, const MetadataValues& values);
// The caller begins and ends the transaction.
Result<void> update_metadata_table(SqliteConnection& connection, const MetadataChanges& changes);
Result<int> read_format_version(SqliteConnection& connection);
Result<void> write_format_version(SqliteConnection& connection);

// Fails with kDataLoss if SQLite's integrity check fails.
Result<void> check_structure(SqliteConnection& connection);
// Also fails with kDataLoss if the schema is damaged, or a row is altered, missing or stale.
Result<MetadataValues> read_verified_rows(SqliteConnection& connection, int format_version,
                                          const RowFilter& omits_row = {});
// Adds the rows with this prefix, whose last byte is below 0xff. Fails with kDataLoss for an
// altered one.
Result<void> read_prefixed_rows(SqliteConnection& connection, const std::string& key_prefix,
                                MetadataValues& values);

struct SalvagedRows {
  MetadataValues values;
  int format_version = kDiskFormatVersion;  // By their checksums, since the header may be damaged.
};
// Returns the rows of a damaged file that are reachable and match their checksums.
Result<SalvagedRows> salvage_rows(SqliteConnection& connection);

bool has_version_1_schema(SqliteConnection& connection);
// Version 1 has no checksums, so its rows cannot be verified.
Result<MetadataValues> read_version_1_rows(SqliteConnection& connection);

}  // namespace parareal
