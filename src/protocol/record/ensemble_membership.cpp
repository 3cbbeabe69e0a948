#include "protocol/record/ensemble_membership.h"

#include <nlohmann/json.hpp>

#include "protocol/queue/index_entry.h"
#include "protocol/record/job_identity.h"

namespace parareal {
namespace {

using nlohmann::json;

// Four times the limit of one submission.
constexpr size_t kMaxSettingsSizeBytes = 64 << 10;

json parse_settings(const pb::EnsembleMember& member) {
  json settings = json::parse(member.settings_json(), nullptr, /*allow_exceptions=*/false);
  return settings.is_object() ? settings : json::object();
}

}  // namespace

bool add_member_settings(const pb::EnsembleMember& source, pb::EnsembleMember& member) {
  if (source.settings_json() == member.settings_json()) return false;
  const json old_settings = parse_settings(member);
  json settings = parse_settings(source);
  settings.update(old_settings);
  std::string text = settings.dump(-1, ' ', false, json::error_handler_t::replace);
  if (settings.size() == old_settings.size() || text.size() > kMaxSettingsSizeBytes) return false;
  member.set_settings_json(std::move(text));
  return true;
}

std::optional<pb::EnsembleMember> merge_memberships(const pb::RunDefinition& definition,
                                                    const pb::EnsembleMember& other) {
  const pb::EnsembleMember* stored = find_ensemble_member(definition);
  if (stored == nullptr) return other;
  pb::EnsembleMember member = *stored;
  if (member.ensemble_id() != other.ensemble_id() || member.member_index() != other.member_index())
    return std::nullopt;
  const bool adds_varied_owner = other.has_varied_owner() && !member.has_varied_owner();
  if (adds_varied_owner) member.set_has_varied_owner(true);
  if (!add_member_settings(other, member) && !adds_varied_owner) return std::nullopt;
  return member;
}

std::optional<pb::EnsembleMember> find_new_membership(const pb::Register& value,
                                                      const pb::ClientRequest::Submit& submission) {
  if (!submission.job().has_ensemble() || value.summary().is_deleted()) return std::nullopt;
  std::optional<pb::EnsembleMember> member =
      merge_memberships(value.definition(), submission.job().ensemble());
  if (!member || !is_same_job(submission, value.definition().job())) return std::nullopt;
  return member;
}

bool update_membership(pb::Register& value, const pb::ClientRequest::Submit& submission) {
  const std::optional<pb::EnsembleMember> member = find_new_membership(value, submission);
  if (member) *value.mutable_definition()->mutable_ensemble() = *member;
  return member.has_value();
}

}  // namespace parareal
