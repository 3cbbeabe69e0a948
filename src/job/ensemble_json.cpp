#include "job/ensemble_json.h"

#include <algorithm>

namespace parareal {
namespace {

constexpr size_t kIdLength = 16;
constexpr size_t kMaxNameSizeBytes = 200;
constexpr int kMaxDeclaredMemberCount = 1'000'000;
// Every status of the run has them.
constexpr size_t kMaxSettingsSizeBytes = 16 << 10;

}  // namespace

pb::EnsembleMember read_ensemble_member(JsonReader reader) {
  pb::EnsembleMember member;
  member.set_ensemble_id(reader.get_text("ensemble_id", kIdLength));
  if (member.ensemble_id().size() != kIdLength ||
      member.ensemble_id().find_first_not_of("0123456789abcdef") != std::string::npos) {
    reader.refuse_value("ensemble_id", fmt::format("{} lowercase hexadecimal digits", kIdLength));
  }
  member.set_ensemble_name(reader.get_text("name", kMaxNameSizeBytes, ""));
  member.set_member_count(reader.get_integer("member_count", 1, kMaxDeclaredMemberCount));
  member.set_member_index(
      reader.get_integer("member_index", 0, std::max(member.member_count() - 1, 0)));
  if (const nlohmann::json* settings = reader.get_value("settings")) {
    member.set_settings_json(format_json(*settings));
    if (!settings->is_object() || member.settings_json().size() > kMaxSettingsSizeBytes)
      reader.refuse_value("settings",
                          fmt::format("an object of at most {} bytes", kMaxSettingsSizeBytes));
  }
  reader.refuse_unread_keys();
  return member;
}

nlohmann::json format_ensemble_member(const pb::EnsembleMember& member) {
  nlohmann::json document{{"ensemble_id", member.ensemble_id()},
                          {"name", member.ensemble_name()},
                          {"member_index", member.member_index()},
                          {"member_count", member.member_count()}};
  if (Result<nlohmann::json> settings = parse_json(member.settings_json()))
    document["settings"] = *std::move(settings);
  return document;
}

}  // namespace parareal
