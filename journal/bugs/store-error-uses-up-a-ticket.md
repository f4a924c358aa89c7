# One failed Add used up a ticket

**Found by** the tester of the gate's redesign (a model).

**How it showed.** With a store that has no `Has`, one failed `Add` in a rescan left the ticket *used* or *doubtful*, though nobody was admitted. Both SDKs; the last release admitted it.

**Cause.** Such a store is read by taking a name and adding it back, and a failed `Add` was not repeated.

**Fix.** It is repeated for a second within the scan, and then in the background until it works.

**Test.** `failedPutBack`, and "a record that could not be put back at once is not lost".

**Cost and limits.** A failing store holds a scan for a second longer. Until the name is back, another scan can miss it. A crash before then, or a `Take` that removes the name and reports an error, still loses it. A store with `Has` has none of this.
