# The explorer showed another state's green verdict under an ID

**Found by** a tester of the explorer (a model).

**How it showed.** Enter an unspent state's ID, and drop a bundle that has a spent state first and this one second.

**Cause.** The page asked whether any state of the bundle was the one entered, and then drew them all alike.

**Fix.** It asks that of each state. The one entered comes first, and the others are grey, under a banner of their own.

**Test.** "the verdict under an ID is that ID's", in Chromium. **Cost.** None.

## A file that was dropped while a link loaded

**How it showed.** Open the link of an unspent state, and drop a spent state's proof before `network.json` has arrived. The page showed a green "Spent", and the ID was gone.

**Cause.** The handler took the ID from the fields as last drawn. The link had set them, but nothing was drawn yet. The same gap follows each later link.

**Fix.** The handler reads the fields as last set. Starting the fields from the link would have mended only the first page load.

**Test.** "a file about another state says so, also if it is dropped while a state's link loads", in Chromium, drops it at three such moments. It failed before.
