# Limits on the clients of `--metrics`

## Problem
The agent serves `--metrics` with libevent's HTTP server. Under `ulimit -n 1024`, 1,100 idle connections took all its
descriptors, so the next restart of a rank ended the job. One client that sent requests and read nothing grew it to 1 GiB,
because libevent 2.1 buffers input during a response. Its timeout restarts at each byte, and it has no limit on connections.

## Options
- Another HTTP library with such limits: a further dependency of the static command. Not tried.
- Our own server on `poll`: short, but it would parse HTTP.
- Stop accepting at a limit: idle clients would then block every scrape.
- Chosen: create each connection's buffer for libevent, and keep a reference to it. A connection serves one request, and is
  closed after 10 s, after 16 KiB of input, or as the oldest of more than 32.

Under both loads the job now continues, and the agent stays at 4 MiB with the client that never reads.
