#include "protocol/gossip/summary_lookup.h"

namespace parareal {

void look_up_summaries(NodeContext& context) {
  const std::vector<std::string> run_ids = context.catalog.take_due_lookups();
  if (run_ids.empty()) return;
  std::vector<const pb::Member*> members = context.membership.get_roster();
  std::erase_if(members, [](const pb::Member* member) { return member->process().is_suspected(); });
  if (members.empty()) return;
  const std::string& name = members[context.runtime.pick_index(members.size())]->name();
  for (const std::string& run_id : run_ids) {
    pb::Envelope message = make_envelope(run_id);
    message.mutable_run_query();
    context.messenger.call(name, std::move(message), [&context](const pb::Envelope* reply) {
      if (reply) context.catalog.complete_lookup(reply->run_information().summary());
    });
  }
}

}  // namespace parareal
