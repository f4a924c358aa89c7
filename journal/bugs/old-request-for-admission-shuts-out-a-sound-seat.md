# An old request for admission shuts out a sound certifier

**Found by** a review of the chain, by a model, as a lead with no test.

**How it showed.** A certifier asks for admission on an empty disk, and is then put back on its own. A liar keeps the request, and proposes it when it next leads a ballot. The honest seats choose it, and the sound certifier must rejoin, which two liars can prevent.

**Cause.** A seat *backed* an admission only while its sender asked for it. But it *prepared* any that a leader proposed, if the signature was good. And a sender's last report stood until its next.

**Fix.** A seat backs or prepares an admission only if the last report from that seat asked for it, under 3 s ago. A newcomer repeats its report four times a second. Only progress rests on that clock. A request that the operator passes on still counts by itself.

| Option | Verdict |
|---|---|
| The request names a height | Not built. Heights stand still for months, and it changes a statement that stored votes hold |
| It names a time | Not built. The same change, and clocks would have to agree |
| **The voters must hear it being asked for** | Chosen. No format changes |

**What remains.** An entry that three honest seats prepared while the process was still asking can be completed later, by two liars. It must be: five may have locked it, and the chain cannot tell. That needs the process to stop within its own ballot, and the seat then rejoins as a wiped one does.

**Tests.** `TestAnOldRequestForAdmissionShutsOutNoSeat`, and the simulation's theme 178, whose first seed catches the planted bug `chain-leader-proposes-an-old-admission`.
