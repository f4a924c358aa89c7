# Holders of tokens could make a gateway believe that its link was full

**Found by** the model that fixed [the same for strangers](strangers-pretend-that-the-link-is-full.md). **It is narrowed, and still open.**

**How it showed.** One token sent 400 lookups a second, held each back and sent it twice. The gateway admitted 64 requests a second, for everyone. One machine was enough.

**Cause.** The link's queue is beyond the socket. It shows only in trips and repeats, and a sender chooses both.

**Fix.** An IPv4 address, or an IPv6 /48, may give only a 75th of the signs that show a full link (`admission/senders.go`). So a crowd behind one slow link of its own no longer slows everyone either. The share grows with the load, so carriers' NATs still count. A token or maker with a rate of 100,000 is believed in full: it could fill the link in earnest, and `bench` needs that from one machine.

**Tests.** `TestATokenCannotPretendThatTheLinkIsFull`, which was an expected failure, and `TestOnlyManySendersShowAFullLink`.

**Cost.** A lock and a map entry for each admitted datagram, not measured. A link that callers at under 75 addresses fill, with smaller rates, is not found full.

**Narrowed again.** One token at 200 addresses could still do it, and so could a few devices of a maker that is believed at any address. Each caller now has a 75th of the say too, and a token one for each 100 requests a second of its rate. `TestATokenAtManyAddressesCannotPretendThatTheLinkIsFull` failed before. The cost is that phones which all share one token of under 7,500 a second no longer show a full link.

**Still open.** Whoever has about 75 addresses and as many tokens or devices can still do it, while making a sixth of all requests (`TestOpenManyTokensAtManyAddressesCannotPretendThatTheLinkIsFull`). So can phones that are [all slow themselves](../overload-on-two-cores.md#links), as on one starved machine. Such callers can send, byte for byte and at the same instants, what a crowd behind a full link would. No rule on their packets tells the two apart.

**Weighed, and not built.** To refuse only the tokens that show the signs. Most of a flood is shed at its Hellos and handshakes, before any token is known, and without that the link collapses. A flood by streams would also then go free, and only its victims be refused.

**Narrowed a third time.** [Such callers no longer slow streams or open connections](../a-smaller-rule-for-a-full-link.md#why-some-guess-stays), and one honest phone a second that is as quick as they were undoes them.
