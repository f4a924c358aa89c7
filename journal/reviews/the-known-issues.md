# Review of the known issues that had no test

A model that wrote none of the code went through each clause of the README's known issues. Most got a test that is expected to fail, and the README names those. These are the rest.

## No fix is possible

No test of these could ever pass, so they are now limits.

| Limit | Why |
|---|---|
| An import takes a wrong hash or owner that is well formed, and `--trust-state-ids` checks no ID | The file is, byte for byte, the right list of a system with other states. An ID is a hash, and its owner is not in the list |
| States from before the first `archive set` are lost with their shard, until they are copied | What survives holds only their hashes. Anything that kept more would be an archive |
| Damage to the archive goes unread for a time | [Two archives that have answered every read alike](../bugs/archive-current-without-its-signed-spends.md) get the same verdict. The 11 days are no necessity: they follow from the rate of reading, and a higher one would only shorten them |
| A crash or a freeze in a scan's second round leaves the ticket *doubtful* | [It looks like a restore after an opening](../gate-receipts.md#where-it-is-impossible-to-know). A frozen gate looks dead, however long the other waits |
| A spend that was refused or expired is certified later | [A gateway's copy of a signed spend](../bugs/lying-gateway-makes-up-a-deadline.md#what-remains-and-why) is the same bytes as its owner's retry, which must be taken. That holds for a liar. Only a last round ends it |
| *Unspent* is out of date offline | The file is the same whether or not the state has been spent since |
| The explorer's verifier comes from its gateway | A liar can send any page |
| Dates lag, and clients refuse *unspent*, while a slow certifier's vote is needed | [It cannot tell its own slow clock from two liars and a fast one](../locks-and-clocks.md#clocks) |

## A second reader

Another model, which wrote neither the code nor these arguments, checked the eight. Seven hold, and one holds only in part.

| Limit | Verdict |
|---|---|
| A well-formed wrong hash; *unspent* offline; the explorer's verifier | They hold: the reader's input is the same in both cases |
| States from before the first archive | It holds. Until a copy ends, only the shard has them |
| Unread damage | It holds for some time above zero. The 11 days were in the fourth release's manual too |
| *Doubtful* | It holds for a gate that is safe under restores. The fourth release was not, and admitted such a ticket, so this is also a fix's cost. A freeze does it only while another scan waits, and the README now says so |
| Lagging dates | It holds. The table that it cites has two slow clocks, but one is enough: that certifier sees four clocks ahead, as it would beside two liars and two fast ones |
| A refused spend is certified later | It holds for a liar, and for anyone else who has the signed spend. **It does not hold for an honest gateway**, so that is a known issue again |

An honest gateway knows when a request came, so the request is not the same as its owner's retry, even if the spend is. It could give the
request's age with the spend, and a leader could turn away one that is older than its last refusal as not logged. [That would close only part of it](../bugs/held-request-is-certified-after-a-refusal.md).
`TestOpenAnHonestGatewayDoesNotPassOnASpendThatWasRefusedSince` shows the case. It needs a wallet that vanishes: a gateway drops the request of one that hangs up.

## The promises, against the fourth release

The same reader compared the README, the guarantees and the manual's other changes with 87f357c.

| Weaker now | Ground |
|---|---|
| "A spend expires only if" had become "An accepted spend" | None. It is restored, and spends that expire unaccepted in short rounds are a known issue |
| After a full stop a quorum needs every node, or its operators' word. One liar can hold that start | [A cost](../bugs/disk-snapshot-certifies-a-state-twice.md), which [was checked](../going-back-unseen.md#a-second-reader) |
| `resume` takes only running nodes | [A cost](../bugs/old-word-in-a-snapshot-spends-twice.md) |
| A stuck shard can pause the others for 20 s | [A cost](../bugs/rounds-use-up-deadlines.md) |
| *Expired* needs a clock within three rounds ahead and 5 s behind, and is *unknown* for a late resend | Costs of [one fix](../bugs/lying-gateway-makes-up-a-deadline.md), [another](../bugs/slow-clock-hears-expired-of-certified-spend.md) and [a third](../bugs/resend-with-slow-clock-hears-expired.md) |
| Most refusals are *unknown*, and a bad token is first tried at each gateway | Costs of [one fix](../bugs/restarted-wallet-hears-refused-of-accepted-spend.md) and [another](../bugs/clients-stay-at-a-closed-gateway.md) |
| A crash in a scan's second round is *doubtful* | [A cost](../gate-receipts.md#what-it-cost), checked above |
| An old *unspent* no longer verifies by default | [A cost](../bugs/old-unspent-proof-verifies-offline.md) |
| A gateway or mirror that has lost touch proves no *unspent*, and fails `/health` | Costs of [one fix](../bugs/cut-off-gateway-says-unspent-of-certified-state.md) and [another](../bugs/mirror-that-lost-its-archive-says-unspent.md) |
| An outage of the archive can fill the seats' disks, and then refuses spends | [A cost](../bugs/power-cut-outruns-a-current-archive.md) |
| A node stops if no copy of its votes or manifest can be read | [A cost](../bugs/passing-read-error-deletes-votes.md) |
| `check` passes some leaves by their checksums alone | [A cost](../bugs/check-calls-sound-replica-damaged.md) |
| An import refuses some lists that it took | Costs, as of [this fix](../bugs/import-skips-spreadsheet-error-rows.md) |
| Callers with no token share about 1,000 streams, not 1,400 | [A cost](../bugs/idle-device-streams-lock-out-maker.md) |

## No test yet

| Issue | What was tried |
|---|---|
| A leader with a very narrow link costs spends | It was [seen once in 128 spells](../lead-and-admission.md#a-sick-leaders-way-out), on real processes. In the simulated load, links of 0.02 to 1.6 Mbit/s cost nothing in 17 runs, nor did two narrow leaders in turn on 24 seeds. That does not show that it is gone |
| Spends expire on two busy cores, and two end-to-end tests fail there | Not tried. It depends on what else the machine runs |
| Two liars lengthen a shard's pause | It was [seen on one seed of 100](../promise-check.md#trying-to-break-the-last-changes-to-elections), by a test that was not kept. Rebuilt from that account, the longest pause was 1.6 s on each of 30 seeds, with and without liars. That test missed the trigger. A later one found it, and [it is fixed](../bugs/liars-rumours-depose-a-slow-leader.md) |

## Wrong guesses

The scenario `slow-split` refuses nothing, and did not at the fourth release either. It takes a committee twice as slow, and a load of more than 3,000 spends a second. A tenth of hostile traffic costs nothing in the simulation either, but `forgeries` had always allowed a flood to cost 60% of the sound spends.
