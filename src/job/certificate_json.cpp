#include "job/certificate_json.h"

#include <limits>

#include "common/digest.h"
#include "common/limits.h"
#include "job/json_reader.h"

namespace parareal {

nlohmann::json format_certificate(const pb::Certificate& certificate) {
  nlohmann::json document{
      {"slice_index", certificate.slice_index()},
      {"sha256", format_hex(certificate.output().digest())},
      {"size_bytes", certificate.output().size_bytes()},
      {"start_sha256", format_hex(certificate.start_state().digest())},
      {"predecessor_sha256", format_hex(certificate.predecessor_output_digest())},
      {"jump", certificate.jump()},
      {"error_bound", certificate.error_bound()},
      {"work", certificate.work()},
      {"fine_solve_count", certificate.fine_solve_count()}};
  if (certificate.has_diagnostics()) {
    document["diagnostics_sha256"] = format_hex(certificate.diagnostics().digest());
    document["diagnostics_size_bytes"] = certificate.diagnostics().size_bytes();
  }
  return document;
}

Result<pb::Certificate> parse_certificate(const nlohmann::json& document) {
  constexpr double kMaxNumber = std::numeric_limits<double>::max();
  JsonReader reader(document, "the certificate");
  pb::Certificate certificate;
  certificate.set_slice_index(
      static_cast<int>(reader.get_integer("slice_index", 0, kMaxSliceCount - 1)));
  const int64_t size_bytes = reader.get_integer("size_bytes", 0, kMaxStreamedBlobSizeBytes);
  certificate.mutable_output()->set_digest(reader.get_digest("sha256"));
  certificate.mutable_output()->set_size_bytes(size_bytes);
  certificate.mutable_start_state()->set_digest(reader.get_digest("start_sha256"));
  certificate.mutable_start_state()->set_size_bytes(size_bytes);
  certificate.set_predecessor_output_digest(reader.get_digest("predecessor_sha256"));
  certificate.set_jump(reader.get_number("jump", 0, kMaxNumber));
  certificate.set_error_bound(reader.get_number("own_error_bound", 0, kMaxNumber,
                                                reader.get_number("error_bound", 0, kMaxNumber)));
  certificate.set_work(reader.get_number("work", 0, kMaxNumber));
  certificate.set_fine_solve_count(
      static_cast<int>(reader.get_integer("fine_solve_count", 0, std::numeric_limits<int>::max())));
  if (document.contains("diagnostics_sha256")) {
    pb::Blob& diagnostics = *certificate.mutable_diagnostics();
    diagnostics.set_digest(reader.get_digest("diagnostics_sha256"));
    diagnostics.set_size_bytes(
        reader.get_integer("diagnostics_size_bytes", 1, kMaxStreamedBlobSizeBytes));
  }
  RETURN_IF_ERROR(reader.get_result());
  return certificate;
}

}  // namespace parareal
