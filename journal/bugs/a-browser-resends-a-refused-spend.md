# A browser heard *refused* of a spend that was then certified

**Found by** the clients' tester (a model), in Chromium.

**Cause.** A browser repeats a POST unseen. The second copy was refused in a pause, and the first arrived later. A page with its own `platform` also counted as Node.

**Fix.** Unless a platform says `sendsOnce`, a single call's refusal is *unknown*, and stays in the record.

**Test.** "where a fetch may be sent twice unseen, its refusal settles nothing" failed before.

**Cost.** Pages hear *refused* only on streams, or of a forgery. Sending single spends by WebSocket would win that back, and was not tried.
