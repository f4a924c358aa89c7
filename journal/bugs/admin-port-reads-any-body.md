# The admin port read a body of any size

**Found by** a model, with a new test that sends endless input to every port of a gateway, a replica and a certifier.

**How it showed.** `/debug/pprof/symbol` took 64 MiB and was still reading. It keeps a line of its answer for each address, so only the ten seconds for a request bounded its memory. Only the node's own machine may call it.

**Cause.** The port bounded headers, callers and time, and no other handler reads a body without a bound of its own.

**Fix.** Every body there is cut off at 1 MiB.

**Test.** `TestInputPastALimitIsRefusedOnEveryPort`. It requires a hang-up within 64 MiB, which is mostly the sockets' buffers, and under 128 MiB of growth in each node. It measures that growth, since a real cap needs root.

**Cost.** None known.
