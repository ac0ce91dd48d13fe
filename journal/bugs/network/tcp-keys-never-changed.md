# A TCP connection never changed its keys

**Found by** a model reviewer (A6). libsodium limits an AES-GCM key to about 350 GB. Datagram keys change before 275 GB, but a replica's
connection can last for a whole epoch. No nonce repeated.

**Fix.** Both ends of a stream see the same records, so each counts their bytes, and derives the next key from the current one at the same record. That needs no
message, whereas the proposed reconnect would have needed handling in each client. The greeting's version is now 4.

**Tests.** `StreamKeys.*`, with a limit of 2,500 bytes.

The same review found two false statements in `security.md` (A5, A9): its limits were those of only one of the two servers, and the results of export tasks
contain paths. The page now says both. Only the process that wrote such a path uses it.
