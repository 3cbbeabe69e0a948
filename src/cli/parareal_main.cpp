#include <cstdlib>

#include "cli/commands/commands.h"
#include "command/inspection_process.h"

namespace parareal::cli {
namespace {

void add_commands(Command& root) {
  add_run_command(root);
  add_submit_command(root);
  add_plan_command(root);
  add_inputs_command(root);
  add_watch_command(root);
  add_logs_command(root);
  add_status_command(root);
  add_list_command(root);
  add_wait_command(root);
  add_control_commands(root);
  add_fetch_command(root);
  add_verify_command(root);
  add_serial_command(root);
  add_trace_command(root);

  Command cluster = root.add_group("cluster", "Create and manage a cluster");
  add_cluster_up_command(cluster);
  add_cluster_down_command(cluster);
  add_cluster_status_command(cluster);
  add_cluster_demand_command(cluster);
  add_cluster_init_command(cluster);
  add_cluster_create_command(cluster);
  add_cluster_recover_command(cluster);
  add_node_mode_commands(cluster);

  Command model = root.add_group("model", "Check, bundle or attach a model");
  add_model_check_command(model);
  add_model_bundle_command(model);
  add_model_attach_command(model);

  add_input_commands(root);
  add_token_commands(root);
}

}  // namespace
}  // namespace parareal::cli

int main(int argument_count, char** arguments) {
  if (argument_count == 2 && arguments[1] == parareal::kInspectionFlag)
    return parareal::serve_inspection_request();
  // HDF5 fails on a file system without locks. Output needs none: it is renamed when complete.
  setenv("HDF5_USE_FILE_LOCKING", "FALSE", /*replace=*/0);
  return parareal::cli::run_command_line(argument_count, arguments, parareal::cli::add_commands);
}
