# The TypeScript client kept every socket that it had opened

**Found by** the tester of the SDKs (a model).

**How it showed.** A server's heap grew from 17 to 96 MiB in a 95 s outage, and stayed there.

**Cause.** Every socket was given the client's one abort signal, and Node 20 never removes that listener. Each pause between reads left a listener too.

**Fix.** The client keeps a set of its open sockets, and destroys those when it is closed. A wait removes its listener when it is aborted.

**Test.** "a client keeps no socket that has closed", and "a pause leaves no listener".

**Cost.** None.
