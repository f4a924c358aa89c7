# A device that was forgotten between spends had no daily quota

**Found by** the author of [device tokens](../device-tokens.md), a model, who left it as a known limit.

**How it showed.** In a test, a device with a quota of three made six spends of six, as other devices took its place in the table between them.

**Cause.** The table holds 32,768 devices, and a forgotten one came back with a whole quota.

**Fix.** When a device is forgotten, eight bytes are kept: its tag, and the second by which its quota is whole again (`access/debts.go`). Unlike the sketch that was once dropped, a full table forgives, and charges nobody for another's spends.

**Test.** `TestADeviceThatIsForgottenBetweenSpendsKeepsToItsQuota`.

**Cost.** Up to 16 MiB in a gateway, and two more cache misses for a new device, which were not measured. By calculation it holds every debt up to about 20,000 new devices a second at one gateway, twice a maker's default rate. Beyond that the smallest debts are forgiven first, and the maker's quota is the bound.
