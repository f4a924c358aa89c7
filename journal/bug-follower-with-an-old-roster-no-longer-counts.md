# A follower with an old roster no longer counted

**Found by** the tester (a model) of [the fix that caused it](bug-any-replica-can-speak-as-leader.md), on real processes.

**How it showed.** A follower missed a rotation, and so the roster that replaced a certifier. The newcomer granted the next term. When the
other follower died, the shard stopped for 12 s or more with two of three replicas up.

**Cause.** The follower could not verify the newcomer's grant, and dropped all that its leader sent.

**Fix.** To follow a leader, three of its five grants must verify, [by present keys](bug-retired-key-helps-to-make-up-a-mandate.md). One of them is then an honest certifier's, so liars cannot make a mandate
up. A vote still needs all five, and so does a mark, so no election or commitment has changed.

**Tests.** `TestAFollowerWhoseRosterLacksNewCertifiersStillCounts` fails without it. `TestTwoLiarsCannotMakeAMandate` holds the bound. The tester's script shows no pause.

**Cost.** A lying replica, with two lying certifiers and one honest grant, can be followed in a term that it lost. It could already
[win a term and do the same harm](bug-any-replica-can-speak-as-leader.md#still-open).

**What remains.** A follower whose roster lacks three certifiers of the mandate does not follow until it has the operator's new key. It says that it is not ready.
