# Connections without the key blocked a shard server

This was a documented limit. Each connection got one of 256 threads and kept it for a second, so 256 connections a second shut the ranks out.

A client now adds a tag of its random salt to its greeting. One thread polls up to 256 connections whose greeting is incomplete, and only a valid
tag gets a thread. Any other gets the server's half of the handshake, so that a client with another key is still told so. The stream's version is 2.

Replacing the oldest unauthenticated connection at once would have needed no new format. But a client proved its key only after a round trip, so a burst of
real ranks would have replaced each other. The tag is in the first segment, and `TCP_DEFER_ACCEPT` usually delivers it with the connection. The
server's own greeting has no tag, because anyone could send that back.

Whoever can record a greeting can still replay it, and occupy a thread for a second. Excluding that needs a round trip or equal clocks, and such
a sender can reset the connections anyway. A flood that saturates the link or the accepting thread is not prevented either.
Remembering the greetings that a server has seen would not end it, because all servers of a key accept the same greetings.
`KnownIssueRequestServer.ARecordedGreetingReplacesNoClient` is expected to fail.

Test: `RequestServerTest.ConnectionsWithoutTheKeyNeitherDelayNorReplaceAClient`.

## The agent's local connections
A reviewer's lead: the agent accepted connections of its own user without a bound, and a failed `accept` ends it. It now keeps 16 connections of one
process that have sent no Hello, and accepts 256 in one turn of its loop. A bound over all processes would refuse the ranks of a large host as they start.
Test: `RankServer.KeepsFewConnectionsOfAProcessThatSendsNoHello`. The bound of 256 has no test.
