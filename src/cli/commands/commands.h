// Each function adds one command of docs/cli.md to `parent`.
#pragma once

#include "cli/support/command_line.h"

namespace parareal::cli {

void add_run_command(Command& parent);
void add_submit_command(Command& parent);
void add_plan_command(Command& parent);
void add_inputs_command(Command& parent);
void add_input_commands(Command& parent);
void add_token_commands(Command& parent);
void add_watch_command(Command& parent);
void add_logs_command(Command& parent);
void add_status_command(Command& parent);
void add_list_command(Command& parent);
void add_wait_command(Command& parent);
// update, hold, release, retry, cancel and delete.
void add_control_commands(Command& parent);
void add_fetch_command(Command& parent);
void add_verify_command(Command& parent);
void add_serial_command(Command& parent);
void add_trace_command(Command& parent);

void add_cluster_up_command(Command& parent);
void add_cluster_down_command(Command& parent);
void add_cluster_status_command(Command& parent);
void add_cluster_demand_command(Command& parent);
void add_cluster_init_command(Command& parent);
void add_cluster_create_command(Command& parent);
void add_cluster_recover_command(Command& parent);
// drain, resume and remove.
void add_node_mode_commands(Command& parent);

void add_model_check_command(Command& parent);
void add_model_bundle_command(Command& parent);
void add_model_attach_command(Command& parent);

}  // namespace parareal::cli
