# Splitting the operator's package

`ops/operator` had 4,300 lines, and about a hundred methods on one type. Any of them could reach any other, so the code that publishes a change
called into a split's, a cancellation's and a rotation's own files.

It is now cut by job. `operator` has the folder, surveys, and the pending change that survives a crash. `changes` plans the routine changes, `rotation`
replaces the keys, and `recovery` brings back lost shards. Those three know nothing of each other, and `operator` knows none of them. A small program over `go/types` listed every name that crossed
the intended lines. Whatever the core used was moved into it first, and the rest were renamed mechanically. No behaviour changed.

The cost is a wide interface: about seventy names are newly exported, many of them for `rotation`, which must sign rosters that follow none. An interface
for each user was weighed on paper, and would only have repeated that list.
