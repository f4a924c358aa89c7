# In an outage the explorer said "Rounds go on", and its p99 fell to 0.1 s

**Found by** a tester of the explorer (a model).

**Cause.** The sentence was printed whenever a shard had no leader and the gateway had not yet called rounds paused, which takes 5 s. The gateway counted each repeat of a certified spend as a wait of no time, and in an outage those are the only spends that get a proof.

**Fix.** The sentence is gone. `keelstone_gateway_wait_seconds` leaves out such repeats, which also mends the dashboard and the alert on it. The page shows no p99 while rounds are paused.

**Tests.** "with a shard down it is not live" and "it shows paused rounds", in Chromium.

**Cost.** The histogram's count no longer equals that of certified spends.
