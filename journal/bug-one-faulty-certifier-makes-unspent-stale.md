# One faulty certifier makes an honest gateway's *unspent* stale

This bug is open. No fix was tried, for lack of time.

**Found by** a tester of the fixes, a model.

**How it showed.** A gateway, a follower and three certifiers were cut off. One of the three was also started at the other site from a copy of its
folder, and rounds went on there. For the 8 s that it was asked, the gateway gave a verified *unspent* as of round 2, of a state that was certified in round 6.
By reading, only the client's limit of 30 s ends that.

**Cause.** `ruleOut` takes the word of any three certifiers, as five lock a round and so one of any three has. That one may be the faulty one.

**Design.** Any five share three seats with those that locked a round, and one of the three is honest. So `ruleOut` must ask for five, or for the sequencer
and most of shard 0 as now. With three certifiers down, lookups would then rest on the sequencer alone. They would be refused in such a pause once it had
taken over an unfinished round, and with two liars whenever it cannot vouch. The tests and documents that want *unspent* in a pause must be
checked against that first. `CutOff` can keep three, as it only steers balancers.

**Test.** `TestOpenOneFaultyCertifierCannotMakeUnspentStale` fails. The first case of `TestARoundThatMayBeCertifiedElsewhereKeepsAGatewayFromSayingUnspent`
wants the opposite, and a fix must give it five seats.
