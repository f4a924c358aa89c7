# A TypeScript call waited 13 s on a connection that a NAT had forgotten

**Found by** the tester of the clients (a model).

**How it showed.** The spend was certified, and its answer never came. Go took 1 to 3 s.

**Cause.** `fetch` cannot probe a call's own connection. The probe went by a new one, so the gateway seemed alive.

**Fix.** A call that has had no answer for three rounds and 1.5 s has its state looked up. That gives the proof, or shows that no spend is waiting, and the spend is then sent again. Sending it again at once lost on paper: slow rounds would double the spends, and the first copy's refusal would no longer speak for both.

**Test.** "a call whose connection dies before (or after) the spend has left gets its proof".

**Cost.** Such a payment still takes 4.5 s. While rounds are stalled, each waiting call makes a lookup that often.
