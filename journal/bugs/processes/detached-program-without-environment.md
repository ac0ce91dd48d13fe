# A detached program without the launcher's variables was a job of one rank

**Symptom.** `rankscan run -n 2 -- sh -c 'env -i setsid -f ./total; sleep 1'` printed the total 1 twice, with status 0.

**Cause.** `connect()` looks for a launcher among its ancestors, and knew the agent. An orphan is adopted by the `rankscan` process, which it did not know.

**Fix.** That process counts as a launcher. Names are now compared as patterns, because as a prefix `rankscan` would match users' programs. Making the
agent the adopter would work too, but the launcher must adopt the ranks of a killed agent anyway.

Other launchers do not adopt orphans, so the case remains there (`KnownIssueForeignRankProgram`).
