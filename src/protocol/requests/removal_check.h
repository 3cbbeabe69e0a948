// The quorums that a removal needs. A DepartureCheck covers the data.
#pragma once

#include "protocol/requests/mode_round.h"

namespace parareal {

// Silent nodes may only be cut off. The answers must therefore include a voter of every creation,
// and the live nodes a majority of each record's holders, with the silent ones counted among them.
Result<void> check_silent_removal_quorum(const NodeContext& context, const NodeNames& leaving_names,
                                         const ModeAnswers& answers);
Result<void> check_holder_majorities(NodeContext& context, const NodeNames& leaving_names,
                                     const ModeAnswers& answers);

// Running nodes must answer. If another node does not, the active ones must be a quorum without it.
Result<void> check_running_removal_quorum(const NodeContext& context,
                                          const NodeNames& leaving_names,
                                          const ModeAnswers& answers);
// Fails with kConflict if the nodes hold records, and fewer than two failure domains would remain.
Result<void> check_remaining_domains(NodeContext& context, const NodeNames& leaving_names);

}  // namespace parareal
