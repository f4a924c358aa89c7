// Package p256 checks ECDSA signatures on P-256 in batches.
//
// Its verdict on every signature is that of proof.P256Key.Verify, whatever else
// is in the batch and whichever processor runs it. A leader that accepted what
// its certifiers refuse would block its shard.
//
// Processors with AVX-512 IFMA work in eight lanes, and all others use
// filippo.io/nistec. GODEBUG=cpu.avx512f=off, or building with the purego tag,
// selects the latter. The two share everything but the arithmetic on points.
//
// # Batches
//
// The rule makes R the one point with x = r and an even y. So a signature is
// valid when its numbers are in range, Q and R are curve points, and
//
//	[e/s]G + [r/s]Q - R = 0.
//
// The equations of a batch are added up, each times its own secret, uniform 127-bit
// coefficient. A sum of valid equations is always zero. The group has prime order,
// so a sum with an invalid one in it is zero for at most one value of that one's
// coefficient. In eight lanes a batch that fails is halved while that pays. What
// stays in doubt is checked without coefficients. So a valid signature is never
// refused. An invalid one is in at most eight of the sums that could be tested, so
// it passes with probability at most 2^-124.
//
// # Equal and opposite points
//
// Anyone can make keys and Rs that are equal or opposite to each other or to G,
// and the usual formulas for this curve give nonsense for those. Both paths use
// only additions that are right for every pair of curve points, and nothing that
// is off the curve reaches an addition.
//
// All inputs are public, and running time depends on them.
package p256

//go:generate go run -C ../edwards/gen . -curve p256 -out ../../p256/kernels_amd64.s -pkg p256
