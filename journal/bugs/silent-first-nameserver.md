# One silent name server of two stalled the rounds

**Found by** the tester of outside contracts, a model.

**How it showed.** After a restart of every node there was no round for over a minute, and the operator's commands reached nobody.

**Cause.** The system asks its second server after 5 s. The lookup, the dial and the handshake had 3 s together, and a cancelled lookup
starts again at the first server.

**Fix.** A lookup now outlives its caller, and once it has taken 250 ms the host's last addresses are used. The dial's limit starts after
it. Commands look up every node before they start their own clocks. The Go client does the same. Rounds resumed after 12 s.

**Test.** `TestASlowServerCostsItsTimeOnce`, of the new package. Only the tester's script showed the bug itself, as it needs two name servers.

**Cost.** While lookups are slow, a node that has moved is dialled at its old address once more. A command waits up to 8 s for names.
A node tries a host's addresses in turn, where the library raced IPv4 and IPv6.
