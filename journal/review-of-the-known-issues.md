# Review of the known issues that had no test

A model that wrote none of the code went through each clause of the README's known issues. Most got a test that is expected to fail, and the README names those. These are the rest.

## No fix is possible

No test of these could ever pass, so they are now limits.

| Limit | Why |
|---|---|
| An import takes a wrong hash or owner that is well formed, and `--trust-state-ids` checks no ID | The file is, byte for byte, the right list of a system with other states. An ID is a hash, and its owner is not in the list |
| States from before the first `archive set` are lost with their shard, until they are copied | What survives holds only their hashes. Anything that kept more would be an archive |
| Damage to the archive goes unread for a time | [Two archives that have answered every read alike](bug-archive-current-without-its-signed-spends.md) get the same verdict. The 11 days are no necessity: they follow from the rate of reading, and a higher one would only shorten them |
| A crash or a freeze in a scan's second round leaves the ticket *doubtful* | [It looks like a restore after an opening](gate-receipts.md#where-it-is-impossible-to-know). A frozen gate looks dead, however long the other waits |
| A spend that was refused or expired is certified later | [A gateway's copy of a signed spend](bug-lying-gateway-makes-up-a-deadline.md#what-remains-and-why) is the same bytes as its owner's retry, which must be taken. That holds for a slow gateway as for a liar. Only a last round ends it |
| *Unspent* is out of date offline | The file is the same whether or not the state has been spent since |
| The explorer's verifier comes from its gateway | A liar can send any page |
| Dates lag, and clients refuse *unspent*, while a slow certifier's vote is needed | [It cannot tell its own slow clock from two liars and a fast one](locks-and-clocks.md#clocks) |

## No test yet

| Issue | What was tried |
|---|---|
| A leader with a very narrow link costs spends | It was [seen once in 128 spells](lead-and-admission.md#a-sick-leaders-way-out), on real processes. In the simulated load, links of 0.02 to 1.6 Mbit/s cost nothing in 17 runs, nor did two narrow leaders in turn on 24 seeds. That does not show that it is gone |
| Spends expire on two busy cores, and two end-to-end tests fail there | Not tried. It depends on what else the machine runs |
| Two liars lengthen a shard's pause | It was [seen on one seed of 100](promise-check.md#trying-to-break-the-last-changes-to-elections), by a test that was not kept. Rebuilt from that account, the longest pause was 1.6 s on each of 30 seeds, with and without liars. So the new test may miss the trigger, and was not kept either |

## Wrong guesses

The scenario `slow-split` refuses nothing, and did not at the fourth release either. It takes a committee twice as slow, and a load of more than 3,000 spends a second. A tenth of hostile traffic costs nothing in the simulation either, but `forgeries` had always allowed a flood to cost 60% of the sound spends.
