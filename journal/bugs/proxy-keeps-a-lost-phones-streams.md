# A proxy keeps the streams of a phone that has lost its network

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A page with a device token watches rounds through either shipped proxy, and its connection dies with no FIN. Opened again, it watches and calls `spendAll`, which ends *unknown*. That was still so after 190 s. With no proxy the stream is free in 15 s.

**Cause.** The proxy goes on taking rounds and answering pings for the dead connection. `deploy/proxy` sets no TCP user timeout, and a gateway lets no new stream of a device displace an old one.

**Test.** `proxy-keeps-a-lost-phones-streams`, in `test/known`, is expected to fail. It uses HAProxy.
