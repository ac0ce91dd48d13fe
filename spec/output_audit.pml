/* The end of a job with one copy set (src/protocol/termination/output_audit). The coordinator polls the hosts, whose
 * responses arrive at any later time or never. A host may die at any time, and return under another launcher.
 *
 * Checked: if the outcome is complete, a launcher of the copy set was running when all work was complete.
 */
#define HOSTS 2
#define POLLS 3

bool has_copy[HOSTS];      /* The launcher that stored it runs. */
bool is_running[HOSTS];
byte received_poll[HOSTS];
byte sent_poll[HOSTS];     /* In the response that is in flight, or 0. */
bool sent_copy[HOSTS];     /* That response names the launcher of the copy set. */
bool is_work_complete;
bool had_copy_at_completion;

byte poll_count;
byte first_audit_poll;     /* 0 until the coordinator knows that the work is complete. */

#ifdef MUTATION_EARLIER_RESPONSE_COUNTS
#define IS_FRESH(h) (first_audit_poll != 0)
#else
#define IS_FRESH(h) (first_audit_poll != 0 && sent_poll[h] >= first_audit_poll)
#endif

#ifdef MUTATION_LATER_LAUNCHER_COUNTS
#define CONFIRMS_COPY(h) true
#else
#define CONFIRMS_COPY(h) sent_copy[h]
#endif

active proctype job() {
  byte h;
  for (h : 0 .. HOSTS - 1) { has_copy[h] = true; is_running[h] = true }
  do
  :: atomic {
       select (h : 0 .. HOSTS - 1);
       if
       :: !is_work_complete -> is_work_complete = true; had_copy_at_completion = has_copy[0] || has_copy[1]
       :: is_work_complete && first_audit_poll == 0 -> first_audit_poll = poll_count + 1
       :: poll_count < POLLS -> poll_count++
       :: is_running[h] && received_poll[h] < poll_count -> received_poll[h]++
       :: is_running[h] && received_poll[h] != 0 -> sent_poll[h] = received_poll[h]; sent_copy[h] = has_copy[h]
       :: sent_poll[h] != 0 && IS_FRESH(h) && CONFIRMS_COPY(h) -> assert(had_copy_at_completion)
       :: is_running[h] -> is_running[h] = false; has_copy[h] = false; received_poll[h] = 0
       :: !is_running[h] -> is_running[h] = true
       fi;
       h = 0
     }
  od
}
