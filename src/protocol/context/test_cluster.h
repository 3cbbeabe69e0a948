// One node's view of a cluster, for tests of single components. Whole nodes run in src/simulator.
#pragma once

#include <string>

#include "protocol/context/node_context.h"
#include "scheme/selection/model_id.h"

namespace parareal {

// Discards every effect except the latest sync's ID and the reason for stopping.
class NullEnvironment : public Environment {
 public:
  Instant get_time() const override { return time; }
  int64_t get_wall_time_ms() const override { return 0; }
  int64_t get_free_disk_bytes() const override { return 0; }
  bool has_blob_file(const Digest& digest) const override { return digest == incoming_digest; }
  bool is_receiving_blob(const Digest& digest) const override {
    return digest == progressing_digest;
  }
  void write_log(LogLevel, std::string_view) override {}
  void send_message(const std::string&, std::string) override {}
  void send_bulk_probe(const std::string&, std::string) override {}
  void send_blob(const std::string&, const Digest&) override {}
  void write_metadata(uint64_t, std::vector<MetadataWrite>) override {}
  void read_metadata(std::vector<std::string>,
                     std::function<void(std::optional<MetadataRows>)>) override {}
  void store_member_list(MemberList) override {}
  void sync_blob(const Digest&, uint64_t sync_id, bool) override { last_sync_id = sync_id; }
  void remove_blob(const Digest&) override {}
  void prepare_model(const std::shared_ptr<const pb::Job>&) override {}
  void start_task(TaskId, const std::string&, const std::shared_ptr<const pb::Job>&,
                  const pb::Task&) override {}
  void suspend_task(TaskId) override {}
  void resume_task(TaskId) override {}
  void cancel_task(TaskId) override {}
  void send_response(RequestId, pb::ClientResponse) override {}
  void stop_node(const std::string& reason) override { stop_reason = reason; }

  Instant time{};
  Digest incoming_digest;
  Digest progressing_digest;
  uint64_t last_sync_id = 0;
  std::string stop_reason;
};

// The view of node0. Node i is in the failure domain i % domain_count.
struct TestCluster {
  TestCluster(int node_count, int domain_count) {
    for (int index = 1; index < node_count; ++index) {
      add_node(index, fmt::format("domain{}", index % domain_count));
    }
  }

  static NodeConfig make_config() {
    NodeConfig config;
    config.name = "node0";
    config.cluster_id = 1;
    config.failure_domain = "domain0";
    config.models = {get_model_id(pb::Problem())};
    return config;
  }

  void add_node(int index, const std::string& failure_domain,
                pb::NodeRole role = pb::NODE_ROLE_STORAGE) {
    pb::Member member;
    member.set_role(role);
    member.set_name(fmt::format("node{}", index));
    *member.mutable_process() = context.membership.get_self().process();
    member.mutable_process()->set_disk_id(index);
    member.mutable_process()->set_failure_domain(failure_domain);
    context.membership.merge(member, /*is_rumor=*/false);
  }

  void advance_time(Intervals duration, Duration pause = Duration(0)) {
    environment.time += context.runtime.get_duration(duration);
    context.runtime.process_event([&] { context.membership.handle_tick(pause); });
  }

  void kill_node(const std::string& name) {
    context.membership.suspect(name);
    advance_time(kRepairDelay);
  }

  NullEnvironment environment;
  NodeContext context{make_config(), {}, environment};
};

}  // namespace parareal
