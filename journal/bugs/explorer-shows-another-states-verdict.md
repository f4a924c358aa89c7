# The explorer showed another state's green verdict under an ID

**Found by** a tester of the explorer (a model).

**How it showed.** Enter an unspent state's ID, and drop a bundle that has a spent state first and this one second.

**Cause.** The page asked whether any state of the bundle was the one entered, and then drew them all alike.

**Fix.** It asks that of each state. The one entered comes first, and the others are grey, under a banner of their own.

**Test.** "the verdict under an ID is that ID's", in Chromium. **Cost.** None.
