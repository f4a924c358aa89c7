# Dead machines paged nobody

**Found by** the tester of outside contracts, a model, with a real Prometheus.

**How it showed.** Every gateway's machine died, with its agent. The only alert in eight minutes was a ticket.

**Cause.** A dead agent sends no `up == 0`, and no mark that its series have ended. Prometheus kept *ready* for five minutes, and then had
nothing to compare.

**Fix.** The three alerts that count nodes take only samples under 30 s old, and count a node that has vanished as zero for an hour.

**Test.** A case in `alerts_test.yml`. **Cost.** Scrapes must be under 30 s apart; the shipped files have 5. The page ends after an hour, fixed or not.
