# A rotation to a hardware key locked the operator out

**Found by** the tester who followed other projects' field reports, a model, with OpenSSH and SoftHSM.

**How it showed.** On 52 machines, whose roster is 13 KB, the certifiers took the new key, and that could then not sign the roster: OpenSSH's helper for modules exits at a message over 10 KiB. Every change was refused, and so was a rotation to any other key.

**Cause.** The rotation tried the new key on 17 bytes only, and an unfinished rotation could not be replaced.

**Fix.** Before anything changes, the new key must sign a meaningless message 1 KiB longer than the roster. That can still miss, since the folder may be old and its roster shorter. So `--key` with another key now takes the place of an unfinished rotation, whose key becomes a former one.

**What remains.** The key still signs the whole roster, so a network can outgrow a module that it already uses, and must then rotate to a key in a file. Signing a hash needs a roster that the last release cannot read, and so a new format. It was not built.

**Tests.** `TestAKeyThatCannotSignTheRosterChangesNothing` and `TestAnUnfinishedRotationGivesWayToOneToAnotherKey`.
