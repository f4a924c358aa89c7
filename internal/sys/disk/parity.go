package disk

import "encoding/binary"

// A block is a Reed-Solomon codeword over GF(256): data, then parity that
// corrects any maxErrors wrong bytes. Its first byte is the highest coefficient
// of a polynomial whose roots are the first blockParity powers of 2.
const (
	blockSize   = 255
	blockParity = 32
	blockData   = blockSize - blockParity
	maxErrors   = blockParity / 2

	fieldPolynomial = 0x11d
)

var (
	powers, logs = fieldTables()
	remainders   = remainderTables()
)

func fieldTables() (powers [blockSize]byte, logs [256]int) {
	for i, x := 0, 1; i < blockSize; i++ {
		powers[i], logs[x] = byte(x), i
		x <<= 1
		if x > 0xff {
			x ^= fieldPolynomial
		}
	}
	return powers, logs
}

func times(a, b byte) byte {
	if a == 0 || b == 0 {
		return 0
	}
	return powers[(logs[a]+logs[b])%blockSize]
}

func inverse(a byte) byte { return powers[(blockSize-logs[a])%blockSize] }

// evaluate takes the lowest coefficient first.
func evaluate(polynomial []byte, x byte) (y byte) {
	for i := len(polynomial) - 1; i >= 0; i-- {
		y = times(y, x) ^ polynomial[i]
	}
	return y
}

// remainderTables has, in table k, the parity of each byte when k zeros follow it. Parity is
// linear, so that of eight bytes is the sum of eight rows, which a processor fetches at once.
func remainderTables() (tables [8][256][blockParity / 8]uint64) {
	generator := [blockParity + 1]byte{1} // highest coefficient first
	for _, root := range powers[:blockParity] {
		for i := blockParity; i > 0; i-- {
			generator[i] ^= times(generator[i-1], root)
		}
	}
	for b := range tables[0] {
		for i, c := range generator[1:] {
			tables[0][b][i/8] = tables[0][b][i/8]<<8 | uint64(times(byte(b), c))
		}
	}
	for k := 1; k < len(tables); k++ {
		for b, r := range &tables[k-1] {
			t := &tables[0][r[0]>>56]
			tables[k][b] = [...]uint64{(r[0]<<8 | r[1]>>56) ^ t[0], (r[1]<<8 | r[2]>>56) ^ t[1], (r[2]<<8 | r[3]>>56) ^ t[2], r[3]<<8 ^ t[3]}
		}
	}
	return tables
}

// appendBlock appends up to blockData bytes, padded with zeros, and their parity.
func appendBlock(dst, data []byte) []byte {
	var words [1 + blockData]byte // a leading zero makes whole words, and changes no parity
	copy(words[1:], data)
	dst = append(dst, words[1:]...)
	var r0, r1, r2, r3 uint64
	for at := 0; at < len(words); at += 8 {
		top := r0 ^ binary.BigEndian.Uint64(words[at:])
		r0, r1, r2, r3 = r1, r2, r3, 0
		for k := range remainders {
			t := &remainders[k][byte(top)]
			r0, r1, r2, r3, top = r0^t[0], r1^t[1], r2^t[2], r3^t[3], top>>8
		}
	}
	for _, r := range [...]uint64{r0, r1, r2, r3} {
		dst = binary.BigEndian.AppendUint64(dst, r)
	}
	return dst
}

// correct returns a block's data, mended if at most maxErrors bytes are wrong.
// With more it may return anything, so the caller needs a checksum too.
func correct(block [blockSize]byte) []byte {
	syndromes := syndromesOf(block)
	if syndromes == [blockParity]byte{} {
		return block[:blockData]
	}
	locator := locatorOf(syndromes)
	var evaluator, derivative [blockParity]byte
	for i, c := range locator[:blockParity] {
		for j, s := range syndromes[:blockParity-i] {
			evaluator[i+j] ^= times(c, s)
		}
		if i%2 == 1 {
			derivative[i-1] = c
		}
	}
	for i := range blockData { // Chien's search, and Forney's formula
		place := powers[blockSize-1-i]
		if x := inverse(place); evaluate(locator[:], x) == 0 {
			block[i] ^= times(times(place, evaluate(evaluator[:], x)), inverse(evaluate(derivative[:], x)))
		}
	}
	return block[:blockData]
}

// syndromesOf evaluates a block at each root. All are zero for a codeword.
func syndromesOf(block [blockSize]byte) (syndromes [blockParity]byte) {
	remainder := appendBlock(make([]byte, 0, blockSize), block[:blockData])[blockData:]
	for i, b := range remainder {
		b ^= block[blockData+i]
		if b != 0 {
			for j := range syndromes {
				syndromes[j] ^= times(b, powers[j*(blockParity-1-i)%blockSize])
			}
		}
	}
	return syndromes
}

// locatorOf is the Berlekamp-Massey algorithm. The result, lowest coefficient
// first, has a root for each wrong byte.
func locatorOf(syndromes [blockParity]byte) [blockParity + 1]byte {
	locator, previous := [blockParity + 1]byte{1}, [blockParity + 1]byte{1}
	wrong, shift, scale := 0, 1, byte(1)
	for n := range syndromes {
		var miss byte
		for i := 0; i <= wrong; i++ {
			miss ^= times(locator[i], syndromes[n-i])
		}
		before, factor := locator, times(miss, inverse(scale))
		for i := shift; i < len(locator) && miss != 0; i++ {
			locator[i] ^= times(factor, previous[i-shift])
		}
		shift++
		if miss != 0 && 2*wrong <= n {
			previous, wrong, shift, scale = before, n+1-wrong, 1, miss
		}
	}
	return locator
}
