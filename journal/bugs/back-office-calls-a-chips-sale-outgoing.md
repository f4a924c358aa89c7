# A back office called a chip till's sale outgoing

**Found by** the clients' tester (a model), on real processes, in Go and TypeScript.

**How it showed.** A till with a chip took 30. Another device with the same seed listed that as a payment made.

**Cause.** `Incoming` said whether this device had the payee's key.

**Fix.** A device with neither key goes by the guard, which follows from the payer's seed. For that to hold, `Import` refuses a payment that only names the wallet as payer, and spends nothing of its.

**Test.** `aBackOfficeTellsAChipsSalesFromItsPurchases`, and the seeded devices test in both languages.

**Cost.** An earlier release's payment has no guard. It is incoming if only the payee's key is P-256. Between two chips, only a device that has one of them can tell.
