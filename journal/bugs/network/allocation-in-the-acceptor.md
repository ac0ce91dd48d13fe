# A failed allocation in a request server ended the process

**Found by** a model that read the code.

**Cause.** The thread that accepts connections caught no `std::bad_alloc`, and neither did a worker that starts the next one.

**Fix.** The acceptor closes the affected connection, and continues after 10 ms. A worker that cannot be created is tried again with the next request or connection.

**Test.** `RequestServerTest.AFailedAllocationCostsAtMostOneConnection` lets each allocation of the server fail in turn.
