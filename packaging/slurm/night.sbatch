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
readonly fetch_retry_delay_s=10
readonly outage_timeout_s=1000000 # Only the allocation's time limit discards the runs.

mkdir -p "$output_directory/logs"
# The key and the token never reach the shared file system: the tasks get them in their environment.
cluster_directory=$(mktemp -d)
config_directory=$(mktemp -d "$output_directory/config.XXXXXX")
trap 'rm -rf "$cluster_directory" "$config_directory"' EXIT

# --all includes hidden partitions.
slurm_names=()
hosts=()
while read -r slurm_name host; do
  slurm_names+=("$slurm_name")
  hosts+=("$host")
done < <(sinfo --all --noheader --Node --nodes "$SLURM_JOB_NODELIST" --format '%N %o' | sort -u)

# Ports depend on the allocation, so that two clusters can share a host.
port=$((20000 + 2 * (SLURM_JOB_ID % 5000)))
read -ra init_options <<< "${PARAREAL_INIT_OPTIONS:-}"
parareal cluster init --directory "$cluster_directory" --data-directory data --port "$port" \
  --api-port $((port + 1)) --solve-slots "$SLURM_CPUS_PER_TASK" "${init_options[@]}" "${hosts[@]}" \
  > /dev/null
export PARAREAL_CONFIG=$cluster_directory/client.toml
# A cluster is founded only once all its seeds answer, so this script's host is the only seed.
seed_host=${hosts[0]}
for index in "${!hosts[@]}"; do
  [[ ${slurm_names[index]} != "${SLURMD_NODENAME:-}" ]] || seed_host=${hosts[index]}
done
for index in "${!hosts[@]}"; do
  sed -zE "s/seed_addresses = \[[^]]*\]/seed_addresses = ['$seed_host:$port']/" \
    "$cluster_directory/hosts/${hosts[index]}/parareald.toml" \
    > "$config_directory/${slurm_names[index]}.toml"
done

# Runs on each host. The node's data stays on the host's own disk, under TMPDIR.
# shellcheck disable=SC2317 # srun calls it.
run_node() {
  node_directory=$(mktemp -d)
  trap 'rm -rf "$node_directory"' EXIT
  trap : TERM # Slurm signals parareald too; its exit status becomes the task's.
  cp "$1/$SLURMD_NODENAME.toml" "$node_directory/parareald.toml"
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
  alive_count=$(parareal cluster status 2> /dev/null | grep -cw alive) || true
  ((alive_count < ${#hosts[@]})) || break
  ((SECONDS <= straggler_timeout_s || 2 * alive_count <= ${#hosts[@]})) || break
  if ((SECONDS > startup_timeout_s)); then
    echo "only $alive_count of ${#hosts[@]} nodes joined in $startup_timeout_s s; expected a" \
      "majority; see $output_directory/logs" >&2
    exit 3
  fi
  sleep 1
done
exit_code=0
report=$(parareal run --retry-timeout "$outage_timeout_s" --output "$output_directory" "$@") ||
  exit_code=$?
set +e # The log may be on the file system that has just refused a result.
echo "$report"
((exit_code != 0)) || exit 0

# The nodes have the only copy of a result that was not written, so the allocation lasts until it is,
# or until they have all exited.
mapfile -t run_ids < <(sed -nE 's|^([0-9a-f]+) .*: complete, [0-9/]+ slices, [^,]+, W [^,;]+$|\1|p' <<< "$report")
while ((${#run_ids[@]} > 0)); do
  run_id=${run_ids[0]}
  run_ids=("${run_ids[@]:1}")
  if report=$(parareal fetch "$run_id" --output "$output_directory/$run_id.nc" 2>&1); then
    echo "$report"
    continue
  fi
  echo "$report" >&2
  [[ $report != *"was deleted"* ]] || continue
  kill -0 "$srun_pid" 2> /dev/null || break
  echo "run $run_id is complete but not written; correct the cause, or scancel to discard it" >&2
  run_ids+=("$run_id")
  sleep "$fetch_retry_delay_s"
done
exit "$exit_code"
