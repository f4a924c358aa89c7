# The explorer stayed blank if `network.json` hung

**Found by** a review of the explorer (a model).

**How it showed.** The page showed nothing, and never asked again.

**Cause.** Its first fetch had no time limit.

**Fix.** After 8 s it says that it cannot start, and tries again.

**Test.** "it says so if network.json hangs, and then starts", which failed without it.

**Cost.** A link that needs over 8 s for that small file gets no page.
