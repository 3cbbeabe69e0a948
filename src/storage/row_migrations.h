// Converts the metadata rows of earlier format versions.
#pragma once

#include "storage/metadata_table.h"

namespace parareal {

// Converts `values` from `format_version` to kDiskFormatVersion. If the file was damaged, any row
// may be missing. The caller stores the result and the new version in one transaction.
void migrate_rows(MetadataValues& values, int format_version);

}  // namespace parareal
