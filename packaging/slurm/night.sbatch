#!/usr/bin/env bash
#SBATCH --job-name=parareal
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=1
#SBATCH --no-kill
#
# Usage: sbatch --nodes=N --cpus-per-task=C night.sbatch OUTPUT_DIRECTORY JOB...
#
# Starts one node on each allocated host, runs the jobs and writes OUTPUT_DIRECTORY/NAME.nc. The
# cluster and its data end with the allocation. OUTPUT_DIRECTORY must be on a shared file system,
# and parareal and parareald on PATH. PARAREAL_INIT_OPTIONS adds options of `parareal cluster init`.
set -euo pipefail
output_directory=${1:?expected the arguments OUTPUT_DIRECTORY JOB...}
shift
readonly straggler_timeout_s=60
readonly startup_timeout_s=300
readonly connect_timeout_s=5
readonly fetch_retry_delay_s=10
readonly unreadable_failure_codes='error_bound_contradicted|nondeterministic_model|split_changes_result|input_lost|record_lost|duplicate_run|version_changed'
readonly unknown_run_id=0000000000000000
readonly outage_timeout_s=1000000 # Only the allocation's time limit discards the runs.

mkdir -p "$output_directory/logs"
# The key and the token never reach the shared file system: the tasks get them in their environment.
cluster_directory=$(mktemp -d)
config_directory=$(mktemp -d "$output_directory/config.XXXXXX")
trap 'rm -rf "$cluster_directory" "$config_directory"' EXIT
run_log_path=$cluster_directory/run.log
touch "$run_log_path" # TMPDIR may be full later.

# --all includes hidden partitions.
slurm_names=()
hosts=()
while read -r slurm_name host; do
  slurm_names+=("$slurm_name")
  hosts+=("$host")
done < <(sinfo --all --noheader --Node --nodes "$SLURM_JOB_NODELIST" --format '%N %o' | sort -u)

# Ports depend on the allocation, so that two clusters can share a host.
port=$((20000 + 2 * (SLURM_JOB_ID % 5000)))
api_port=$((port + 1))
read -ra init_options <<< "${PARAREAL_INIT_OPTIONS:-}"
parareal cluster init --directory "$cluster_directory" --data-directory data --port "$port" \
  --api-port "$api_port" --solve-slots "$SLURM_CPUS_PER_TASK" --allow-job-code \
  "${init_options[@]}" "${hosts[@]}" > /dev/null
export PARAREAL_CONFIG=$cluster_directory/client.toml
# The cluster begins on its first seed. Any host but this script's may fail to start.
seed_index=0
for index in "${!hosts[@]}"; do
  [[ ${slurm_names[index]} != "${SLURMD_NODENAME:-}" ]] || seed_index=$index
done
for index in "${!hosts[@]}"; do
  sed -zE "s/seed_addresses = \[[^]]*\]/seed_addresses = ['${hosts[seed_index]}:$port']/" \
    "$cluster_directory/hosts/${hosts[index]}/parareald.toml" \
    > "$config_directory/${slurm_names[index]}.toml"
