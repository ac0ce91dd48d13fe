# The manual omitted that a request keeps its communicator open

**Found by** an independent model tester of the clients.

**Symptom.** A C program waited for a request and called `rankscan_close`, without `rankscan_destroy_request`. The launcher reported a failed rank, and a second `rankscan_connect` failed with "already connected".

**Cause.** A request shares the ownership of its communicator's state, on purpose: the views of `wait_provisional` can point into that memory, and stay valid while the request exists.

**Change.** The manual and the header now say so. The behaviour is unchanged, since an earlier close could invalidate those views. No test was added.
