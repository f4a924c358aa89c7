# Anyone could ask whether a device was revoked

**Found by** a model that reviewed [device tokens](../device-tokens.md).

**How it showed.** A token with a wrong signature got "this device has been revoked" for a revoked device, and another refusal for any other.

**Cause.** The cheap checks came before the signature's, and the list of revoked devices was one of them.

**Fix.** That list is consulted only once the signature is known to be valid.

**Test.** `TestOnlyItsOwnTokenLearnsThatADeviceIsRevoked`, which also tries forgeries that have expired or last too long.

**Cost.** Each request of a revoked device costs a signature check, as a forgery does. Once its token has expired, it is told that instead.
