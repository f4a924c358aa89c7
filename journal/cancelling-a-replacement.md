# Calling off a certifier's replacement

## The problem

`certifier replace` shuts the sitting key out at once, and its successor votes only from the next epoch. The command checks that five
others are ready. But two liars can say so and then fall silent. Four votes certify nothing, not even the handover, and no command
helped: a roster could not take a former key back, and replacing a liar needs five votes too.

## Options

| Option | |
|---|---|
| Keep the old key voting until the handover | No stall at all, and the best end for a planned change. But a name has one key and one address in the roster, the transport and the folders. And a stolen key must go at once, which is released behaviour, so that case would still need a way back. Not built |
| Write a new folder for the sitting key | Simple, but the certifier would come back without its promise and lock: a third faulty seat beside two liars |
| **Give the name back, with its address and folder** | Chosen. To the committee this is a certifier that was down for a while |

The roster keeps a former key but not its address, so the operator's folder notes that in `displaced.json`, which backups include.

## The race

A handover that five have prepared cannot be taken back. In the very stall that we are curing, it may be locked already, and is then
certified as soon as the old key returns. We looked for a way to make the cancellation win, and there is none that keeps the ballot rules.

So cancelling is defined as *make the roster name the key in office*, and is simply done twice if the office changes meanwhile. The
second time brings the newcomer back, and the command exits with 1.

The command must also know when the handover has lost. Consent outlasts a cancellation, and a voter used to check only that, so a
sequencer with an old roster could have had the handover certified at any later time. A voter now also requires its own roster to ask
for that committee. Once five have the new roster, only the three rounds in flight can still be a handover, and the command waits for a fourth.

A lying sequencer could hold a prepared handover further ahead than that. The roster would then name a key that has left office, and
running `--cancel` again mends it. That was [closed later](bugs/cancel-with-a-held-back-handover.md).

## Tests

On real processes, the command is killed at each of its seven steps with two certifiers down, and ends as one change. For the race,
it is killed after signing, and the handover is certified before it runs again. The simulation does not run this command.
