#!/usr/bin/env bash
# Usage: sbatch --nodes 64 replay.sbatch KEY_FILE -n 4096 --trades FILE --output DIRECTORY
#SBATCH --ntasks-per-node=1 --exclusive
# A failed node does not end the allocation, so the survivors take over its ranks.
#SBATCH --no-kill
# A preempted job runs again, and --resume continues it from its checkpoint.
#SBATCH --requeue --open-mode=append
set -eu

first_host=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n 1p)
replay=(rankscan replay --nodes "$SLURM_JOB_NUM_NODES" --rendezvous "$first_host:7000" --resume --key-file "$@")
# srun reports its worst task, but the replay has succeeded if any host prints its result and exits with status 0.
# Slurm may signal only the task's shell, which must pass SIGTERM on. A signal also interrupts its wait.
# shellcheck disable=SC2016 # Each node's shell expands the variables.
task='result=$(mktemp) || exit
  "$@" --node-rank "$SLURM_NODEID" >"$result" &
  trap "kill -TERM $!; is_interrupted=1" TERM
  while is_interrupted=; wait $!; status=$?; [ "$is_interrupted" ]; do :; done
  cat "$result"
  if [ $status = 0 ] && [ -s "$result" ]; then echo "host finished"; fi
  rm "$result"
  exit $status'
srun --no-kill --kill-on-bad-exit=0 --cpu-bind=none sh -c "$task" sh "${replay[@]}" |
  awk '/^host finished$/ { has_finished = 1; next } { print } END { exit !has_finished }'
