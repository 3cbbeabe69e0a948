// The provenance and the certificate in a result file; see docs/internals/formats.md.
#pragma once

#include <span>

#include "result/array_file.h"
#include "result/result_writer.h"

namespace parareal {

// The units of the certificates' jumps and error bounds. A weighted norm has none.
std::string get_norm_units(const ResultDescription& description);

void write_provenance(ArrayFile& file, const ResultDescription& description);

void write_certificates(ArrayFile& file, const ResultDescription& description,
                        std::span<const CertifiedSlice> slices);

}  // namespace parareal
