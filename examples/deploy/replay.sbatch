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

# Usage: get_job_field STATE FIELD
get_job_field() { squeue --noheader --jobs "$SLURM_JOB_ID" --states "$1" --Format "$2:0"; }

# Usage: requeue_attempt STATE
# The job may have been cancelled. A node that was cut off may also return during a later attempt.
requeue_attempt() {
  [[ $(get_job_field "$1" RestartCnt) == "${SLURM_RESTART_COUNT:-0}" ]] && scontrol requeue "$SLURM_JOB_ID"
}

# Usage: watch_batch_node NODE
# With --no-kill, Slurm keeps a job whose batch script has been lost with NODE, and nothing would end that job.
# If NODE still answers, Slurm kills the script instead, and signals this step as the job fails.
# The nodes query the controller in turn, so it gets one query every 5 s from a job of any size.
watch_batch_node() {
  local node_list nodes
  trap '[[ $(get_job_field completing Reason) =~ JobLaunchFailure|RaisedSignal ]] && requeue_attempt completing
    exit 0' TERM
  sleep $((5 * SLURM_NODEID)) &
  wait
  while true; do
    if node_list=$(get_job_field running NodeList) && [[ $node_list ]] &&
      nodes=$(scontrol show hostnames "$node_list") && ! grep -qxF "$1" <<<"$nodes"; then
      requeue_attempt running
    fi
    sleep $((5 * SLURM_JOB_NUM_NODES)) &
    wait
  done
}

# Usage: run_launcher COMMAND...
# Slurm may signal only this shell, which must forward SIGTERM. A signal also interrupts its wait.
run_launcher() {
  local status is_interrupted=true
  "$@" --node-rank "$SLURM_NODEID" &
  trap 'is_interrupted=true; kill -TERM $! 2>/dev/null' TERM
  while $is_interrupted; do
    is_interrupted=false
    wait $!
    status=$?
  done
  echo "launcher status $status"
  return "$status"
}

# Usage: run_on_all_nodes FUNCTION ARGUMENT...
run_on_all_nodes() {
  srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --input=none --overlap --job-name="$1" \
    bash -c "$(declare -f "$1" get_job_field requeue_attempt); \"\$@\"" bash "$@"
}

# A shutdown of this node signals all its processes. The steps then end, and this script must still requeue the job.
trap : TERM
run_on_all_nodes watch_batch_node "$SLURMD_NODENAME" 2>/dev/null &

# Any launcher can report the replay's outcome. One that hangs must not keep the job then, so the loop ends after 20 s
# without output. A single launcher also reports a stop if it gets SIGTERM before it has joined.
rendezvous=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n '1,3s/$/:7000/p' | paste -sd,)
exit_count=0 max_status=1 outcome=unknown read_options=()
while IFS= read -r "${read_options[@]}" line; do
  case $line in
    "launcher status 0") outcome=complete ;;
    "launcher status "*) ((++exit_count, max_status = ${line##* } > max_status ? ${line##* } : max_status)) ;;
    "rankscan: the job was stopped"*) [[ $outcome == complete ]] || outcome=stopped ;;&
    "rankscan: error: the job failed"*) [[ $outcome != unknown ]] || outcome=failed ;;&
    *) printf '%s\n' "$line" ;;
  esac
  if [[ $outcome == complete || ($outcome != unknown && $exit_count -gt 1) ]]; then read_options=(-t 20); fi
done < <(run_on_all_nodes run_launcher \
  rankscan replay --nodes "$SLURM_JOB_NUM_NODES" --rendezvous "$rendezvous" --resume --key-file "$@" 2>&1)
if [[ $outcome == complete ]]; then exit 0; fi

# A failure may be due to a launcher that has not exited by itself: its node was lost, it hangs, or it never started.
# A preemption with a GraceTime signals only the steps. Slurm 22.05 does not requeue a job that exits within that time.
if { [[ $outcome != stopped ]] && ((exit_count < SLURM_JOB_NUM_NODES && ${SLURM_RESTART_COUNT:-0} < 10)); } ||
  [[ $(get_job_field running PreemptTime) == [0-9]* ]]; then
  requeue_attempt running
fi
exit "$max_status"
