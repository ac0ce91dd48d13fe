# A backup of hard links kept its votes

## How it showed
An independent model tester of the operator's tools saved the state directories with `cp -al` before a takeover, and restored them after it. The hosts
did not report a copy, so they could vote with an old state. The tester did not get a second job from that.

## Cause and fix
A copy is recognised by its inode and birth time. A hard link keeps both after the launcher has replaced the file. The lock file is never replaced, so
the backup shares its current contents. Each store now ends by writing the state file's birth time there, and an earlier state file counts as a copy.

| Option | Verdict |
|---|---|
| Compare the change time or the link count | Making the backup changes them, so all hosts would lose their votes at the next restart |
| Require the identity in the lock file to be equal | A crash between the two writes would lose the vote |
| Refuse only an earlier birth time | Kept. It needs no further `fsync` and no new format |

It costs one write of 8 bytes for each store. It detects nothing on a file system without birth times, or if a crash has lost that write.

## Test
`StateFileTest.HardLinksKeepTheVotesOnlyWhileTheirStateIsTheLatest` fails without the fix.
In the tester's script, the two hosts whose state had changed now report a copy. The third had stored nothing since the backup, and rightly keeps its vote.
