# On virtual links, an MTU black hole made short calls time out

A model tester of histories found it (H6), with containers behind a router that has a lower MTU and sends no ICMP error. A message of one
datagram was lost, and the answer to the receiver's probe was that message and a small marker. The marker alone tells the receiver that large
datagrams are lost. But both went into one batch of segmentation offload, which a virtual link forwards unsegmented, so the router dropped both.

The server now flushes before a marker. Keeping every short datagram out of such batches was the general alternative, but at an MTU of 1,500 it
would add a packet to most fault-free messages. The existing tests missed it because their hosts segment in the sender.

My first test, with MTUs of 1,500 and 1,300, passed without the fix. `RealLinks.ShortCallsPassARouterWithALowerMtuOnVirtualLinks` has 9,000 and
1,500, and fails without it.
