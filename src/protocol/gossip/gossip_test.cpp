#include "protocol/gossip/gossip.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

TEST(GossipTest, RetiredDiskStopsBeforeItMergesTheRetirementOfAnother) {
  TestCluster test(3, 3);
  NodeContext& context = test.context;
  Neighbours neighbours(context);
  LoadTable loads(context);
  Gossip gossip(context, {}, neighbours, loads);
  pb::Envelope message;
  message.set_protocol_version(kProtocolVersion);
  context.messenger.set_cluster_id(1);
  message.set_cluster_id(1);
  message.mutable_sender()->set_name("node2");
  message.add_recipient_retired_disk_ids(context.membership.get_self_reference().disk_id());
  pb::Member& member = *message.mutable_rumors()->add_members();
  member = *context.membership.find("node1");
  member.add_retired_disk_ids(member.process().disk_id());

  context.messenger.handle_message(message.SerializeAsString());
  EXPECT_NE(test.environment.stop_reason.find("another data directory"), std::string::npos);
  EXPECT_TRUE(context.membership.find("node1")->retired_disk_ids().empty());
}

}  // namespace
}  // namespace parareal
