#!/bin/sh
# block-udp.sh COMMAND...: runs the command in a network namespace of its own, which drops the UDP datagrams that the
# nftables expression DROPPED selects, by default all.
PATH=$PATH:/usr/sbin:/sbin
# shellcheck disable=SC2016 # The inner shell expands the variable.
setup='ip link set lo up && hostname localhost &&
  nft "add table inet test; add chain inet test input { type filter hook input priority 0; }" &&
  nft add rule inet test input ${DROPPED:-meta l4proto udp} drop'
if ! unshare --map-root-user --net --uts sh -c "$setup"; then
  if [ "${CI:-}" = true ]; then
    echo "CI is true, but provides no network namespace with a packet filter"
    exit 1
  fi
  echo "skipped: no network namespace with a packet filter"
  exit 0
fi
exec unshare --map-root-user --net --uts sh -c "$setup && exec \"\$@\"" sh "$@"
