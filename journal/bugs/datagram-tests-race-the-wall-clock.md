# Two of TypeScript's datagram tests raced the wall clock

**Found by** runs of the tests on crowded cores. The client was right in both.

## "a spend is refused once both its requests are"

**How it showed.** The spend ended *unknown*, in 1 run of 24.

**Cause.** The test dropped the first gateway's answers until the second had refused. That gateway keeps an answer for 2 s, and the client's last call to it lasts about 180 ms. With Node stalled for up to 200 ms at a time, traces show the last call going out 2.5 s and more after the answer, and drawing nothing, or Stale. *Unknown* is then the true outcome. An earlier attempt stopped only the client's clock, and so still failed.

**Fix.** The relay keeps the real refusal, and hands it over when the client asks again after the other's refusal. Only the dropped datagrams move the client's clock. The assertions are the same.

**Test.** Under those stalls, which are not kept, the old test ended *unknown* 16 times of 16, and the new one *refused* 16 times of 16.

## "a first call by HTTPS uses the connection of its ping"

**How it showed.** Two connections, in a call that took 1.9 s.

**Cause.** By our reading: a gateway that owes an answer for 500 ms is probed, and the probe needs a connection of its own.

**Fix.** The client's clock stands still until the call arrives, and the connections are counted then.

**Cost.** None to the product.
