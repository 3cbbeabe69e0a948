// A repeated submission can say more about a run's ensemble than the first one did: the run was
// submitted alone then, or the ensemble now varies further keys.
#pragma once

#include <optional>

#include "protocol/state.pb.h"

namespace parareal {

// Adds the settings of `source` that `member` lacks. Returns whether there were any.
bool add_member_settings(const pb::EnsembleMember& source, pb::EnsembleMember& member);

// Empty unless `other` adds to the run's membership. A run never leaves its ensemble or loses a
// setting, so the order of the additions does not matter.
std::optional<pb::EnsembleMember> merge_memberships(const pb::RunDefinition& definition,
                                                    const pb::EnsembleMember& other);

// Applies merge_memberships if `submission` has the run's job.
std::optional<pb::EnsembleMember> find_new_membership(const pb::Register& value,
                                                      const pb::ClientRequest::Submit& submission);

// Stores the result of find_new_membership. Returns whether it changed `value`.
bool update_membership(pb::Register& value, const pb::ClientRequest::Submit& submission);

}  // namespace parareal
