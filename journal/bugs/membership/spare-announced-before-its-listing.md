# A spare said that it waits before the job had listed it

## The problem
A launcher printed "waits as a spare" when it adopted the job's membership. It takes the job's outcome only if a membership has listed it, or if the coordinator had its
response before the proposal. A job that ended in between made that launcher exit with 1, after a message that promised a share in the job. Tests that end their job right after the
message failed by chance, and so would a script.

## Options
| Option | Result |
|---|---|
| Give the outcome to every launcher that has adopted a membership of a running job | Rejected. The sender may be cut off from a job that has already ended, and the launcher may be that of the next night. It would exit with 0 without any work |
| Tests wait until `status` lists the spare | It was in two fixtures, and left the race to every other reader of the message. Removed |
| Print the message once the coordinator has the response | Rejected. The next coordinator does not inherit that response |
| Print the message when a membership lists this agent as an idle host | Chosen. The listing is durable, and the hosts announce the outcome to each listed host |

`SpareListing.*` drops the spare's responses, and checks both directions: no message without an outcome, and the outcome after the message.

## What remains
A launcher that starts as the job ends is too late at some instant, whatever the protocol. It then exits with 1 and says "the job ended before this host had joined it", which is true. That is
what happened to seed 347 of the replay campaign, whose driver restarts a drained host without knowing that the outcome is being proposed.

## A wrong guess
`ReplacementStepCount` was listed with this race. Its new host replaces one with ranks and never is a spare, and the job cannot end without it.
