#!/usr/bin/env bash
# Usage: sbatch --nodes 64 --time 2:00:00 replay.sbatch KEY_FILE -n 128 --trades-from LIST --output DIRECTORY \
#          --closing FILE --export DIRECTORY
#SBATCH --ntasks-per-node=1 --exclusive
# A failed node does not end the allocation, so the survivors take over its ranks.
#SBATCH --no-kill
# A requeued job runs this script again, and --resume continues the replay from its checkpoint.
#SBATCH --requeue --open-mode=append
# shellcheck disable=SC2317 # The nodes run the functions.
set -u

# Usage: watch_batch_node NODE
# With --no-kill, Slurm also keeps a job whose batch script has been lost with NODE, and nothing would end that job.
# The nodes query the controller in turn, so it gets one query every 5 s from a job of any size.
watch_batch_node() {
  local node_list nodes
  trap 'exit 0' TERM
  sleep $((5 * SLURM_NODEID)) &
  wait
  while true; do
    if node_list=$(squeue --noheader --jobs "$SLURM_JOB_ID" --states running --format %N) && [[ $node_list ]] &&
      nodes=$(scontrol show hostnames "$node_list") && ! grep -qxF "$1" <<<"$nodes"; then
      scontrol requeue "$SLURM_JOB_ID"
    fi
    sleep $((5 * SLURM_JOB_NUM_NODES)) &
    wait
  done
}

# Usage: run_launcher COMMAND...
# Slurm may signal only this shell, which must forward SIGTERM. A signal also interrupts its wait.
run_launcher() {
  local status is_interrupted=true
  echo "launcher started"
  "$@" --node-rank "$SLURM_NODEID" &
  trap 'is_interrupted=true; kill -TERM $! 2>/dev/null' TERM
  while $is_interrupted; do
    is_interrupted=false
    wait $!
    status=$?
  done
  ((status != 0)) || echo "replay complete"
  return "$status"
}

run_on_all_nodes=(srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --input=none)
"${run_on_all_nodes[@]}" --job-name=watchdog --overlap --quiet --error=none \
  bash -c "$(declare -f watch_batch_node); watch_batch_node \"\$1\"" bash "$SLURMD_NODENAME" &

# srun exits with the status of its worst task, but status 0 on any host means that the replay is complete. A launcher
# that hangs must not keep the job then, so this script ends after 20 s without output.
first_node=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n 1p)
started_count=0 is_complete=false status=1 read_options=()
while IFS= read -r "${read_options[@]}" line; do
  case $line in
    "launcher started") ((++started_count)) ;;
    "replay complete") is_complete=true read_options=(-t 20) ;;
    *"srun status "*) status=${line##* } ;;
    *) printf '%s\n' "$line" ;;
  esac
done < <(
  "${run_on_all_nodes[@]}" --job-name=replay bash -c "$(declare -f run_launcher); run_launcher \"\$@\"" bash \
    rankscan replay --nodes "$SLURM_JOB_NUM_NODES" --rendezvous "$first_node:7000" --resume --key-file "$@"
  echo "srun status $?"
)
if $is_complete; then exit 0; fi

# Despite --no-kill, srun ends all tasks if it cannot start one, as on a failed node that Slurm has not marked down yet.
# A preemption with a GraceTime signals only the steps. Slurm 22.05 does not requeue a job that exits within that time.
if ((started_count < SLURM_JOB_NUM_NODES && ${SLURM_RESTART_COUNT:-0} < 10)) ||
  scontrol show job "$SLURM_JOB_ID" | grep -q 'PreemptTime=[0-9]'; then
  scontrol requeue "$SLURM_JOB_ID"
fi
exit $((status == 0 ? 1 : status))
