# A renewed token never reached an open stream

**Found by** the tester of the clients' known limits, a model.

**How it showed.** A device that used only a stream set its new token in time. Once the old one expired, every spend was refused as
"the device token has expired", in both SDKs.

**Cause.** A token is shown when a stream connects, and `SetToken` only stored it.

**Fix.** A stream's connection belongs to the token that it was dialled with. The first request after a change dials a new one, and the
old is dropped once its requests have ended, so none is left in doubt.

**Tests.** `TestANewTokenReachesAnOpenStream`, and "a stream connects again with a new token…".

**Cost.** One more connection for each renewal, and for about a round a device uses both of its streams.
