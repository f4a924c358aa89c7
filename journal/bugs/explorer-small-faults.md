# Three small faults of the explorer

**Found by** a tester of the explorer (a model). Each has a test in Chromium, and no cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A file that needs a refresh said "look its state up", and named none | The error carries no ID | A link for each ID, from the SDK's `statesNamedIn` | "a file whose signers have retired" |
| An error began "Http://" | Every message got a capital | A URL keeps its case | "without its gateway it says so" |
| On a small phone the verdict was off the screen | The page scrolled before the verdict came | It scrolls to the verdict | "on a small phone" |
