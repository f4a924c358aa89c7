package p256

import (
	"fmt"
	"math/big"
	"math/rand/v2"

	"filippo.io/nistec"

	"keelstone.example/keelstone/proof"
)

// example is a check, and the verdict that follows from how it was made.
type example struct {
	Check
	name  string
	valid bool
}

func number(v int64) *big.Int        { return big.NewInt(v) }
func power(exponent int) *big.Int    { return new(big.Int).Lsh(number(1), uint(exponent)) }
func plus(a, b *big.Int) *big.Int    { return new(big.Int).Add(a, b) }
func minus(a, b *big.Int) *big.Int   { return new(big.Int).Sub(a, b) }
func modN(a *big.Int) *big.Int       { return new(big.Int).Mod(a, params.N) }
func product(a, b *big.Int) *big.Int { return modN(new(big.Int).Mul(a, b)) }
func over(a, b *big.Int) *big.Int    { return product(a, new(big.Int).ModInverse(b, params.N)) }
func negated(a *big.Int) *big.Int    { return modN(new(big.Int).Neg(a)) }
func bytesOf(a *big.Int) []byte      { return a.FillBytes(make([]byte, 32)) }
func numberOf(b []byte) *big.Int     { return new(big.Int).SetBytes(b) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func timesG(k *big.Int) *nistec.P256Point {
	return must(nistec.NewP256Point().ScalarBaseMult(bytesOf(modN(k))))
}

func times(k *big.Int, p *nistec.P256Point) *nistec.P256Point {
	return must(nistec.NewP256Point().ScalarMult(p, bytesOf(modN(k))))
}

func keyOf(p *nistec.P256Point) proof.P256Key { return proof.P256Key(p.BytesCompressed()) }

func keyWithX(prefix byte, x *big.Int) proof.P256Key {
	return proof.P256Key(append([]byte{prefix}, bytesOf(x)...))
}

func pointOf(key proof.P256Key) *nistec.P256Point {
	return must(nistec.NewP256Point().SetBytes(key[:]))
}

// nearestX returns the first x from start, going by step, that is or is not a point's.
func nearestX(start *big.Int, step int64, onCurve bool) *big.Int {
	x := start
	for keyWithX(2, x).Usable() != onCurve {
		x = plus(x, number(step))
	}
	return x
}

func newCheck(key proof.P256Key, e, r, s *big.Int) Check {
	return Check{key, proof.Hash(bytesOf(e)), proof.Signature(append(bytesOf(r), bytesOf(s)...))}
}

// signed is the valid signature of e by the secret d, with the nonce k or -k.
func signed(d, k, e *big.Int) Check {
	commitment := keyOf(timesG(k))
	if commitment[0] == 3 {
		k = negated(k)
	}
	r := numberOf(commitment[1:])
	return newCheck(keyOf(timesG(d)), e, r, over(plus(e, product(r, d)), k))
}

// solved returns a check whose key is such that [e/s]G + [r/s]Q is the given point.
func solved(commitment proof.P256Key, e, r, s *big.Int) Check {
	key := times(over(s, r), pointOf(commitment))
	return newCheck(keyOf(key.Add(key, timesG(negated(over(e, r))))), e, r, s)
}

// withMultipliers returns a check by the given key that has e/s = u1 and r/s = u2,
// which is not zero. It is valid if R happens to have an even y.
func withMultipliers(key *nistec.P256Point, u1, u2 *big.Int) example {
	sum := times(u2, key)
	sum.Add(sum, timesG(u1))
	// If R is at infinity no r is right. Take one that is a point's x.
	commitment := keyWithX(3, params.Gx)
	if sum.IsInfinity() == 0 {
		commitment = keyOf(sum)
	}
	r := numberOf(commitment[1:])
	s := over(r, u2)
	name := fmt.Sprintf("key %v, e/s = %x, r/s = %x", keyOf(key), u1, u2)
	return example{newCheck(keyOf(key), product(u1, s), r, s), name, commitment[0] == 2}
}

// withS returns c with f of its s.
func withS(c Check, f func(*big.Int) *big.Int) Check {
	copy(c.Signature[32:], bytesOf(f(numberOf(c.Signature[32:]))))
	return c
}

type maker struct{ *rand.Rand }

func newMaker(seed uint64) maker { return maker{rand.New(rand.NewPCG(seed, 256))} }

func (m maker) number() *big.Int {
	b := (&scalar{m.Uint64(), m.Uint64(), m.Uint64(), m.Uint64()}).bytes()
	return modN(numberOf(b[:]))
}

func (m maker) honest(n int) []example {
	examples := make([]example, n)
	for i := range examples {
		examples[i] = example{signed(m.number(), m.number(), m.number()), "honest", true}
	}
	return examples
}

// forged changes the digest, which nothing short of the equation can notice.
func forged(e example) example {
	e.Digest[7]++
	return example{e.Check, "forged", false}
}

// awkwardNumbers are from 1 to n-1, at the edges of words, digits and the range.
func awkwardNumbers() []*big.Int {
	half := new(big.Int).Rsh(params.N, 1)
	numbers := []*big.Int{half, plus(half, number(1))}
	for _, bits := range []int{1, 4, 8, 52, 64, 127, 128, 224, 252, 255} {
		numbers = append(numbers, power(bits), minus(power(bits), number(1)), negated(power(bits)))
	}
	for _, repeated := range []int64{0x77, 0x7f, 0x80, 0x88} {
		everyByte := new(big.Int).Div(power(256), number(255))
		numbers = append(numbers, everyByte.Mul(everyByte, number(repeated)))
	}
	return append(numbers, negated(number(1)))
}

// rangeCases put each of r, s, the digest and the key at and past its limits.
func rangeCases(m maker) (cases []example) {
	note := func(name string, valid bool, c Check) { cases = append(cases, example{c, name, valid}) }
	n, p, top := params.N, params.P, minus(power(256), number(1))
	d, e, s := m.number(), m.number(), m.number()
	good := signed(d, m.number(), e)
	goodR, goodS := numberOf(good.Signature[:32]), numberOf(good.Signature[32:])

	note("R has an odd y", false, withS(good, negated))
	outOfRange := []*big.Int{number(0), n, plus(n, number(1)), p, top}
	for _, bad := range outOfRange {
		note(fmt.Sprintf("r = %x", bad), false, newCheck(good.Key, e, bad, goodS))
		note(fmt.Sprintf("s = %x", bad), false, newCheck(good.Key, e, goodR, bad))
		note(fmt.Sprintf("r = s = e = %x", bad), false, newCheck(good.Key, bad, bad, bad))
	}
	for _, digest := range append(outOfRange, number(1), minus(n, number(1))) {
		note(fmt.Sprintf("digest %x", digest), true, signed(d, m.number(), digest))
	}
	for _, s := range awkwardNumbers() {
		c := solved(keyWithX(2, goodR), e, goodR, s)
		note(fmt.Sprintf("s = %x", s), true, c)
		if plus(s, n).BitLen() <= 256 {
			note(fmt.Sprintf("s = n + %x", s), false, newCheck(c.Key, e, goodR, plus(s, n)))
		}
	}

	smallest, largest := nearestX(number(1), 1, true), nearestX(minus(n, number(1)), -1, true)
	for _, x := range []*big.Int{smallest, largest} {
		note(fmt.Sprintf("R.x = %x", x), true, solved(keyWithX(2, x), e, x, s))
	}
	small := solved(keyWithX(2, smallest), e, smallest, s)
	note("r = R.x + n", false, newCheck(small.Key, e, plus(smallest, n), s))
	note("r = R.x + p", false, solved(keyWithX(2, smallest), e, plus(smallest, p), s))
	note("r = e = 0, which puts R at infinity for every key", false, newCheck(good.Key, number(0), number(0), s))
	note("r is no point's x", false, newCheck(good.Key, e, nearestX(goodR, 1, false), goodS))
	for _, x := range []*big.Int{nearestX(plus(n, number(1)), 1, true), nearestX(minus(p, number(1)), -1, true)} {
		// ECDSA accepts the first of these.
		note("R.x = r + n", false, solved(keyWithX(2, x), e, minus(x, n), s))
		note("R.x = r > n", false, solved(keyWithX(2, x), e, x, s))
	}

	for prefix := range 256 {
		c := good
		c.Key[0] = byte(prefix)
		note(fmt.Sprintf("key prefix %d", prefix), c == good, c)
	}
	note("all zeros", false, Check{})
	for _, x := range []*big.Int{number(0), smallest, nearestX(minus(p, number(1)), -1, true)} {
		for _, prefix := range []byte{2, 3} {
			c := withMultipliers(pointOf(keyWithX(prefix, x)), e, s)
			if !c.valid {
				c.Check = withS(c.Check, negated)
			}
			note(fmt.Sprintf("key x = %x", x), true, c.Check)
			if plus(x, p).BitLen() <= 256 {
				c.Key = keyWithX(prefix, plus(x, p))
				note(fmt.Sprintf("key x = p + %x", x), false, c.Check)
			}
		}
	}
	for _, x := range []*big.Int{nearestX(number(0), 1, false), nearestX(goodR, 1, false), top} {
		note(fmt.Sprintf("key x = %x, off the curve", x), false, newCheck(keyWithX(2, x), e, goodR, goodS))
	}
	return cases
}

// collisionCases make equal points, opposite points and infinity meet within one
// signature's equation, and between signatures.
func collisionCases(m maker) (cases []example) {
	note := func(e example) {
		// Negating s negates R, and so turns the verdict unless R is at infinity.
		cases = append(cases, e)
		if e.valid {
			cases = append(cases, example{withS(e.Check, negated), e.name + ", s negated", false})
		}
	}
	for _, d := range []*big.Int{number(1), number(-1), number(2), number(-2), number(16), over(number(1), number(2)), m.number()} {
		key := timesG(d)
		for _, u2 := range awkwardNumbers() {
			same := product(u2, d) // [same]G = [u2]Q
			for _, u1 := range []*big.Int{number(0), u2, same, negated(same), product(same, number(-2))} {
				note(withMultipliers(key, u1, u2))
			}
		}
	}
	// The last steps of a multiplication can meet the point that they add.
	key := timesG(m.number())
	for small := int64(1); small <= 130; small++ {
		note(withMultipliers(key, number(0), negated(number(small))))
		note(withMultipliers(key, negated(number(small)), number(small)))
	}
	// Every key and R here is one of a few points or their opposites.
	secrets := []*big.Int{number(1), number(-1), number(2), number(-2), m.number()}
	secrets = append(secrets, negated(secrets[4]))
	for _, d := range secrets {
		for _, k := range secrets {
			note(example{signed(d, k, m.number()), fmt.Sprintf("secret %x, nonce %x", d, k), true})
		}
	}
	return cases
}

// flippedBits returns one signature with each bit of its key, digest, r and s flipped.
func flippedBits(m maker) (cases []example) {
	good := m.honest(1)[0].Check
	for bit := range 8 * checkSize {
		b := encodeCheck(good)
		b[bit/8] ^= 1 << (bit % 8)
		cases = append(cases, example{decodeCheck(b), fmt.Sprintf("bit %d flipped", bit), false})
	}
	return cases
}

const checkSize = proof.P256KeySize + proof.HashSize + len(proof.Signature{})

func encodeCheck(c Check) []byte { return append(append(c.Key[:], c.Digest[:]...), c.Signature[:]...) }

func decodeCheck(b []byte) Check {
	const digestAt, signatureAt = proof.P256KeySize, proof.P256KeySize + proof.HashSize
	return Check{proof.P256Key(b), proof.Hash(b[digestAt:]), proof.Signature(b[signatureAt:])}
}
