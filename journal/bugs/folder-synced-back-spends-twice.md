# A folder that was copied while it ran, and put back in place, spent a state twice

**Found by** the tester of the fixes to cold starts, a model.

**Cause.** A stamp file tells a copy from the original, and was made anew once a run. A copy from the same run had the same stamp, and
writing it over the original kept the file's number and date of birth.

**Fix.** The stamp is made anew every 30 s, and as the node stops.

**Test.** `TestACopyOfARunningNodesDataIsSoonOutOfDate`, which I wrote with the fix. The script failed before and passes now.

**Cost.** Two syncs every 30 s, and up to a second more to stop. A copy still passes if the node is killed within 30 s of it.
