#!/usr/bin/env bash
#SBATCH --job-name=parareal-compute
#SBATCH --nodes=1
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=1
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --signal=URG@30
#
# Usage: sbatch --nodes=N --cpus-per-task=C compute.sbatch ADDRESS CREDENTIALS_DIRECTORY [OPTION...]
#
# Adds each allocated host to a permanent cluster as a compute node. The OPTIONs are those of
# `parareald --join`. Every host must have CREDENTIALS_DIRECTORY, and parareald on PATH. The
# allocation ends once all its nodes have been idle for the timeout.
set -euo pipefail
address=${1:?expected the arguments ADDRESS CREDENTIALS_DIRECTORY}
credentials_directory=${2:?expected the arguments ADDRESS CREDENTIALS_DIRECTORY}
shift 2

# Runs on each host. Slurm sends the notice of the time limit to every process of the task, so it is
# SIGURG, which the models ignore.
# shellcheck disable=SC2317 # srun calls it.
run_node() {
  parareald "$@" &
  local node_pid=$!
  trap 'trap "" URG TERM; kill "$node_pid"; wait "$node_pid"; exit $?' URG TERM
  wait "$node_pid"
}
export -f run_node

# The end of one node must not end the others. --export overrides that of sbatch.
srun --export=ALL --no-kill --kill-on-bad-exit=0 --wait=0 --cpus-per-task "$SLURM_CPUS_PER_TASK" \
  bash -c 'run_node "$@"' run_node --join "$address" --credentials "$credentials_directory" \
  --solve-slots "$SLURM_CPUS_PER_TASK" --idle-timeout 10m "$@" &
srun_pid=$!

# Slurm signals the nodes too. The allocation must last until they have handed over their work.
trap 'wait "$srun_pid"; exit $?' TERM
wait "$srun_pid"
