# Consent to a new committee

## The problem

A review showed that the network's operator could hand the committee to seven keys of their own. `approved.json` was an unsigned list,
and `init` wrote it. We then went through everything else in a folder that the operator sends out.

| In the folder | Could it steer a certifier? | What we did |
|---|---|---|
| `approved.json` | Yes. `approve` also copied its other six seats, so a signature alone would have signed the planted keys | Signed by the certifier's key. `approve` starts from the committee that certificates prove |
| `data/ballot` | Yes, and the review had not found it. The voter votes again for a header that equals its stored tip, with no judging. A planted tip got a prepare vote for a takeover (`TestAPlantedTipGetsNoVote`, on c481835) | The tip is sealed with an HMAC under the certifier's key |
| `data/handovers` | No: they are verified | |
| `roster.json`, `config.json` | They choose who is asked, not what is signed | |
| `network.json` | Yes. The network's ID is random, so a file with the same ID can name any committee | Consent signs a fingerprint of the genesis and first committee. People must still compare it: nothing in a folder can vouch for the folder |

For the tip we considered sealing all of `data/`, but released data has no seal and must open, so a planted old-format file would pass.
Dropping the tip at each start needs no seal, but costs a vote after every restart. An unsealed tip keeps its round and loses its hash:
that is as strict as before, and happens once, at the upgrade.

Consent is left out of backups, since a restore would bring back one that was withdrawn.

## Proof that somebody holds the new key

A signature from `keygen` would be simplest, but the released commands pass only 64 hex digits. So each certifier calls the newcomer
before it votes, and the TLS handshake is the proof. That is stronger than a check in `replace`, which the network's operator runs.

It makes a deadlock of the released example, in which the newcomer copies its key in only after `replace` has returned. So `replace`
returns, with `seated: false`, once five have approved and the newcomer has been absent for 10 s. The handover is then added to
`network.json` only by running it again.
