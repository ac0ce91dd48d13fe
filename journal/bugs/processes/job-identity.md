# Hosts joined a job that their command did not describe

## How it showed
Two independent model testers, one of the operator's tools and one who reviewed the code, found four forms.

- Two jobs with one key and different rendezvous addresses combined their inputs: an all-reduce gave 1002 instead of 3 and
  3000, and the launchers exited with 0. Job B's launcher had started at the address of a lost host of job A, or with its
  `--state-directory`.
- The same happened without a fault, if B's rendezvous address was that of a running host of A.
- A host that had drained from one night's replay, and got the next night's command, became a spare of the first night. It
  exited with 0, although its own replay never ran.
- A host that returned with the previous night's command got ranks in the current replay, and failed it on all hosts.

## Cause
Nothing stated what a job was. The key and the launch options were compared, but not the program or the input. A hash of the
rendezvous existed, but `may_join` accepted a membership in three ways before it looked at the hash, because the manual let a
replacement name any running host as its rendezvous. The step loop compared the input only after the ranks had moved, when a
difference can only fail all ranks.

## Fix
Each launcher derives a `JobIdentity` from its command. The first membership stores it, and the hash is gone.

- `may_join` compares it first. Every way into a running job passes there, and no host has any effect on a job before that.
- Each `Join` carries it. A host of another job gets a `Refusal`, and the rendezvous never counts it.
- The first rendezvous address is part of it. A replacement now appends a running host to the list.
- State files in a `--state-directory` therefore have the rendezvous in their name, as in the default directory. A file with the
  earlier name is renamed, which keeps its votes. The format is version 3.

One more difference failed a healthy job in the same way: a replacement with `--resume` in a job without it. The step loop no
longer compares that option. The survey of the directories already combined it over all hosts.

## Options
| Question | Option | Verdict |
|---|---|---|
| A replacement that names a running host | Keep it, and rely on the command | Rejected. Two jobs with equal commands in different working directories would still mix. Job B with its rendezvous on a host of A sends exactly what that replacement sends |
| The arguments of `run` | Compare them verbatim | Rejected. The history tests and most fault scripts give each host its own output directory, so users will too |
| | Ignore all paths | Rejected. `/data/monday` and `/data/tuesday` are the usual difference between two nights |
| | Compare file names, or the contents of existing files | Rejected. Shards differ rightly, and an output file exists at a restart but not at the start |
| | A path counts if most hosts share it | Kept. `--job-name` replaces the arguments where that rule is wrong |
| A refused host | Always exit | Rejected. With several addresses, one left-over host of yesterday would end all of today's |
| | Always wait | Rejected. A mistyped spare would take five minutes to fail |

No launcher can tell two `run` jobs apart that have one key and one rendezvous, and differ only in their environment, in the
contents of files, or in paths that differ between their own hosts too. Those need `--job-name`. Comparing environments
would refuse most hosts, since schedulers and shells set variables that differ on each. No selection of variables or files helps: host 0 with `INPUT=a` and host 1 with `INPUT=b`
are either halves of two jobs or one valid job without a fault, and every process and message is the same in both. Test, expected to fail:
`KnownIssueCommandIdentity.AHostWithAnotherEnvironmentIsRefused`.

## Wrong guesses
- My first test of the lost host's address passed without the fix. It let the survivors take over first, and the old code
  accepted only a membership that still listed the node rank.
- I expected only paths to differ between the hosts of existing tests. One monitoring test passes each host its own fault, and
  now uses `--job-name`.

## Tests and cost
`tests/process/membership/job_identity_test.cpp` fails in all seven cases with the earlier command;
`tests/unit/job/command_identity_test.cpp` has the rules for arguments. The testers' six cases pass.

A `Join` and the first membership grow by the identity. Each value has at most 127 bytes, and there are at most 16 paths. Updates omit it.
Hosts with unequal inputs no longer all fail at once: the odd host does, and the others wait for its replacement or for
`--start-timeout`.
