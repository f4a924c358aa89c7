# A proxy keeps the streams of a phone that has lost its network

**Found by** a tester (a model), on real processes.

**How it shows.** A page with a device token watches rounds through either shipped proxy, and its connection dies with no FIN. Opened again, it watches and calls `spendAll`, which ends *unknown*. That was still so after 190 s. With no proxy the stream is free in 15 s.

**Cause.** The proxy goes on taking rounds and answering pings for the dead connection. `deploy/proxy` sets no TCP user timeout, and a gateway lets no new stream of a device displace an old one.

**Fix.** When a caller is refused a stream for its own limit, one of its streams that came by a trusted proxy ends, if that has shown no life for 15 s. That is a watch of rounds, or an idle gRPC stream. The SDKs open a live one again, which displaces another, so the dead ones go in the end. A WebSocket needs none of this, as proxies pass its pings on.

A TCP user timeout would have mended HAProxy alone: nginx has no such setting.

**Test.** `TestANewStreamDisplacesOneThatAProxyMayBeKeepingForNobody` failed before. It replaces the script, which allowed 90 s, and allows 2 s.

**Cost.** A caller behind a proxy who keeps asking for more streams than it may have loses a watch every 15 s. A watch gives way at its next round, so in a pause it waits for the proxy's own timeout.
