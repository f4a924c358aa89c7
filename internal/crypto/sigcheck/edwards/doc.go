// Package edwards verifies Ed25519 signatures eight lanes at a time, with AVX-512
// IFMA or else AVX2 and FMA. It exists only on amd64; use it only if Supported is true.
//
// # The rule
//
// A signature (R, s) by the key A over M is valid when s < L, R and A decode to
// curve points (y need not be reduced, and x = 0 may have either sign), A is
// not of small order, and with k = SHA-512(R | A | M)
//
//	[8](R + [k]A - [s]B) = 0.
//
// That is ZIP-215 without its small-order keys. The factor 8 removes every
// torsion component, so scalars matter only mod L and a batch agrees with its
// signatures checked one by one.
//
// # Batches
//
// The equations of a batch are added up, each times its own secret, uniform
// 128-bit coefficient. A sum of valid equations is always zero. A sum with an
// invalid one in it is zero for at most one value of that one's coefficient. A
// batch that fails is halved while that pays, and what stays in doubt is checked
// without coefficients, one signature a lane. So a valid signature is never
// refused. An invalid one is in at most eight of the sums that could be tested,
// whatever the coefficients, so it passes with probability at most 2^-125.
//
// All inputs are public, and running time depends on them.
//
// # Numbers
//
// A field element is five limbs 51 bits apart. Every limb in memory is under
// 2^52, the most that IFMA multiplies; the generator proves that each kernel
// keeps it so and overflows nothing on the way. The AVX2 kernels take the same
// numbers and follow the same formulas, four lanes and half a limb at a time. For a
// batch's sum and for square roots they change to six floats, with proven bounds too.
package edwards

//go:generate go run -C gen . -out ../ifma_amd64.s -pkg edwards
//go:generate go run -C gen . -curve ed25519-avx2 -out ../avx2_amd64.s -pkg edwards
//go:generate go run -C gen . -curve ed25519-fma -out ../fma_amd64.s -pkg edwards
