/* The start of a job without some of its hosts (src/protocol/bootstrap/rendezvous.hpp). Two rendezvous hosts each
 * collect joins, and may both build a first membership. A job is confirmed once a majority of all node ranks has
 * accepted the successor of that membership. membership.pml continues from there, and has the retirement by which a
 * remembered job ends; here such a job simply prevents the start.
 *
 * A join or a membership may arrive at any later time or never, and hosts restart with their state.
 *
 * Checked: at most one job is confirmed.
 */
#ifndef HOSTS
#define HOSTS 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

#define BIT(host) (1 << (host))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_MAJORITY(set, voters) (2 * COUNT(set) + ((set) & (voters) & -(voters) -> 1 : 0) > COUNT(voters))
#define ALL_HOSTS (BIT(HOSTS) - 1)
#define OTHER(job) (1 - (job))

#ifdef MUTATION_MISSING_HOSTS_ARE_NO_VOTERS
#define IS_CONFIRMED(job) IS_MAJORITY(votes[job], listed[job])
#else
#define IS_CONFIRMED(job) IS_MAJORITY(votes[job], ALL_HOSTS)
#endif

/* Each is a set of hosts, by job. */
byte listed[2];   /* The rendezvous host has a join. */
byte eligible[2]; /* The host's state has the incarnation of that join, which is bound to no other job. */
byte adopted[2];  /* The running agent has the first membership. */
byte accepted[2]; /* The host's state has an accepted proposal. */
byte votes[2];    /* The coordinator has received that vote. */

bool is_built[2];
bool is_blocked[2]; /* A join has reported the other job. */
byte restart_count;

#define IS_JOINING(host) (((adopted[0] | adopted[1]) & BIT(host)) == 0)

proctype act(byte host; byte job) {
end:
  do
  :: d_step {
       IS_JOINING(host) && !is_built[job] ->
       listed[job] = listed[job] | BIT(host);
       eligible[job] = eligible[job] | BIT(host);
#ifndef MUTATION_PROPOSAL_IS_NOT_REPORTED
       is_blocked[job] = is_blocked[job] || (accepted[OTHER(job)] & BIT(host)) != 0;
#endif
     }
  :: d_step { !is_built[job] && !is_blocked[job] && IS_MAJORITY(listed[job], ALL_HOSTS) -> is_built[job] = true }
  :: d_step {
       /* A host without a vote joins only a confirmed job. Joining overwrites the state of the other job. */
       IS_JOINING(host) && is_built[job] && ((eligible[job] & BIT(host)) != 0 || IS_CONFIRMED(job)) ->
       adopted[job] = adopted[job] | BIT(host);
       accepted[OTHER(job)] = accepted[OTHER(job)] & ~BIT(host);
#ifndef MUTATION_INCARNATION_VOTES_IN_TWO_JOBS
       eligible[OTHER(job)] = eligible[OTHER(job)] & ~BIT(host);
#endif
     }
  :: d_step {
       (adopted[job] & eligible[job] & BIT(host)) != 0 ->
       accepted[job] = accepted[job] | BIT(host);
       votes[job] = votes[job] | BIT(host);
       assert(!(IS_CONFIRMED(0) && IS_CONFIRMED(1)))
     }
  :: d_step {
       (adopted[job] & BIT(host)) != 0 && restart_count < RESTARTS ->
       restart_count++;
       adopted[job] = adopted[job] & ~BIT(host)
     }
  od
}

init {
  byte host;
  atomic {
    for (host : 0 .. HOSTS - 1) {
      run act(host, 0);
      run act(host, 1)
    }
  }
}
