# A failed node whose output was not read never exited

**Found by** the tester of the fix for an unread console, a model.

**How it showed.** After a failed sync a certifier stopped serving, but its process stayed, so no supervisor restarted it.

**Cause.** The log had learnt not to wait for a full pipe. The program's last line, with the error, still did.

**Fix.** A node's last words go through the same writer, with 3 s of patience. They are in its log file too.

**Test.** `TestANodeThatFailsExitsThoughNobodyReadsItsOutput`. **Cost.** None.
