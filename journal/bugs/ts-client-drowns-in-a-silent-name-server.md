# The Node client drowned in a silent name server

**Found by** the clients' tester, a model.

**How it showed.** With one name server of two silent, a lookup takes 5 s. A till at one spend a second ended 6 or 7 of 25 *unknown*. Go certified all.

**Cause.** Each try and each connection began a lookup of its own. Node runs two at a time and cannot cancel one, so new tries waited behind those of tries that had long closed. The earlier fix of this bug had covered only Go.

**Fix.** `NameBook` does what Go's `names.Book` does: one lookup for each host at a time, and the last addresses once it has taken 250 ms.

**Test.** "a slow name server costs its time once" tests the new class, so it could not be run before. The tester's script showed the bug before, and not after.

**Cost.** With a slow name server, a host's new address is used one lookup later.
