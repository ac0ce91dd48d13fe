# Does saved output survive a real power loss?

## The question
Killing processes on one machine keeps the page cache, so it cannot show a missing `fsync`. The disk simulation drops unsynchronised pages, but only as its own model
of a file system says. Only machines whose unsynchronised writes are really lost can answer this: after a power loss, is every step that any host reported as saved
readable without any one host's directory, and does a resume finish with the right records?

Four machines are the fewest on which each host has partners that are not all the others' partners, and on which a majority remains after one loss.
