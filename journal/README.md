# Journal

Each decision entry states a problem, the options with their measurements, and the wrong guesses. Each bug entry states how the bug
was found, its cause and its fix. An entry describes the code at the time of writing, so later entries can supersede it, and its
paths and figures can be out of date. [The manual](../README.md#documentation) describes today's product.

Start with [where the night's time goes](where-the-time-goes.md), [the night on 64 machines](decisions/the-night-on-64-machines.md) and
[positions and marks](decisions/positions-and-marks.md).

## Decisions

- [A core for each rank: slice the vector instead of the ranks](decisions/sliced-lanes.md)
- [A fault at every file operation of a night](decisions/sweep-of-disk-faults.md)
- [A host that is added during a job](decisions/added-hosts.md)
- [A host that is lost after the loop's last barrier](decisions/loss-after-the-last-barrier.md)
- [A loop is entered, re-entered and committed in few calls](decisions/loop-entry.md)
- [A loop's result depends on its partitions, not on its processes](decisions/partitions.md)
- [A majority admits a replacement without an epoch](decisions/admission-of-learners.md)
- [A newer clang-tidy, because the checks took most of the CI's time](decisions/time-of-the-linter.md)
- [A rank's working set, when 128 ranks share a core](decisions/working-set.md)
- [A second job after lost or restored state is a limit](decisions/second-job-after-lost-state.md)
- [A step loop between hosts keeps four long batches in flight](decisions/stalled-hosts.md)
- [A step loop verifies its states instead of trusting its options](decisions/loop-verification.md)
- [Agreement on an overlay](decisions/overlay-agreement.md)
- [All-gather, gather, scatter and all-to-all](decisions/exchanges.md)
- [An MPI call's route depends only on its arguments](decisions/mpi-communicator-identity.md)
- [Assumptions about the kernel and the libraries](decisions/platform-assumptions.md)
- [Batches: fused scans that overlap the ranks' work](decisions/batches.md)
- [Broken links between live hosts](decisions/broken-links.md)
- [Cache and TLB misses of in-place turns](decisions/in-place-caches.md)
- [Chaining the carry once for the whole job](decisions/chained-carry.md)
- [Checking the membership independently](decisions/membership-checks.md)
- [Choosing plans by measurement, caching them, and bounding their applications](decisions/plan-tuning.md)
- [Compressing the loop's messages](decisions/wire-codec.md)
- [Congestion control](decisions/congestion-control.md)
- [Containers and schedulers](decisions/containers-and-schedulers.md)
- [Copies of shards, and reading them from other hosts](decisions/shard-copies.md)
- [Copying identities instead of combining them](decisions/identity-elements.md)
- [Does saved output survive a real power loss?](decisions/power-loss-test.md)
- [Drains, stops and quarantine](decisions/placement-policy.md)
- [Durable membership](decisions/durable-membership.md)
- [Early suspicion](decisions/early-suspicion.md)
- [Event runs, and records that follow from them](decisions/event-runs.md)
- [Events in checksummed blocks](decisions/event-blocks.md)
- [Evicting slow hosts, and giving ranks back](decisions/slow-hosts.md)
- [Exit statuses and SIGTERM](decisions/exit-statuses.md)
- [Failures have typed causes](decisions/typed-failure-causes.md)
- [Faults that users of other libraries have reported](decisions/reported-faults.md)
- [Fewer partitions for a slow host: built, measured and removed](decisions/weights-of-hosts.md)
- [Finding tests that fail by chance](decisions/finding-flaky-tests.md)
- [Finishing a committed step under `survivors`](decisions/survivors.md)
- [Forming epochs](decisions/epoch-formation.md)
- [Groups of partitions, and copies without their input](decisions/groups-and-computed-copies.md)
- [How a job reaches its hosts without ranks](decisions/notices-to-idle-hosts.md)
- [How ranks wait when they outnumber the cores](decisions/waiting.md)
- [Hung processes, and calls after a peer has closed](decisions/hung-processes.md)
- [Interposing on MPI](decisions/mpi-interposition.md)
- [Lane batches and turns](decisions/lane-batches.md)
- [Launch defaults that follow from the program](decisions/launch-defaults-of-stages.md)
- [Layers that the build enforces](decisions/layers.md)
- [Limits on the clients of `--metrics`](decisions/metrics-clients.md)
- [Linking the rankscan command](decisions/static-command.md)
- [Logs of the fault tests of 0.1.0](decisions/fault-test-logs.md)
- [Long calls: copies, the cipher, and UDP against TCP](decisions/long-calls.md)
- [Long vectors on one host](decisions/large-vectors.md)
- [Many books](decisions/many-books.md)
- [Measurements of version 0.1.0](decisions/performance-0.1.0.md)
- [Measurements of version 0.2.0 on one machine](decisions/performance-0.2.0.md)
- [Message patterns and transports on real machines](decisions/network-patterns.md)
- [MPI: Fortran, nonblocking calls and progress](decisions/mpi-progress.md)
- [One deadline for all file operations, and one scope for all errors](decisions/deadlines-and-error-scopes.md)
- [One exact join for cancellations, corrections and repetitions](decisions/exact-key-join.md)
- [One executor, run by the last rank of each core](decisions/lanes-and-leaders.md)
- [One generator for each pattern, over rank ranges](decisions/plan-generators.md)
- [One job on x86-64 and aarch64](decisions/mixed-architectures.md)
- [One leader speculates for its whole lane](decisions/lane-leader.md)
- [One process connects for each start of a rank](decisions/one-process-for-each-start.md)
- [One protocol for a closing file that late hosts share](decisions/closing-file-protocol.md)
- [One verdict for a step whose operator throws](decisions/step-verdict.md)
- [Opening books, and many books](decisions/opening-books.md)
- [Order, currency, amounts and nights as summaries of batches](decisions/batch-summaries.md)
- [Overlapping the waits of a takeover](decisions/takeover-delay.md)
- [Parquet rows pass through the CSV parser](decisions/parquet-input.md)
- [Path MTU discovery](decisions/path-mtu.md)
- [Plans for batches of fused steps](decisions/sliced-tree.md)
- [Positions in every call, and marks](decisions/positions-and-marks.md)
- [Predicting after a misprediction, and the window that goes with it](decisions/mispredictions.md)
- [Progress while hosts are replaced every 3 s](decisions/progress-under-churn.md)
- [Python: mismatched arrays, process exit and NumPy 2](decisions/python-safety.md)
- [Queued calls that share round trips](decisions/call-groups.md)
- [Ranges of keys instead of their hashes](decisions/key-ranges.md)
- [Ranks that are not in blocks](decisions/gateways.md)
- [Read errors that recur after a recovery](decisions/recurring-read-errors.md)
- [Recomputing lost output on all hosts](decisions/background-repair.md)
- [Recomputing the output of a lost disk](decisions/lost-output.md)
- [Records as differences within one extent](decisions/record-deltas.md)
- [Relays and tolerances for 500 and 1,000 hosts](decisions/relays-and-tolerances.md)
- [Repairing lost events within a job](decisions/repairing-events.md)
- [Replacing lost copies of shards](decisions/replacing-shard-copies.md)
- [Retransmission](decisions/retransmission.md)
- [Several loops in one program](decisions/loop-sequences.md)
- [Shards](decisions/shards.md)
- [Short calls between machines use a star](decisions/star-between-machines.md)
- [Slicing a costly operator](decisions/costly-operators.md)
- [Slow start with hundreds of ranks on a core](decisions/slow-start.md)
- [Slow stores of the durable state](decisions/store-latency.md)
- [Slow, missing and lost hosts on 64 machines](decisions/slow-hosts-on-machines.md)
- [Splitting the rank engine](decisions/engine-structure.md)
- [Stages among the hosts' leaders](decisions/stages-among-leaders.md)
- [Stages on 500 and 1,000 hosts](decisions/stages-on-many-hosts.md)
- [Starting 4,096 ranks, and binding them to cores](decisions/launcher-start-up.md)
- [Starting without a host](decisions/missing-hosts.md)
- [Steps that suddenly cost more](decisions/work-budget.md)
- [Storing only the touched elements of a step](decisions/touched-elements.md)
- [Synchronising the output of a conversion](decisions/conversion-durability.md)
- [Syntax is detected; meaning is declared](decisions/declared-schema.md)
- [Takeover](decisions/takeover.md)
- [Tasks and data sets](decisions/tasks-and-data-sets.md)
- [Testing the changes for speed and the limits](decisions/testing-the-speed-and-limits.md)
- [Testing the fixes of one host's fault](decisions/testing-one-hosts-fault.md)
- [Testing the step loop against its sequential program](decisions/loop-simulation.md)
- [The age of uncopied output](decisions/age-of-uncopied-output.md)
- [The agent under a foreign launcher is an executable](decisions/agent-executable.md)
- [The benchmark's workload and its check](decisions/benchmark-workload.md)
- [The bytes and the waits of the pack](decisions/bytes-of-the-pack.md)
- [The cheapest pattern that keeps uniform agreement](decisions/cheapest-agreement.md)
- [The cipher and the send path of epoch datagrams](decisions/datagram-cipher.md)
- [The conversion as stages of tasks](decisions/distributed-ingest.md)
- [The conversion's CPU time, pages and stages](decisions/conversion-cpu-time.md)
- [The end of a job is decided without I/O](decisions/one-owner-of-termination.md)
- [The exact affine operator](decisions/affine-operator.md)
- [The export](decisions/export.md)
- [The export runs beside the steps](decisions/export-beside-the-steps.md)
- [The first version](decisions/baseline.md)
- [The history check](decisions/history-check.md)
- [The interfaces that storage, input and the loop share](decisions/shared-interfaces.md)
- [The job's outcome depends on copy sets, not on disks](decisions/copies-of-finished-output.md)
- [The known issues of release 0.4.0](decisions/known-issues-of-the-release.md)
- [The life of a job on real machines](decisions/job-life-on-machines.md)
- [The memory of 65,536 books](decisions/memory-of-many-books.md)
- [The night on the step loop](decisions/night.md)
- [The night with long vectors and a costly operator, on 64 machines](decisions/costly-night.md)
- [The outcome of a job](decisions/job-outcome.md)
- [The output and checkpoint protocol](decisions/output-protocol.md)
- [The planner's cost model](decisions/cost-model.md)
- [The processor time of the second copy](decisions/cost-of-a-copy.md)
- [The Python binding: cost and safety of a call](decisions/python-binding.md)
- [The release that a drain needs](decisions/release-of-draining-hosts.md)
- [The remaining wrong results of calls, loops and processes](decisions/remaining-wrong-results-of-calls.md)
- [The replay as a chain of stages](decisions/staged-replay.md)
- [The replay's output and recovery](decisions/replay-recovery.md)
- [The replay's step](decisions/replay-step.md)
- [The runbook's night, with verification](decisions/the-night-with-verification.md)
- [The simulator and the Spin models](decisions/simulator.md)
- [The Slurm recipe requeues its own job, and CI runs it on real Slurm](decisions/slurm-batch-node-and-preemption.md)
- [The source layout, and one meaning for each term](decisions/source-layout.md)
- [The speculative step loop](decisions/step-loop.md)
- [The state directory](decisions/state-directory.md)
- [The status of a running job](decisions/job-status.md)
- [The step loop in C and Python](decisions/step-loop-bindings.md)
- [The usual rows are converted by column](decisions/column-conversion.md)
- [The view change: choosing a coordinator at 1,000 hosts](decisions/view-change.md)
- [The whole night on 64 machines](decisions/the-night-on-64-machines.md)
- [The wrong results that no change can remove](decisions/limits-of-opaque-programs.md)
- [Trade input](decisions/trade-file.md)
- [Trades are applied from their packed columns, and maps are sent without decimal zeros](decisions/cost-of-a-step.md)
- [Two copies of the output, and a commit record](decisions/two-copies-of-the-output.md)
- [Two needless failures that no protocol can avoid](decisions/late-agents-and-lost-votes.md)
- [Two sets of testers for the fixes of 0.4.0, and what the fixes cost](decisions/testing-the-fixes-of-0.4.0.md)
- [Unknown positions are unequal by construction](decisions/unknown-positions.md)
- [Vectorizing the replay's fold and hash](decisions/vectorized-kernel.md)
- [Verifying a replay on all hosts](decisions/distributed-verification.md)
- [Verifying events on the host that stores them](decisions/verification-on-the-storing-host.md)
- [Waiting when ranks do not outnumber cores](decisions/spinning.md)
- [What a closing file can show](decisions/what-a-closing-file-can-show.md)
- [What a closing file records](decisions/closing-file-columns.md)
- [What positions, verification, schemas and the new formats cost together](decisions/cost-of-the-explicit-facts.md)
- [What the ranks of a machine add to a lockstep step](decisions/lockstep.md)
- [When the canonical tree is the default](decisions/canonical-tree.md)
- [When the eviction of a slow host pays](decisions/when-an-eviction-pays.md)
- [Where the manual promises less than the brief](decisions/promise-limits.md)
- [Which C structures the library accepts (C9)](decisions/c-abi.md)
- [Which MPI calls to execute](decisions/mpi-short-calls.md)
- [Which wrong books a reader can prevent](decisions/what-a-reader-can-know.md)
- [Whose files a data set's are](decisions/origin-of-a-data-set.md)

## Bugs

### Calls and subgroups

- [A barrier in a call group did not wait](bugs/calls/group-barrier.md)
- [A batch's input aliased the view of an earlier prefix](bugs/calls/batch-input-aliased-a-view.md)
- [A cached plan hid unequal shapes and dtypes](bugs/calls/unequal-shapes-after-cached-plan.md)
- [A call returns after its timeout if the rank gets no core](bugs/calls/late-return-without-a-core.md)
- [A call times out after the whole job was suspended](bugs/calls/suspended-job-times-out.md)
- [A failed `create_subgroup` named a rank that had made the call](bugs/calls/departure-names-a-caller.md)
- [A grouped scan read its initial value twice](bugs/calls/grouped-initial-value.md)
- [A hidden mismatch, and a commit without a quorum](bugs/calls/second-faults.md)
- [A host gave up while its call had time left](bugs/calls/early-no-quorum.md)
- [A late member missed the refusal of a subgroup](bugs/calls/late-member-missed-a-refusal.md)
- [A long call split a group of short ones](bugs/calls/long-call-split-a-group.md)
- [A lost host was not replaced while the others recovered a subgroup (H3)](bugs/calls/subgroup-recovery-blocked-a-takeover.md)
- [A NaN in one field disabled the comparison of the whole element](bugs/calls/nan-hides-other-fields.md)
- [A rank that hangs or dies while its subgroup recovers](bugs/calls/hung-rank-in-a-subgroup.md)
- [A rank that slept between start and wait got all ranks blamed](bugs/calls/late-wait-blames-all.md)
- [A rank's death gave `kNoQuorum` on all hosts of a job with 600 subgroups](bugs/calls/many-subgroups-no-quorum.md)
- [A request read the output of an earlier, incomplete one](bugs/calls/request-reads-a-pending-output.md)
- [A scan succeeded although a host had never entered it](bugs/calls/silent-host-skipped.md)
- [A slow operator kept a lane's leader long after the timeout](bugs/calls/slow-operator-delays-the-leader.md)
- [A subgroup failed the job, the job failed a subgroup, and a closed subgroup vanished too early](bugs/calls/subgroup-lifetime.md)
- [A subgroup's recovery waited for a rank that had moved](bugs/calls/subgroup-recovery-after-a-move.md)
- [A survivor's call never ended after a quorum of the hosts had restarted](bugs/calls/restarted-quorum-blocks-call.md)
- [A type without a `constexpr` constructor lost the comparison of a subgroup's results](bugs/calls/non-literal-type-counted-as-union.md)
- [An agent's restart and a short pause gave `kNoQuorum` on a host without a fault](bugs/calls/restart-and-pause-no-quorum.md)
- [An interrupt during a short partition gave `kNoQuorum`](bugs/calls/interrupt-no-quorum.md)
- [An open call group survived recover()](bugs/calls/group-survives-recovery.md)
- [C calls in an exit handler used freed memory](bugs/calls/c-api-exit-handler.md)
- [Closures ended the wrong splits](bugs/calls/split-after-closures.md)
- [Each communicator kept a copy of its longest vector](bugs/calls/staging-memory-retained.md)
- [GCC 12.2 took value bytes for padding](bugs/calls/gcc-clears-wrong-padding.md)
- [Independent check of exchanges, the one-signal commit, long calls and early suspicion](bugs/calls/independent-check.md)
- [Misaligned operands in slices](bugs/calls/misaligned-slices.md)
- [Mistakes in the use of the C++ API](bugs/calls/api-misuse.md)
- [One rank's exception became a mismatch](bugs/calls/exception-with-a-deferred-request.md)
- [One rank's next `connect()` fails the others' `split`](bugs/calls/reconnect-fails-a-split.md)
- [run_with_recovery returned a subgroup's error on its ranks alone](bugs/calls/subgroup-error-not-agreed.md)
- [The barrier at the end of run_with_recovery can fail](bugs/calls/barrier-of-run-with-recovery.md)
- [The manual omitted that a request keeps its communicator open](bugs/calls/close-with-an-undestroyed-request.md)
- [The message of a failed call differed between ranks](bugs/calls/message-depends-on-wait-order.md)
- [The output of a broadcast's root was not compared with later inputs](bugs/calls/output-of-a-broadcasts-root.md)
- [The ranks of a stopped or dead agent got kNoQuorum](bugs/calls/stopped-agent.md)
- [The wait for a call group exceeded the timeout](bugs/calls/group-timeout.md)
- [The wait for a deferred in-place call overwrote a later call's input](bugs/calls/deferred-wait-overwrites-a-later-input.md)
- [The wait for an earlier request revoked a subgroup's failure](bugs/calls/earlier-request-revoked-a-failure.md)
- [Two timeouts without a fault: not reproduced](bugs/calls/timeouts-without-a-fault.md)

### Data sets

- [A recalled host used its failed disk](bugs/data-sets/recalled-host-with-a-failed-disk.md)
- [Calls that were taken for each other](bugs/data-sets/identity-of-a-call.md)
- [Closed and replaced sets were known only by their handles](bugs/data-sets/sets-that-no-handle-named.md)
- [Damaged cells counted as copies](bugs/data-sets/damaged-copies.md)
- [One host's disk hung or failed all hosts in a stage](bugs/data-sets/one-hosts-fault-in-a-stage.md)
- [Readers repeated their work (S4, S6, M1)](bugs/data-sets/readers-repeated-their-work.md)
- [Removals that took another call's set](bugs/data-sets/removal-by-key.md)
- [The data sets of late and absent hosts](bugs/data-sets/sets-of-late-and-absent-hosts.md)
- [The job could not reach the data of a running host without ranks](bugs/data-sets/data-of-hosts-without-ranks.md)
- [What a conversion replaced, removed or adopted](bugs/data-sets/directories-of-a-conversion.md)

### Limits

- [A host got more ranks than its limits allow](bugs/limits/ranks-beyond-a-hosts-limits.md)
- [A large job halted for a rebalancing, and then dropped it](bugs/limits/abandoned-rebalancing.md)
- [The job's own load evicted healthy hosts (M2, S11)](bugs/limits/evictions-under-the-jobs-own-load.md)

### Trade files

- [`--duplicates skip` discarded a first cancellation](bugs/input/cancellation-of-a-skipped-copy.md)
- [`--output-copies 1` still needed two machines in the conversion](bugs/input/single-copy-needed-two-machines.md)
- [`--side-value` was ignored for a converted file](bugs/input/side-value-for-a-converted-file.md)
- [A cancellation hid a trade in two converted files](bugs/input/cancellation-of-a-trade-in-two-converted-files.md)
- [A cancellation missed a distant or converted trade](bugs/input/cancellation-of-a-distant-trade.md)
- [A check of the six fixes for undeclared facts](bugs/input/check-of-the-declared-facts.md)
- [A chmod of the trade files failed the night](bugs/input/chmod-failed-the-night.md)
- [A closing file forgot times that its books had reached](bugs/input/closing-times-went-backwards.md)
- [A converted day and its export with another identifier column both applied](bugs/input/export-with-another-identifier-column.md)
- [A converted file forgot its books' contracts and ISINs](bugs/input/converted-files-forgot-their-instruments.md)
- [A converted file lost the checks of its CSV rows](bugs/input/converted-files-lost-their-checks.md)
- [A failed conversion deleted the shards of another](bugs/input/concurrent-conversions.md)
- [A file that was a part of a converted file applied twice](bugs/input/repeated-part-of-a-converted-file.md)
- [A file with the newest row first passed if each book had one date](bugs/input/newest-row-first-across-books.md)
- [A file without the netted column repeated a split](bugs/input/file-without-the-netted-column.md)
- [A filter omitted events with a placeholder](bugs/input/filter-omits-placeholder.md)
- [A filter turned a check off](bugs/input/filters-and-checks.md)
- [A formula after a semicolon](bugs/input/formula-after-semicolon.md)
- [A keyed night under `--date` sent all its events again](bugs/input/check-of-events-over-the-network.md)
- [A name in an earlier closing file opened a second book](bugs/input/names-in-earlier-closing-files.md)
- [A night that release 0.4.0 had converted hid its reversals from the next night](bugs/input/resumed-night-hid-its-reversals.md)
- [A placeholder hid a multiplier or an account](bugs/input/placeholder-in-a-trade.md)
- [A repeated cancellation missed the copy of its trade](bugs/input/repeated-cancellation-missed-its-trade.md)
- [A repeated identifier with an exponent counted twice](bugs/input/identifier-with-exponent.md)
- [A reversal applied twice, or undid less than its trade](bugs/input/reversals-across-nights.md)
- [A reversal with a negative debit was a second purchase](bugs/input/negative-debit.md)
- [A rolling conversion refused a trade that was booked again](bugs/input/rebooking-in-a-rolling-conversion.md)
- [A second test of the trade reader](bugs/input/second-test-of-the-reader.md)
- [A slow host without ranks went uncompared](bugs/input/slow-spare-went-uncompared.md)
- [A small amount counted as a charge under any name](bugs/input/small-amount-as-charge.md)
- [A split's ratio was hidden by words or taken as a date](bugs/input/ratio-among-words.md)
- [A split, dividend or financing event was applied twice](bugs/input/repeated-book-events.md)
- [A stale export restored a cancelled trade](bugs/input/stale-export-restored-a-cancelled-trade.md)
- [A third count hid a reverse split](bugs/input/ratio-before-a-third-count.md)
- [A trade counted twice if one of two overlapping files was converted](bugs/input/trade-in-two-converted-files.md)
- [A trade counted twice under another spelling of its identifier](bugs/input/spellings-of-an-identifier.md)
- [A trade date after the first rows was not checked](bugs/input/late-trade-date.md)
- [A trade with two identifiers was known by only one](bugs/input/trade-with-two-identifiers.md)
- [After the upgrade from 0.4.0, a reversal could cross a split or apply twice](bugs/input/upgrade-lost-the-time-of-a-split.md)
- [All rows of a frequent key went to one task](bugs/input/frequent-key.md)
- [Ambiguous trade files](bugs/input/ambiguous-files.md)
- [Amendments whose values were not compared](bugs/input/values-of-amendments.md)
- [An amendment's effect depended on a filter, or on the division into files and nights](bugs/input/amendments-depended-on-the-division.md)
- [An identifier in another letter case counted twice if both files mixed cases](bugs/input/identifier-case-in-mixed-files.md)
- [An independent check of the column converter and of Parquet input](bugs/input/check-of-the-fast-paths-and-parquet.md)
- [An independent check of the trade reader](bugs/input/independent-check.md)
- [An input that changes under a run](bugs/input/changed-input.md)
- [An overlap restored a cancelled trade with a blank `Exec ID`](bugs/input/overlap-with-blank-execution-identifiers.md)
- [An unrelated amount confirmed a price in cents](bugs/input/unrelated-amount-confirmed-a-price.md)
- [Cancellations across conversions](bugs/input/cancellations-across-conversions.md)
- [Chains of corrections needed 19 times the documented disk space (S10)](bugs/input/disk-space-of-correction-chains.md)
- [Columns that were assumed to be harmless](bugs/input/unused-columns.md)
- [Comment and footer rules dropped trades (I3)](bugs/input/comments-dropped-trades.md)
- [Comments and subtotals were data, and an accounting zero was none](bugs/input/comments-subtotals-and-accounting-zeros.md)
- [Comparing identifiers took too much space](bugs/input/space-for-comparing-identifiers.md)
- [Conversions whose time or memory grew faster than their input](bugs/input/conversions-that-grew-too-fast.md)
- [Currencies, accounts and symbols that were compared only within one spelling](bugs/input/currencies-and-owners.md)
- [Days with 17-digit times were refused as overlapping](bugs/input/seventeen-digit-times.md)
- [Dropped rows, opening files and damaged input](bugs/input/truncated-and-dropped-input.md)
- [EIO on one host's trade file failed all hosts](bugs/input/unreadable-trade-file.md)
- [Exits of the amount check](bugs/input/amount-check.md)
- [Facts that a file states were dropped (I2, I7, I8, I13, I16, I24, I25, J29)](bugs/input/stated-facts-were-dropped.md)
- [Facts that the reader assumed](bugs/input/undeclared-facts.md)
- [Filters missed spellings and hid amendments (I4, I5, I22)](bugs/input/filters-missed-spellings-and-hid-amendments.md)
- [Five invalid options gave status 1](bugs/input/invalid-options-with-status-1.md)
- [Gathered shares could not be converted](bugs/input/gathered-shares-lacked-identifiers.md)
- [Hidden amendments counted as rows, and headers were misread](bugs/input/hidden-amendments-and-header-names.md)
- [Hosts with late shards did not check the amounts](bugs/input/late-shards-skipped-the-amounts.md)
- [Keyed trades counted twice under another date](bugs/input/keyed-trades-under-another-date.md)
- [Netted accounts that differed only in empty fields repeated a split](bugs/input/empty-fields-of-netted-accounts.md)
- [New checks of the reader missed similar files](bugs/input/gaps-in-new-checks-of-the-reader.md)
- [New checks of the reader refused valid files](bugs/input/valid-files-that-new-checks-refused.md)
- [One column hid another of its kind](bugs/input/columns-that-hide-others.md)
- [Opening books of another account were accepted](bugs/input/one-account-column-hid-another.md)
- [Opening files were not read as trade files are](bugs/input/opening-files-as-users-write-them.md)
- [Ordinary columns were refused](bugs/input/ordinary-columns-refused.md)
- [Other columns contradicted a split or a dividend](bugs/input/contradicted-corporate-actions.md)
- [Overlapping exports applied a trade twice](bugs/input/overlap-without-equal-identifiers.md)
- [Refusals of files that release 0.3 read correctly](bugs/input/needless-refusals.md)
- [Relaxed checks of netted accounts, ratios and second amounts accepted wrong files](bugs/input/netted-accounts-ratios-and-second-amounts.md)
- [Rows that counted twice, and cancellations of the wrong trade](bugs/input/repeated-and-cancelled-rows.md)
- [Six faults where files, options and exports meet](bugs/input/merges-keys-and-late-options.md)
- [Statements in which a row is not one trade](bugs/input/broker-statements.md)
- [The amount of an event without a quantity was not compared](bugs/input/amount-of-a-position.md)
- [The files of unfinished writers were replayed (I6, I12)](bugs/input/unfinished-writers-were-replayed.md)
- [The first night after the upgrade could apply the previous one twice](bugs/input/upgrade-applied-a-night-twice.md)
- [The join's memory of one trade's corrections](bugs/input/history-of-a-trades-corrections.md)
- [The merge and the join held whole groups of rows](bugs/input/groups-held-in-memory.md)
- [The new checks of successive nights refused right input, and missed repetitions](bugs/input/gaps-in-the-checks-of-successive-nights.md)
- [The row table grew with the rows](bugs/input/unbounded-row-table.md)
- [The sign of an amount was not compared](bugs/input/amount-signs.md)
- [The stored signatures of files were incomplete](bugs/input/incomplete-file-signatures.md)
- [Three checks took quadratic time on valid input](bugs/input/three-quadratic-loops.md)
- [Times less than 238 ns apart counted as equal](bugs/input/nanosecond-times.md)
- [Times that passed the order check without being compared](bugs/input/incomparable-times.md)
- [Too many books were refused only after the whole parse](bugs/input/late-refusal-of-too-many-books.md)
- [Two books became one, and one became two](bugs/input/identity-of-a-book.md)
- [Two identifier columns shared one namespace](bugs/input/identifier-fallback-collision.md)
- [Words in names depended on capitals and separators](bugs/input/words-in-column-names.md)
- [Wrong books from amendments and values of real feeds](bugs/input/amendments-and-values.md)
- [Wrong books from files that release 0.3 refused](bugs/input/lost-refusals.md)

### The step loop

- [A failed verification named only the step](bugs/loop/failure-named-no-rank.md)
- [A false `is_in_place` promise gave wrong output with default options](bugs/loop/loop-false-in-place-promise.md)
- [A lack of memory for a predicted carry failed the loop (L9, and a case of C13)](bugs/loop/lack-of-memory-in-a-prediction.md)
- [A one-way partition at the entry of a subgroup's loop failed the job](bugs/loop/partition-at-the-entry-of-a-loop.md)
- [A partition and a killed rank failed a subgroup's loop permanently](bugs/loop/partition-and-kill-in-a-subgroup-loop.md)
- [A partition in a loop's final barrier failed a healthy job](bugs/loop/partition-at-the-end-of-a-loop.md)
- [A rounding operator on more than 1 MiB relied on `is_element_wise`](bugs/loop/long-rounding-vector-was-cut.md)
- [A valid retry of a subgroup's loop was refused if its carry had an empty optional](bugs/loop/union-bytes-in-a-result-hash.md)
- [A wrong prediction was accepted if `operator==` ignored a field (J17)](bugs/loop/parameters-equality-ignored-a-field.md)
- [An independent check of `step`, partitions and data sets](bugs/loop/independent-check-of-stages.md)
- [An independent check of the step loop's verification](bugs/loop/independent-check.md)
- [C operators without a value mask disabled two restart checks](bugs/loop/c-operators-without-a-mask.md)
- [Rank 0 did not check a dense chained step if `get_parameters` had no captures](bugs/loop/rank-0-skipped-its-parameters.md)
- [The recomputation of lost output did not call on_start](bugs/loop/recomputation-without-on-start.md)
- [The sign of a zero was ignored too often in C++, and too rarely in Python](bugs/loop/sign-of-zero.md)
- [The step loop did not check a false `is_exact`](bugs/loop/loop-false-exactness.md)
- [The step loop reused parameters that it had not checked](bugs/loop/loop-stale-parameters.md)
- [The step loop trusted an exact operator's identity](bugs/loop/loop-placeholder-identity.md)
- [The unused bytes of a union refuse a resume (a limit)](bugs/loop/union-in-the-initial-carry.md)
- [Uniform Python parameters were compared only by their pickled bytes](bugs/loop/python-parameters-compared-by-bytes.md)

### Membership

- [A backup of hard links kept its votes](bugs/membership/hard-linked-state-backup.md)
- [A drain prevented the eviction of a failed disk](bugs/membership/drain-prevented-an-eviction.md)
- [A drain removed the last copy of a shard](bugs/membership/drain-of-the-last-copy.md)
- [A drain removed the last copy of a shard, with shares for other hosts](bugs/membership/drain-with-other-shares.md)
- [A drain that had to stop the job repeated recoveries instead](bugs/membership/stop-was-forgotten-in-each-recovery.md)
- [A drain that no majority acknowledged ended the replay on all hosts](bugs/membership/unacknowledged-drain-stopped-the-job.md)
- [A drained host exited before its subgroup had agreed on the failure](bugs/membership/vote-of-a-drained-host.md)
- [A draining spare with the last copy left during a takeover](bugs/membership/draining-spare-leaves-during-a-takeover.md)
- [A host exited with 143 while it had the only copy of its output](bugs/membership/drain-after-the-last-call.md)
- [A host overwrote its votes for a job in which it had none](bugs/membership/overwritten-first-membership.md)
- [A host that returned with its state could not help a `run --start-timeout` job to recover](bugs/membership/returned-host-did-not-count.md)
- [A host with the only copy of its output said that it was a spare](bugs/membership/restarted-host-reports-being-a-spare.md)
- [A host without ranks failed or hung the job](bugs/membership/idle-hosts-failed-or-hung-the-job.md)
- [A job needed `--force-new-job` after an agent had never stored its state](bugs/membership/unstored-agent.md)
- [A job resumed after a majority without state had run a second one](bugs/membership/second-job-after-a-majority-lost-its-state.md)
- [A job waited for a host that it had quarantined](bugs/membership/job-waited-for-its-own-quarantine.md)
- [A job with a start timeout never started if node 0 spelled its address differently](bugs/membership/witnesses-refused-node-zero.md)
- [A late node 0 did not learn that the settings differ](bugs/membership/late-node-zero-misses-unequal-settings.md)
- [A launcher waited forever for a state directory that blocked at its start](bugs/membership/blocked-state-directory.md)
- [A link that drops most datagrams passed the probes](bugs/membership/lossy-link.md)
- [A link that worked in one direction failed a complete job](bugs/membership/one-way-link-to-the-coordinator.md)
- [A live host without a link to an overlay neighbor can miss the decision (open)](bugs/membership/live-host-outside-the-overlay.md)
- [A rank that always crashed quarantined one host after another](bugs/membership/crashing-rank-quarantined-all-hosts.md)
- [A sealed overlay blocked hosts that lacked its successor](bugs/membership/sealed-overlay.md)
- [A spare said that it waits before the job had listed it](bugs/membership/spare-announced-before-its-listing.md)
- [A subgroup ignored a takeover until the job recovered](bugs/membership/voters-of-a-takeover.md)
- [A takeover exceeded a host's limits](bugs/membership/capacity-of-a-host.md)
- [A view change counted the voters of an earlier membership](bugs/membership/voters-of-a-view-change.md)
- [A view change or its decision never crossed a healed partition](bugs/membership/missed-view-change.md)
- [A voter that was removed and had returned still counted as lost](bugs/membership/returned-voter-counted-as-lost.md)
- [An idle voter was not asked again after a partition](bugs/membership/idle-voter-after-a-partition.md)
- [Both sides of a partition could finish](bugs/membership/duplicate-node-ranks.md)
- [Disks that are merged or cloned](bugs/membership/copied-disks.md)
- [Each subgroup that followed a spare left a sealed voter](bugs/membership/sealed-voter-leak.md)
- [Five healthy hosts were quarantined once: not reproduced](bugs/membership/healthy-hosts-quarantined.md)
- [Metrics of a restarted agent and of a spare](bugs/membership/metrics-of-restarted-and-spare-hosts.md)
- [New launchers waited for an earlier job that started without a host](bugs/membership/wait-for-a-job-that-started-without-a-host.md)
- [Open: a host that missed the upgrade blocks a job at another rendezvous](bugs/membership/earlier-state-file-and-another-rendezvous.md)
- [Open: a replaced host loses its vote if its agent restarts before a store](bugs/membership/displaced-voter-changes-its-identifier.md)
- [Partly open: one host's resource limit fails the job at a takeover](bugs/membership/resource-limit-at-a-takeover.md)
- [Rebooted hosts discarded a job that a spare still ran](bugs/membership/reboot-discarded-a-running-job.md)
- [The metrics server read a rank's request, and no job formed](bugs/membership/restart-hang.md)
- [Two first memberships leave a job without voters](bugs/membership/two-first-memberships.md)

### The MPI library

- [`mlockall` populated the sparse shared memory](bugs/mpi/mlockall-populated-shared-memory.md)
- [`mlockall` through libc's handle bypasses the MPI library](bugs/mpi/mlockall-through-libc-handle.md)
- [A communicator from `MPI_Comm_create_group` scanned in its parent's order](bugs/mpi/group-communicator-scanned-in-its-parents-order.md)
- [A hook of `mremap` unmapped the program](bugs/mpi/mremap-hook-unmapped-the-program.md)
- [A late rank in MPI_Init was reported as a firewall problem](bugs/mpi/late-rank-got-firewall-advice.md)
- [A linked Fortran program ran without the MPI library](bugs/mpi/mpi-library-dropped-by-linker.md)
- [A reduction in an attribute's delete callback corrupted later MPI calls](bugs/mpi/mpi-delete-callback.md)
- [An MPI job hung after the loss of an agent](bugs/mpi/mpi-lost-agent.md)
- [Attachments exhausted a program's address space](bugs/mpi/mpi-attachments-exhausted-address-space.md)
- [Blocked data ports were reported as an interrupt](bugs/mpi/mpi-connect-timeout-of-another-rank.md)
- [Each communicator above the budget was attached and discarded](bugs/mpi/address-budget-repeated-attachments.md)
- [Free attachments took a program's address space](bugs/mpi/mpi-address-space.md)
- [Hundreds of first nonblocking calls exceeded `ulimit -n`](bugs/mpi/descriptors-of-simultaneous-attachments.md)
- [Independent check of the MPI library](bugs/mpi/independent-check.md)
- [Jobs of mpiexec were merged, or split into jobs of one rank](bugs/mpi/unidentified-mpiexec-jobs.md)
- [MPI did not know the communicator or the waiter of a nonblocking call](bugs/mpi/request-without-a-communicator.md)
- [MPI ranks took different routes for one call](bugs/mpi/mpi-route-divergence.md)
- [MPI: invalid arguments, sparse datatypes and finalization](bugs/mpi/mpi-argument-errors.md)
- [MPI_Init hung if a host could not resolve rank 0's name](bugs/mpi/mpi-unresolved-host.md)
- [MPI_Request_get_status reported a failed call as a success](bugs/mpi/mpi-status-of-a-failed-request.md)
- [The address space budget counted free attachments](bugs/mpi/address-budget-counted-free-attachments.md)
- [The agent dropped replies to a rank with many pending attachments](bugs/mpi/agent-dropped-replies.md)
- [The first calls on a derived MPI communicator had no timeout (partly open)](bugs/mpi/mpi-unattached-calls.md)
- [The first MPI call hung if a firewall passed only the rendezvous port](bugs/mpi/mpi-blocked-data-ports.md)
- [The MPI library's defaults lacked the promises](bugs/mpi/mpi-defaults.md)
- [The MPI progress thread kept an earlier rounding mode](bugs/mpi/mpi-progress-thread-rounding.md)
- [The progress thread's stack exceeded `ulimit -l`](bugs/mpi/progress-thread-exceeded-lock-limit.md)
- [The recover timeout limited the first call of an MPI communicator](bugs/mpi/first-call-under-the-recover-timeout.md)
- [Two concurrent jobs of an MPI launcher combined their inputs](bugs/mpi/two-jobs-of-an-mpi-launcher.md)
- [Two MPICH jobs combined their inputs if no rank could find its proxy](bugs/mpi/hidden-mpich-proxy.md)

### The network

- [A failed allocation in a request server ended the process](bugs/network/allocation-in-the-acceptor.md)
- [A late rank gave `kNoQuorum` on slow links](bugs/network/late-report-on-slow-links.md)
- [A lost host gives `kNoQuorum` on slow links (open)](bugs/network/lost-host-on-slow-links.md)
- [A partition that ends shortly before the deadline times a call out (open)](bugs/network/partition-that-ends-near-the-deadline.md)
- [A TCP connection never changed its keys](bugs/network/tcp-keys-never-changed.md)
- [An outage during the calibration was kept as the network's latency](bugs/network/outage-during-calibration.md)
- [Connections without the key blocked a shard server](bugs/network/connections-without-the-key.md)
- [On virtual links, an MTU black hole made short calls time out](bugs/network/marker-in-an-oversized-batch.md)
- [Open: timeouts on a slow path that drops large datagrams](bugs/network/slow-path-with-a-lower-mtu.md)
- [Replayed datagrams began a subgroup's old epoch again](bugs/network/subgroup-epoch-replay.md)

### The replay

- [`--closing` replaced a dangling link, and refused a new output directory](bugs/night/closing-file-destination.md)
- [`convert --nodes` with a lost or an unused host](bugs/night/conversion-on-fewer-hosts.md)
- [A closing file name of over 218 bytes fails](bugs/night/long-closing-file-name.md)
- [A directory without its manifest needed --steps](bugs/night/step-count-without-a-manifest.md)
- [A host exited with 0 beside a stale marker or missing export files](bugs/night/status-0-beside-stale-or-missing-files.md)
- [A host with a trade file could not join hosts with its shards](bugs/night/unequal-default-step-counts.md)
- [A host without ranks recreates a closing file that was moved](bugs/night/moved-closing-file-is-recreated.md)
- [A joining host passed the identity, and then failed the job or wrote another night's books](bugs/night/identity-omitted-what-ranks-compare.md)
- [A launcher waited without a limit for its closing file](bugs/night/blocked-closing-file-of-a-launcher.md)
- [A lost host's old directory set the step count](bugs/night/step-count-of-another-run.md)
- [A majority started without the host that had a further file](bugs/night/majority-started-with-a-shorter-list.md)
- [A paused host overwrote a later job's closing file](bugs/night/late-host-overwrites-a-closing-file.md)
- [A paused host's closing write fails a later job](bugs/night/stale-host-fails-a-later-job.md)
- [A paused rank overwrote a later job's closing file](bugs/night/paused-rank-overwrites-a-closing-file.md)
- [A replay exited with 0 unverified after its host with --verify had left](bugs/night/verifying-host-leaves.md)
- [A replay resumed with other generated input](bugs/night/resumed-generated-input.md)
- [A resume accepted an earlier release's mix of two book counts](bugs/night/mixed-counts-of-generated-books.md)
- [A resume exported the keys and kept columns of an earlier delivery](bugs/night/resume-kept-old-annotations.md)
- [A resume replaced every file of an export of release 0.4.0](bugs/night/resume-replaced-the-export-of-release-0-4.md)
- [A resume with another rank count and an empty disk](bugs/night/resumed-step-count.md)
- [A running host with other input counted as absent](bugs/night/running-host-with-other-input-counted-as-absent.md)
- [A slewed clock looked like congestion, and `EOPNOTSUPP` like a cache miss](bugs/night/slewed-clocks-and-cached-shards.md)
- [A verification did not wait `--recover-timeout` for a missing shard](bugs/night/verification-did-not-wait-for-a-shard.md)
- [An exported file stayed on two hosts](bugs/night/export-file-on-two-hosts.md)
- [An incomplete copy of a file was read although another host had all of it](bugs/night/incomplete-copy-was-read.md)
- [An independent check of release 0.4.0](bugs/night/check-of-the-release.md)
- [An independent check of the key ranges, the leaders' stages, the groups, early suspicion and the Parquet pages](bugs/night/check-of-the-redesigned-stages.md)
- [An independent check of the whole night](bugs/night/independent-check.md)
- [An option without a value, and files that `--closing` replaced](bugs/night/missing-option-values-and-closing-files.md)
- [Copies of a trade file were compared only as a side effect of parsing](bugs/night/copies-were-compared-only-while-parsing.md)
- [Damaged or foreign derived data failed jobs and their resumes](bugs/night/derived-data-blocked-resumes.md)
- [Exports of earlier releases needed one particular host](bugs/night/exports-of-earlier-releases-on-local-disks.md)
- [Exports of late hosts, and of release 0.4.0](bugs/night/exports-of-late-hosts-and-of-release-0-4.md)
- [Faults that a tester found at the end of a night](bugs/night/faults-that-a-tester-found-at-the-end-of-a-night.md)
- [Five leads that the second set of testers had left](bugs/night/leads-of-the-second-testers.md)
- [Formatting the result of many books exceeded the timeout](bugs/night/formatting-many-books-timed-out.md)
- [Hosts with equal events closed with different books](bugs/night/closing-books-differed-between-hosts.md)
- [One full disk failed the night](bugs/night/one-full-disk-failed-the-night.md)
- [One host's fault after the last step failed the night](bugs/night/one-hosts-fault-after-the-last-step.md)
- [One host's lost input directory failed the job](bugs/night/lost-shard-manifest.md)
- [Repeating a replay without --resume printed three errors](bugs/night/repeated-replay-printed-three-errors.md)
- [The agreement on a converted input was too weak and too strict](bugs/night/agreement-on-a-converted-input.md)
- [The export removed files by their prefix, and trusted copied identifiers](bugs/night/export-removed-files-by-their-prefix.md)
- [The fees of stored events depended on the ranks of the replay that wrote them](bugs/night/default-steps-of-stored-events.md)
- [The replay's exit status was decided locally](bugs/night/replay-outcome.md)
- [The runbook's check reported damage on a host that had succeeded](bugs/night/check-of-an-unused-directory.md)
- [The runbook's list omitted trade files that are symbolic links](bugs/night/runbook-list-omitted-links.md)
- [The Slurm recipe hung, failed without a requeue, or requeued a healthy attempt](bugs/night/slurm-attempts-without-an-outcome.md)
- [Three ordinary faults defeated the Slurm and systemd recipes](bugs/night/slurm-and-systemd-recipes.md)
- [Two needless failures at the limits of a book's 128 bits](bugs/night/books-at-their-range-limits.md)

### Positions

- [`run_with_recovery` had mixed outcomes, no bound, and needless mismatches (H5, H2, H4)](bugs/positions/outcome-of-run-with-recovery.md)
- [A call after the last loop no longer survived a partition](bugs/positions/end-of-a-loop.md)
- [A carry that was not hashed let a restarted rank mix two days on a subgroup](bugs/positions/unhashed-carry-mixed-two-days.md)
- [A connection without calls hid a restart](bugs/positions/connection-without-calls-hid-a-restart.md)
- [A job forgot its finished loops when its launchers restarted](bugs/positions/loop-records-lost-in-restarts.md)
- [A job succeeded after all hosts of a finished loop had left](bugs/positions/loop-record-on-a-majority.md)
- [A later unnamed day was taken for the retry of the only loop](bugs/positions/unnamed-days-with-an-unhashed-carry.md)
- [A nonblocking call deadlocked in the check of restarted subgroups](bugs/positions/request-deadlocks-in-the-subgroup-check.md)
- [A restart mixed a loop with the loop around it](bugs/positions/loop-inside-a-loop.md)
- [A restarted rank contributed day 1 to a subgroup's loop of day 2](bugs/positions/subgroup-loops-of-two-days.md)
- [A restarted rank could not rejoin if only some loops were in a call group](bugs/positions/loop-inside-a-call-group.md)
- [A restarted rank got the outcome of another loop](bugs/positions/loop-wrong-record.md)
- [A restarted rank joined the loop of a later connection](bugs/positions/loops-on-several-connections.md)
- [A subgroup whose ranks had all restarted repeated day 1 during the others' day 2](bugs/positions/restarted-subgroup-repeats-a-day.md)
- [A subgroup's members and a mark's type were not compared (H1, C2)](bugs/positions/members-and-types-not-compared.md)
- [An ordinary timeout disabled the check of restarted subgroups](bugs/positions/slow-subgroup-disabled-the-check.md)
- [Counting a rank's finished subgroup loops cannot detect a repetition (open)](bugs/positions/counting-subgroup-loops.md)
- [Independent check of positions and marks](bugs/positions/independent-check.md)
- [Loops with equal settings were taken for one another](bugs/positions/equal-loops.md)
- [Open: the handover of loop records needs direct links to a majority](bugs/positions/handover-needs-direct-links.md)
- [Ranks that left an epoch by themselves compared equal (H8, H9, and the skipped first call)](bugs/positions/recovery-requests-mixed-steps.md)
- [Restarted subgroups were not checked after connect()](bugs/positions/no-subgroup-check-after-connect.md)
- [Subgroup loops were compared by their identities alone](bugs/positions/subgroup-loops-compared-by-identity.md)
- [Subgroups mixed the days of different initial states](bugs/positions/initial-state.md)
- [The check of restarted subgroups overwrote a batch's view](bugs/positions/subgroup-check-overwrote-a-view.md)
- [The check of restarted subgroups traded each case for another](bugs/positions/order-of-subgroup-loops.md)
- [The manual's pattern for subgroups repeated its loops forever](bugs/positions/uneven-subgroup-loops.md)
- [The order of a loop's identity changed its hash](bugs/positions/order-of-a-loop-identity.md)
- [The record of a finished loop was lost with the majority that had stored it](bugs/positions/record-lost-with-its-majority.md)
- [The retry of a program's only unnamed loop was refused](bugs/positions/only-unnamed-loop-refused.md)
- [Three programs reached different steps at equal positions](bugs/positions/equal-call-counts.md)
- [Three ways to combine different calls](bugs/positions/retries-at-different-calls.md)
- [Two days are mixed on column subgroups after a program's own recover()](bugs/positions/days-mixed-on-columns.md)

### Processes and launchers

- [A detached program without the launcher's variables was a job of one rank](bugs/processes/detached-program-without-environment.md)
- [A forked child hid the death of its rank](bugs/processes/forked-child-hides-exit.md)
- [A forked child kept a closed connection open](bugs/processes/forked-child-kept-the-connection.md)
- [A killed launcher failed the job on all hosts](bugs/processes/rank-that-outlives-its-launcher.md)
- [A later connect() collided with an earlier communicator's ports](bugs/processes/rendezvous-port-taken-by-endpoint.md)
- [A later connect() took the port of an open communicator](bugs/processes/open-communicator-port.md)
- [A launcher forked while its watchdog's thread started](bugs/processes/fork-during-the-start-of-a-thread.md)
- [A launcher ignored SIGINT and SIGTERM while its state directory blocked](bugs/processes/signals-while-the-state-directory-blocks.md)
- [A pod that restarted between two programs joined the second with the first](bugs/processes/restarted-pod-joins-the-next-program.md)
- [A program under timeout(1) outlived its script and the launcher](bugs/processes/program-outlives-its-script.md)
- [A rank that outlived its agent failed the job](bugs/processes/rank-that-outlives-its-agent.md)
- [A rank that was killed in a later connect() rejoined without a failed call](bugs/processes/kill-in-a-later-connect.md)
- [A rank under timeout(1) escaped the launcher's signals](bugs/processes/rank-in-another-process-group.md)
- [A rank with one process for each connection counted as restarted](bugs/processes/process-per-connection-refused.md)
- [A retry with --resume was refused](bugs/processes/retry-with-resume.md)
- [A scheduler's SIGTERM killed the agent before its ranks](bugs/processes/agent-killed-by-preemption.md)
- [A script's retry joined a later connection without a failed call](bugs/processes/retry-between-two-connections.md)
- [A script's retry joined the others' next run](bugs/processes/retry-after-the-last-call.md)
- [A second connect() failed under other launchers](bugs/processes/repeated-connect.md)
- [A stop hung a rank that a leak checker was examining](bugs/processes/sigcont-cancels-a-tracer.md)
- [A stop killed a helper process of a rank](bugs/processes/signal-to-a-ranks-helper.md)
- [An agent whose rank died during its start never exited](bugs/processes/agent-without-a-hello.md)
- [Another user joined a job that ran as the overflow user](bugs/processes/overflow-user-id.md)
- [Closed, broken and full standard descriptors](bugs/processes/closed-standard-descriptors.md)
- [connect() failed under a French locale](bugs/processes/global-locale.md)
- [Gaps in the comparison of path arguments](bugs/processes/paths-in-the-job-identity.md)
- [Hosts joined a job that their command did not describe](bugs/processes/job-identity.md)
- [Independent check of one process for each start](bugs/processes/independent-check.md)
- [Kubernetes delayed replacement pods, and a stopped systemd unit was failed](bugs/processes/kubernetes-backoff-and-systemd-stop.md)
- [Open: a restart of the agent forgets its ranks' crashes](bugs/processes/agent-restart-forgets-rank-crashes.md)
- [Processes that a disk blocks in the kernel](bugs/processes/blocked-processes.md)
- [Replacing the installed command failed a running replay](bugs/processes/replaced-command.md)
- [Runs, retries and exit statuses](bugs/processes/runs-and-exit-statuses.md)
- [Some shared mappings were not excluded from core dumps](bugs/processes/mappings-in-core-dumps.md)
- [The agent misjudged which runs of a script had finished](bugs/processes/finished-runs-and-failed-calls.md)
- [The kill of one launcher failed the job on all hosts](bugs/processes/orphaned-rank.md)
- [The Kubernetes and systemd recipes gave up on faults that the replay survives](bugs/processes/scheduler-recipes.md)
- [The MPI library and a program's connect() took one rendezvous port](bugs/processes/bootstrap-rendezvous-port.md)
- [Two programs of one script combined their inputs](bugs/processes/programs-of-one-script.md)

### Python

- [`fold` got an unequal copy of a parameter that is compared by identity](bugs/python/python-identity-parameters.md)
- [`sys.exit()` in a mispredicted fold ended the job](bugs/python/python-exit-in-a-speculated-step.md)
- [A call overwrote the fields outside a NumPy view](bugs/python/python-multi-field-view.md)
- [A dictionary whose order differs between ranks fails a Python loop (open)](bugs/python/python-dictionary-order.md)
- [A loop misjudged where an exception came from (a case of C13, and two known issues)](bugs/python/arrival-of-a-signal.md)
- [A program's `signal.py` failed every Python step loop](bugs/python/python-shadowed-signal-module.md)
- [A Python call read a strided view of an incomplete request's output](bugs/python/python-copies-a-pending-output.md)
- [A Python loop accepted a mispredicted step whose parameters differed outside their fields](bugs/python/python-parameter-attributes.md)
- [A Python loop did not recover from a failed call of a subgroup in a callback](bugs/python/python-loop-subgroup-callback.md)
- [A Python loop without an identity mixed the directories of two runs](bugs/python/python-directories-of-two-runs.md)
- [A step loop discarded a signal handler's exception](bugs/python/python-exceptions-of-signal-handlers.md)
- [An exception about a file name lost its text](bugs/python/python-exception-with-a-surrogate.md)
- [Every Python loop counted as named](bugs/python/python-loops-counted-as-named.md)
- [Padded records inside a payload field were refused as an output](bugs/python/python-records-in-a-payload-field.md)
- [Stages in C and Python lost requests, interrupts and disk errors (C4, C6, C12)](bugs/python/stages-in-c-and-python.md)
- [The loop evaluated a cached property that the program never read](bugs/python/python-unread-cached-property.md)
- [The NumPy example read corrupt records](bugs/python/numpy-example-corrupt-copy.md)
- [The Python package dropped parts of an array's meaning (C3, C5, C13)](bugs/python/arrays-lost-their-meaning.md)
- [The Python step loop took an event of one rank for one of all ranks](bugs/python/python-loop-local-events.md)

### Storage

- ["Saved" passed output that was missing](bugs/storage/saved-over-a-gap.md)
- [`records --check` could not confirm that a run is complete](bugs/storage/unfinished-run-passes-check.md)
- [A copy counted although the disk had reported its loss](bugs/storage/copies-that-were-not-durable.md)
- [A deeply nested manifest crashed its readers](bugs/storage/nested-manifest.md)
- [A directory of another run counted for this one](bugs/storage/directory-of-another-run.md)
- [A drain before the first epoch, and a drain that blocked a required move](bugs/storage/drain-before-the-first-epoch.md)
- [A drain between two stages stopped the job](bugs/storage/drain-between-two-stages.md)
- [A drain counted the shards on a failed disk](bugs/storage/drain-counted-shards-on-a-failed-disk.md)
- [A drain exited with 1 if another host ended the epoch first](bugs/storage/late-statement-after-a-subgroups-stage.md)
- [A drain misjudged a disk with shards](bugs/storage/drain-misjudges-a-shard-disk.md)
- [A drain relied on what the ranks remembered](bugs/storage/drain-relied-on-the-ranks-memory.md)
- [A drain stopped the job although a host without ranks had the copies](bugs/storage/drain-beside-a-returned-host.md)
- [A drain took the only copy of the input](bugs/storage/drain-took-the-only-copy.md)
- [A file for each of a million partitions](bugs/storage/a-file-for-each-partition.md)
- [A job completed without a finished loop's output if no recovery followed the fault](bugs/storage/output-lost-without-a-recovery.md)
- [A job failed although all ranks ran one command line with --resume](bugs/storage/resume-on-all-ranks-was-refused.md)
- [A job failed if only some hosts had `--resume`](bugs/storage/resume-on-only-some-hosts.md)
- [A job of several loops succeeded without the output of its earlier loops](bugs/storage/loop-earlier-output.md)
- [A job refused its own output directory](bugs/storage/own-directory-after-restarts.md)
- [A job refused the directory that its first host had created](bugs/storage/origin-of-a-lost-first-host.md)
- [A new directory forgot that release 0.3 had started its run](bugs/storage/new-directory-of-an-earlier-run.md)
- [A reader could take an outdated size for a part file's end](bugs/storage/cached-size-of-a-part-file.md)
- [A reader returned another partition's block](bugs/storage/misdirected-block.md)
- [A recomputer that blocks](bugs/storage/blocked-recomputer.md)
- [A refused drain exited with 1 and no message](bugs/storage/refused-drain-without-a-message.md)
- [A repair used the state logs of the other step division](bugs/storage/state-logs-of-another-division.md)
- [A repeated call refused the files that it had written](bugs/storage/a-job-refused-its-own-files.md)
- [A replay exited with 0 after it had lost output during --verify](bugs/storage/output-lost-during-verify.md)
- [A test assumed that no directory has all output](bugs/storage/third-copy-in-a-stop.md)
- [A transient read error prevented later takeovers](bugs/storage/transient-read-error-prevented-takeovers.md)
- [An earlier release's directory with only checkpoints failed a resume](bugs/storage/checkpoint-without-manifest.md)
- [An independent check of the replicated output](bugs/storage/independent-check.md)
- [An integer of more than 64 bits in the output's metadata was rounded](bugs/storage/metadata-integer-rounded.md)
- [An only copy that the device corrupted after its read-back](bugs/storage/only-copy-corrupted-after-its-read-back.md)
- [Drains after a restart, and drains during a subgroup's stage](bugs/storage/drain-after-a-restart.md)
- [Each resume on a full disk consumed the space that had been freed](bugs/storage/resume-on-a-full-disk.md)
- [Finds of the campaign of whole nights](bugs/storage/campaign-of-nights.md)
- [Ignoring --resume hid a second run](bugs/storage/resume-hid-a-second-run.md)
- [Manifests of a concurrent job, and of release 0.4.0](bugs/storage/manifests-of-other-jobs-and-releases.md)
- [One file without read permission failed a reader that had another copy](bugs/storage/unreadable-copy.md)
- [One hung disk failed the whole replay](bugs/storage/hung-disk-failed-the-replay.md)
- [One replay got two run ids after an upgrade](bugs/storage/two-run-ids-after-an-upgrade.md)
- [Only one host reported a replaced disk](bugs/storage/replaced-disk-on-one-host.md)
- [Output that was whole only in the page cache](bugs/storage/output-on-the-device.md)
- [Races in the model of storage faults](bugs/storage/races-in-the-fault-model.md)
- [Readers of one run got different metadata](bugs/storage/metadata-of-a-resume.md)
- [Readers omitted what a later job had stored](bugs/storage/outdated-commit-record.md)
- [Release 0.3 misread a run that a later release had continued](bugs/storage/rollback-after-a-resume.md)
- [Ten timeouts ended a repair that was making progress](bugs/storage/timeouts-during-a-repair.md)
- [The broadcast of a state log timed out in every epoch](bugs/storage/state-log-on-a-slow-link.md)
- [The copies followed the launchers at the start, not the machines](bugs/storage/machines-that-hold-copies.md)
- [The job did not wait for a lost host that had joined](bugs/storage/pause-of-a-joined-host.md)
- [The job's outcome did not depend on the output of its finished loops](bugs/storage/loop-finished-output.md)
- [The tests that the move to data sets changed or removed](bugs/storage/check-of-the-tests-changed-for-data-sets.md)
- [ThreadSanitizer took reused addresses for races](bugs/storage/thread-sanitizer-and-mremap.md)

### The end of a job

- ["rank 1865 exited with status 0" after a result: not reproduced](bugs/termination/exit-message-after-resume.md)
- [`rankscan stop` ended at a first address that was in no job](bugs/termination/stop-with-several-addresses.md)
- [`rankscan stop` exited with 0, and the job ran on](bugs/termination/unconfirmed-stop.md)
- [`rankscan stop` exited with 1 although it had stopped all waiting hosts](bugs/termination/stop-of-many-waiting-hosts.md)
- [`rankscan stop` failed the job after a finished host had rebooted](bugs/termination/stop-after-the-reboot-of-a-finished-host.md)
- [`rankscan stop` reported success although a listed host had not answered](bugs/termination/stop-with-a-silent-address.md)
- [A declaration was lost when its hosts rebooted](bugs/termination/declaration-lost-in-a-reboot.md)
- [A disk that failed in a stop cost the checkpoint](bugs/termination/failed-disk-in-a-stop.md)
- [A host that has missed an outcome can prevent a later start](bugs/termination/forgotten-outcome.md)
- [A host that returned without its files exited with 0](bugs/termination/host-that-returns-without-its-files.md)
- [A host that started as its job ended waited for five minutes (R5, J21)](bugs/termination/late-host.md)
- [A host that was cut off logged the job's encoded result as an error](bugs/termination/encoded-result-in-an-error.md)
- [A launcher's last line did not follow from the outcome](bugs/termination/last-line-of-a-launcher.md)
- [A rebooted finished host exited after 5 s without a poll](bugs/termination/rebooted-finished-host-in-a-partition.md)
- [A slow `on_finish` failed a complete job](bugs/termination/slow-on-finish.md)
- [A stop called steps saved that no reader could read](bugs/termination/stop-called-a-snapshot-saved.md)
- [A stop did not continue a paused rank under a tracer](bugs/termination/stop-of-a-traced-rank.md)
- [A stop ended as a failure](bugs/termination/stop-ended-as-a-failure.md)
- [A stop just after a disk had blocked saved no checkpoint](bugs/termination/stop-with-a-blocked-disk.md)
- [A stop saved no checkpoint if a spare took over during it](bugs/termination/stop-with-a-spare.md)
- [An independent check of the job's termination](bugs/termination/independent-check.md)
- [Faults and signals at the end of a job](bugs/termination/faults-at-the-end-of-a-job.md)
- [Statuses that a host could not know](bugs/termination/statuses-that-a-host-could-not-know.md)
- [The reboot of a finished host failed the job](bugs/termination/reboot-of-a-finished-host.md)
- [The status was that of a rank whose `recover()` on a subgroup had failed](bugs/termination/root-cause-after-a-failed-subgroup-recovery.md)
- [The status was that of a secondary failure on a subgroup](bugs/termination/root-cause-on-a-subgroup.md)

### Tests

- [A drain test raced with the start of its spare](bugs/tests/late-spare-in-a-drain-test.md)
- [A shard test started another job before its port was free](bugs/tests/other-job-started-before-the-port-was-free.md)
- [Checks that had become weaker](bugs/tests/weakened-checks.md)
- [Concurrent Open MPI tests shared one session directory](bugs/tests/open-mpi-session-directory.md)
- [Existing tests that the fixes of drains, churn and large jobs changed](bugs/tests/review-of-drain-churn-and-scale-tests.md)
- [Existing tests that the fixes of positions, drains and bindings changed](bugs/tests/review-of-changed-tests.md)
- [Existing tests that the work on verification, the pack, joins, books and idle hosts changed](bugs/tests/review-of-the-tests-changed-for-the-limits.md)
- [Faults that reached a replay late, or only in part](bugs/tests/late-faults-in-replay-tests.md)
- [Four tests were near their timeouts on loaded cores](bugs/tests/tests-near-their-timeouts.md)
- [Races and blind spots in the tests of the fixes after 0.4.0](bugs/tests/races-in-the-tests-of-the-fixes.md)
- [Short margins and unobserved events in the tests of launchers, memberships and histories](bugs/tests/short-margins-in-the-cluster-tests.md)
- [The campaign of nights avoided or excused faults at a job's end](bugs/tests/exemptions-of-the-campaign.md)
- [The night's checkers excused four kinds of defect](bugs/tests/exemptions-of-the-night-checkers.md)
- [The open bugs, and the tests that are expected to fail](bugs/tests/open-bugs.md)
- [Yields beside busy processes made jobs 100 times slower](bugs/tests/yields-beside-busy-processes.md)
