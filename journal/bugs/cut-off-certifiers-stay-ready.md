# Certifiers that nothing could reach stayed ready

**Found by** the tester of outside contracts (a model).

**How it showed.** A firewall dropped all that was sent to two certifiers. A hundred rounds later both were `ready`, no alert had fired, and the documented check before a restart let the operator stop a third.

**Cause.** Ready meant "has caught up once, and has a seat".

**Fix.** It also means "has lately heard of a round, or else from two peers", whom a certifier [now asks](lapsed-licence-expires-spends.md) when rounds stop. Voting does not depend on it.

**Not chosen.** Four peers. In a pause with three down, the four that are well would all be unready.

**Test.** `TestACertifierThatHearsNobodyIsNotReady` failed before. **Cost.** It takes seven seconds to show. A certifier that hears its peers but not the sequencer is still ready, though it does not vote.
