# Work that was set aside

Commit 853c29ef keeps unreleased upgrades, pruning, doubling, diagnosis and speed work. The next commit restores c3b7a17e's tree.

**Fixes brought over,** each with an entry in `bugs/`: the lone lock beside six snapshots; rounds behind a pointer; the recovery's record; the race in `rotate`; outdated candidates; the lagging gateway and true vouchers; the rereading's pace; a run beside the chain; the displaced carried proof; a restart taken for an advance; `first_send`; the sweep of streams; rounds finished empty after a stall; refusals on five seats; the explorer's word for a pause. The tests' ports and the datagram tests' races came too.

**Not brought over, though this tree has the faults:** a copy under 1 Mbit/s, a link full of packets, level writes and a year of rounds in an hour, which rest on redesigns. Nor shorter waits after two followers stand together, a leader turns slow or a cut-off gateway restarts, nor a surge that passes for an outage. The checker's rule `denied` keeps its stricter form.
