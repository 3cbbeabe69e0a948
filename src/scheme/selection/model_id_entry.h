// Represents the files of a model ID in the fingerprint of a comparison between nodes.
#pragma once

#include <boost/endian/conversion.hpp>
#include <string>

#include "common/digest.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// The result belongs in ModelFingerprint.programs.
inline pb::ModelFingerprint::File make_model_id_entry(const std::string& model_id) {
  const Digest digest = compute_digest(model_id);
  pb::ModelFingerprint::File entry;
  entry.set_content_hash(
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(digest.data())));
  return entry;
}

inline bool is_model_id_entry(const pb::ModelFingerprint::File& entry) {
  return entry.path_hash() == 0;
}

}  // namespace parareal