done
parareal cluster create "$config_directory"/*.toml --directory "$cluster_directory" \
  --output "$cluster_directory/data" > /dev/null
# It is written under TMPDIR, since a shared file system may lack locks.
mv "$cluster_directory/data" "$config_directory/${slurm_names[seed_index]}.data"

# Runs on each host. The node's data stays on the host's own disk, under TMPDIR.
# shellcheck disable=SC2317 # srun calls it.
run_node() {
  node_directory=$(mktemp -d)
  trap 'rm -rf "$node_directory"' EXIT
  trap : TERM # Slurm signals parareald too; its exit status becomes the task's.
  cp "$1/$SLURMD_NODENAME.toml" "$node_directory/parareald.toml"
  [[ ! -d $1/$SLURMD_NODENAME.data ]] || mv "$1/$SLURMD_NODENAME.data" "$node_directory/data"
  umask 077
  echo "$NODE_CERTIFICATE" > "$node_directory/cluster.crt"
  echo "$NODE_KEY" > "$node_directory/cluster.key"
  echo "$NODE_TOKEN" > "$node_directory/token"
  unset NODE_KEY NODE_TOKEN
  parareald --config "$node_directory/parareald.toml"
}
export -f run_node

# The loss of a host must not end the other tasks. --export overrides that of sbatch.
NODE_CERTIFICATE=$(< "$cluster_directory/cluster.crt") NODE_KEY=$(< "$cluster_directory/cluster.key") \
  NODE_TOKEN=$(< "$cluster_directory/token") \
  srun --export=ALL --no-kill --kill-on-bad-exit=0 --wait=0 --cpus-per-task "$SLURM_CPUS_PER_TASK" \
  --output "$output_directory/logs/node-%t.log" bash -c 'run_node "$@"' run_node "$config_directory" &
srun_pid=$!
trap 'rm -rf "$cluster_directory" "$config_directory"; scancel --signal=TERM "$SLURM_JOB_ID.0"; wait' EXIT

# Nodes that join later still take solves.
while true; do
  nodes=$(parareal cluster status 2> /dev/null) || true
  alive_count=$(echo "$nodes" | grep -cw alive) || true
  joined_count=$(echo "$nodes" | grep -cwE 'alive|dead') || true
  if ((2 * alive_count > ${#hosts[@]})); then
    ((joined_count < ${#hosts[@]} && SECONDS <= straggler_timeout_s)) || break
  fi
  if ((SECONDS > startup_timeout_s)); then
    echo "only $alive_count of ${#hosts[@]} nodes joined in $startup_timeout_s s; expected a" \
      "majority; see $output_directory/logs" >&2
    exit 3
  fi
  sleep 1
done

# While the cluster forms, its first few nodes are all needed to create a run, and equally to call
# one unknown (exit code 2). No data exists yet, so the removal of a dead node loses nothing. The
# second answer in a row follows the time in which the roster settles.
answer_count=0
while ((SECONDS <= startup_timeout_s)); do
  exit_code=0
  parareal status "$unknown_run_id" --retry-timeout 0 &> /dev/null || exit_code=$?
  answer_count=$((exit_code == 2 ? answer_count + 1 : 0))
  ((answer_count < 2)) || break
  if ((answer_count == 0)); then
    mapfile -t dead_names < <(parareal cluster status --retry-timeout 0 2> /dev/null |
      awk '/ dead / && !/ removed / { print $1 }')
    if ((${#dead_names[@]} > 0)); then
      echo "removing ${dead_names[*]}, which failed while the cluster formed" >&2
      parareal cluster remove "${dead_names[@]}" --retry-timeout 0 >&2 || true
    fi
  fi
  sleep 1
done

# The nodes can outlive an srun that was killed, and a timeout may be only an outage.
have_nodes_exited() {
  local host reply
  ! kill -0 "$srun_pid" 2> /dev/null || return 1
  for host in "${hosts[@]}"; do
    reply=$(LC_ALL=C timeout "$connect_timeout_s" bash -c ": < /dev/tcp/${host@Q}/$api_port" 2>&1)
    [[ $reply == *"Connection refused"* ]] || return 1
  done
}

# Calls `parareal run` with the jobs $@, and kills it once all nodes have exited.
run_jobs() {
  # With /dev/null among its outputs, tee outlasts a failure of all the others.
  parareal run --retry-timeout "$outage_timeout_s" --output "$output_directory" "$@" \
    2> >(tee -p "$run_log_path" /dev/null >&2) &
  local run_pid=$!
  while kill -0 "$run_pid" 2> /dev/null; do
    if have_nodes_exited; then
      kill "$run_pid"
      echo "all nodes have exited; see $output_directory/logs" >&2
      return 3
    fi
    sleep 1
  done
  wait "$run_pid"
}

# Writes run $2 into the directory $1, as RUN_ID.nc or, for a command model, as RUN_ID/. The other
# arguments are options of `parareal fetch`. Prints its messages, and returns its exit code.
fetch_result() {
  local directory=$1 reply exit_code
  shift
  reply=$(parareal fetch "$@" --output "$directory/$1.nc" 2>&1)
  exit_code=$?
  if [[ $reply == *"consists of its own files"* ]]; then
    parareal fetch "$@" --output "$directory/$1" 2>&1
    return
  fi
  echo "$reply"
  return "$exit_code"
}

# Writes the saved slices of the failed or cancelled run $1, whose status is $2.
save_partial_result() {
  parareal logs "$1" > "$output_directory/logs/$1.log" 2>&1
  [[ $2 != *'"accepted_count":0,'* ]] || return 0
  local directory=$output_directory/partial
  mkdir -p "$directory" 2>&1 || return 1
  # Means alone cannot be continued.
  fetch_result "$directory" "$1" --partial && if [[ -e $directory/$1.nc ]]; then
    parareal fetch "$1" --slice last --restart "$directory/$1.restart.nc" 2>&1
  fi
  local exit_code=$?
  # No repetition helps if the slices are wrong or lost.
  ((exit_code <= 1)) || [[ $2 =~ \"code\":\"($unreadable_failure_codes)\" ]]
}

# Succeeds only if run $1 is now written, or has ended without a result.
save_result() {
  local reply
  if reply=$(parareal status --json "$1" 2>&1); then
    [[ $reply =~ \"state\":\"(complete|failed|cancelled)\" ]] || return 1
    if [[ ${BASH_REMATCH[1]} == complete ]]; then
      reply=$(fetch_result "$output_directory" "$1")
    else
      reply=$(save_partial_result "$1" "$reply")
    fi && {
      echo "$reply"
      return 0
    }
  fi
  echo "$reply" >&2
  [[ $reply != *"run_id=$1 was deleted"* ]] || return 0
  echo "run $1 is not written; correct the cause, or scancel to discard it" >&2
  return 1
}

# TMPDIR and the log may be on the file system that refuses a result. So the report stays in memory,
# and nothing below uses a here-string, for which bash may need a temporary file.
set +e
report=$(run_jobs "$@")
exit_code=$?
echo "$report"
((exit_code != 0)) || exit 0

# The nodes have the only copy of a result that was not written, and `run` may have ended at any
# point. So the allocation lasts until the cluster confirms that no run is left to save.
declare -A is_saved
while read -r run_id _; do
  is_saved[$run_id]=1
done < <(echo "$report" | grep -aE '^[0-9a-f]+ .*: complete, [0-9/]+ slices, [^,]+, W [^,;]+, written to ')
until have_nodes_exited; do
  is_done=1
  # Above 17 nodes, a list can omit a new run.
  run_ids=$(parareal list |
    LC_ALL=C sed -nE 's/^([0-9a-f]{16}) .*/\1/p; s/^submitted .* as ([0-9a-f]{16})$/\1/p' - "$run_log_path" |
    sort -u) || is_done=0
  for run_id in $run_ids; do
    [[ -z ${is_saved[$run_id]:-} ]] || continue
    if save_result "$run_id"; then is_saved[$run_id]=1; else is_done=0; fi
  done
  ((!is_done)) || break
  sleep "$fetch_retry_delay_s"
done
exit "$exit_code"
