// The provenance and the certificate in a result file; see docs/internals/formats.md.
#pragma once

#include <span>

#include "netcdf/output/output_file.h"
#include "netcdf/output/result_writer.h"

namespace parareal::netcdf {

// The units of the certificates' jumps and error bounds. A weighted norm has none.
std::string get_norm_units(const ResultDescription& description);

void write_provenance(OutputFile& file, const ResultDescription& description);

void write_certificates(OutputFile& file, const ResultDescription& description,
                        std::span<const CertifiedSlice> slices);

}  // namespace parareal::netcdf
