# Path MTU discovery

## The problem
With an MTU of 1,500 on the hosts and 1,450 on a bridge port, every call above 1,400 bytes timed out. A bridge sends no
ICMP message, so the routing tables, from which the datagram size came, never learn of it.

## Options
| Option | Why not |
|---|---|
| Always 1,232 bytes | 49 times the datagrams at an MTU of 60,000, where a datagram costs 0.15 ms |
| Probe during the rendezvous | Each host talks to O(log h) others then, so most paths stay untested, and routes change later |
| Shrink for the whole job after a timeout | A call fails first, and one bad port slows all paths |
| **Each receiver detects it, for each path** | Kept. It costs nothing until datagrams are lost |

Only the last was built. It reuses loss detection: a marker is small, so it passes the black hole and shows that the large
datagrams before it did not. Three such rounds drop the path to 1,280 bytes. The sender then sends one padded datagram for
each common MTU at once, and the greatest that arrives wins, which takes one round trip instead of a binary search's eight.
A false alarm under heavy loss corrects itself in the same way.

Fragments used to be numbered, which fixed their size for the epoch. They are now byte ranges, so a message that began
with large datagrams ends with small ones. The agents' control messages use the same reassembly.

## Result
In the simulator, 16 MiB through a link with an MTU of 1,450 use 93 to 94% of its rate, as they do without the black hole.

A veth pair passes a batch of segmentation offload as one packet, whatever the MTU, so the test's interfaces set
`gso_max_segs 1`, and size probes are sent one by one.
