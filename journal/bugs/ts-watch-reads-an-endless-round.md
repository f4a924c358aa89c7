# A TypeScript watch read an endless round

**Found by** the clients' tester, a model.

**How it showed.** One lying gateway of two made `watchRounds` hold 500 to 950 MiB at each try. With gzip, 3 MiB on the wire were enough for over 240.

**Cause.** A watch has no end, so it was exempt from the limit on responses, and Connect has no limit on one message.

**Fix.** Each message's length is checked against the same 4 MiB as it arrives, as in Go. The explorer shares the code.

**Test.** "a watch hangs up on a round that is too large, and not on many that are small" failed before, after 74 s. **Cost.** None.
