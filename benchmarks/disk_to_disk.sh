#!/usr/bin/env bash
# Times the night from shards with durable output and a cold cache, and then this host's disk alone on as many bytes.
# Run it as root on every host. It prints one JSON object; compare replay_seconds with the greatest disk_seconds.
#
# Usage: disk_to_disk.sh RANKSCAN DIRECTORY HOSTS HOST_INDEX [REPLAY_OPTION...]
# The options include --rendezvous and --key-file. DIRECTORY keeps the shards and the output.
set -euo pipefail

rankscan=$1 directory=$2 node_count=$3 node_rank=$4
shift 4
rank_count=${RANK_COUNT:-4096} event_count=${EVENT_COUNT:-3000000000} step_count=${STEP_COUNT:-20000}
layout=(-n "$rank_count" --nodes "$node_count" --node-rank "$node_rank")

drop_caches() {
  sync
  echo 3 >/proc/sys/vm/drop_caches
}

if [[ ! -d $directory/shards ]]; then
  mkdir -p "$directory"
  "$rankscan" convert --generate "$event_count" --steps "$step_count" "${layout[@]}" "$directory/shards" >&2
fi
rm -rf "$directory/output"
drop_caches
result=$("$rankscan" replay "${layout[@]}" --trades "$directory/shards" --fee-bps 2.5 --output "$directory/output" \
  --json "$@")

# Direct I/O in large requests, with no computation. It writes as many bytes as the replay has.
request_bytes=$((8 << 20))
drop_caches
start_time=$EPOCHREALTIME
for ((rank = rank_count * node_rank / node_count; rank < rank_count * (node_rank + 1) / node_count; ++rank)); do
  printf -v shard '%s/shards/shard-%05d' "$directory" "$rank"
  dd if="$shard" of=/dev/null bs="$request_bytes" iflag=direct status=none
done
dd if=/dev/zero of="$directory/probe" bs="$request_bytes" oflag=direct conv=fsync status=none \
  count="$(du -sb "$directory/output" | cut -f1)" iflag=count_bytes
disk_us=$((${EPOCHREALTIME/[.,]/} - ${start_time/[.,]/}))
rm "$directory/probe"
echo "{\"disk_seconds\": ${disk_us}e-6, ${result#\{}"
