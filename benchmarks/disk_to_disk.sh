#!/usr/bin/env bash
# Times the night from shards and a cold cache to two copies of the output. Run it as root on every host.
#
# Usage: disk_to_disk.sh RANKSCAN DIRECTORY HOSTS HOST_INDEX [LAUNCH_OPTION...]
# The options include --rendezvous and --key-file. DIRECTORY keeps the shards and the output.
set -euo pipefail

rankscan=$1 directory=$2 node_count=$3 node_rank=$4
shift 4
rank_count=${RANK_COUNT:-4096} event_count=${EVENT_COUNT:-3000000000} step_count=${STEP_COUNT:-20000}
launch=(--nodes "$node_count" --node-rank "$node_rank" "$@")

if [[ ! -d $directory/shards ]]; then
  mkdir -p "$directory"
  "$rankscan" convert --generate "$event_count" --steps "$step_count" --ranks "$rank_count" "${launch[@]}" \
    "$directory/shards" >&2
fi
rm -rf "$directory/output"
sync
echo 3 >/proc/sys/vm/drop_caches
exec "$rankscan" replay -n "$rank_count" "${launch[@]}" --trades "$directory/shards" --fee-bps 2.5 \
  --output "$directory/output" --json
