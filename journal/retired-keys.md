# Retired keys, and an auditor that one gateway cannot stop

## The problem

We had kept each committee to its own rounds, and thought that enough. A review replaced five seats in turn, signed a round 1 that never was with the five old keys, and got *certified* for a second payload from both SDKs, with every handover known. The same review made `audit --follow` exit with a false alarm by sending it one page of junk.

## Which old rounds to believe

The review proposed the rule, and we built it: online only the newest epoch, offline a history path or three signers who still sit. What we had to decide was around it. Three later proved too few: see [Five sitting signers](five-sitting-signers.md).

**The safe rule kept the old name.** `Verify` applies it, and nodes that replay old rounds now call `VerifyVotes`. A program written against the last release is therefore safe without a change. It cost three published vectors, whose handover replaces all seven keys at once: they now have no handover, or a later round.

**The last handover counts as current.** Taken to the letter, "only the newest epoch" leaves a network that pauses right after a handover unable to prove anything. That header is the one that the client already holds.

**Refresh looks the state up again.** A history path would have made a state file good for ever, with no lookup. But it would also turn an old *unspent* into a file that verifies today, with exit code 0, for a state that has since been spent. A lookup proves the answer under the newest committee, and fails if it has changed. Consistency files have no newer form, and get the path.

**One path for up to 64 rounds.** A path for each old round would double a watcher's calls. Rounds name their predecessors, so it holds a batch back and proves the last. The batch starts at one and doubles, so that a try that is cut short still delivers something.

## Forks

Evidence files ignored the network file's handovers, because each side may have its own. So retired keys could make evidence too. A side is now judged at its first certificate that leaves the trusted handovers. The price is that true evidence ages, and nothing can refresh it.

The monitor has a client for each gateway, so a liar could hide the handovers from its own. Sharing them at once is wrong: five sitting keys could fork, hand over to strangers, and have the honest side refused as retired. They are shared after a minute.

Our first way to find a fork in a finished epoch examined the first round for which a gateway had no path. `TestATrueForkStillRaisesIt` failed: a forked gateway has no path for its *true* rounds either, so the first is not the false one. Stepping forward a round at a time took 15 s a round. We now ask for its last round before the handover. A gateway whose fork stops short of that round gives no evidence; its rounds are refused all the same. Trying that case also showed `WatchRounds` retrying with no pause when every gateway lacked a round.

## Audits

A junk page looks just like a committee that removed a leaf: in neither case is there a valid witness. So the alarm needs every gateway to fail. Moving on after junk was not enough, since a liar has three more ways, each now a test:

| The liar | Why it worked | Now |
|---|---|---|
| Sends well-formed false pages and hangs up | The honest gateway resumes, and the roots fail on its turn | After a joint pass fails, each gateway gets its own |
| Sends a piece of depth 160 every 20 s | Any page counted as progress | A turn lasts a minute |
| Says that the token or the request is bad | The client believed one gateway, and stayed with it | It takes all of them |

We considered racing two gateways, which doubles the scans of every long audit, and a least rate of progress, which at any rate that an honest large network can keep still lets a liar hold an audit for many hours. Turns cost an honest network one new stream a minute.

## Keys without an owner

A committee's key must be a canonical point that is not of small order. We apply that when reading too, as one rule. A network that has ever seated such a key no longer opens.

A later change took that back for reading, since such a network must still open. The key is refused only when it is seated, and on connections.
