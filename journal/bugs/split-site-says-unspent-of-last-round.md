# Behind a split, a gateway said *unspent* of the last round's spends

**Found by** a tester of the clients, a model.

**How it showed.** The link between two sites broke just as a round was certified at the near one. The far one had three certifiers, or
two followers of shard 0. Its gateway gave a verified *unspent* of that round's spends for as long as the split lasted.

**Cause.** [The earlier fix](cut-off-gateway-says-unspent-of-certified-state.md) asked nodes without which no round can be certified.
But it asked what they had heard announced. They had voted for the round, and missed only its announcement.

**Fix.** An answer to a poll also names the newest round that the node cannot rule out. For a certifier that is its lock, since five
lock a round before it is certified. For the sequencer it is the newest round that a predecessor prepared. A follower rules out
nothing, and only says whom it follows, which shows that a sequencer has not been deposed.

Locks alone would not do. When three certifiers die, the other four often lock a round that is never finished, and no gateway could
then say *unspent* in the pause. That round's own sequencer knows better.

`/health` keeps the earlier rule. When the doubt is shared by every gateway, a balancer would leave them all.

**Tests.** `TestARoundThatMayBeCertifiedElsewhereKeepsAGatewayFromSayingUnspent` failed in four of its six cases.
`TestNobodyRulesOutACertifiedRoundThatTheyNeverHeardOf` has real certifiers and a real sequencer.
`TestOnlyAGatewayThatIsInTouchSaysUnspentOrNotCertified` took two followers to be enough, which was this bug, and now demands a refusal.

**Cost.** Two fields in a message between nodes. No *unspent* while a locked round has lost its sequencer and cannot be finished, or while
a gateway hears neither the sequencer nor three certifiers that vote.
