//go:build !purego

package edwards

import "encoding/binary"

const limbMask = 1<<51 - 1

var (
	zero   element
	one    = broadcast([5]uint64{1})
	curveD = broadcast([5]uint64{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	// rootOfMinusOne is 2^((p-1)/4).
	rootOfMinusOne = broadcast([5]uint64{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

func broadcast(limbs [5]uint64) (e element) {
	for lane := range lanes {
		e.setLane(lane, limbs)
	}
	return e
}

func (e *element) lane(i int) [5]uint64 {
	return [5]uint64{e[0][i], e[1][i], e[2][i], e[3][i], e[4][i]}
}

func (e *element) setLane(i int, l [5]uint64) {
	e[0][i], e[1][i], e[2][i], e[3][i], e[4][i] = l[0], l[1], l[2], l[3], l[4]
}

// moveLane copies one lane of a to one lane of e.
func (e *element) moveLane(to int, a *element, from int) {
	e[0][to], e[1][to], e[2][to], e[3][to], e[4][to] = a[0][from], a[1][from], a[2][from], a[3][from], a[4][from]
}

// copyLane is *dst = e.lane(i), without the round trip through the stack.
func (e *element) copyLane(dst *[5]uint64, i int) {
	dst[0], dst[1], dst[2], dst[3], dst[4] = e[0][i], e[1][i], e[2][i], e[3][i], e[4][i]
}

// setBytes reads a lane from the low 255 bits of b, reduced or not.
func (e *element) setBytes(i int, b *[32]byte) {
	e[0][i] = binary.LittleEndian.Uint64(b[0:]) & limbMask
	e[1][i] = binary.LittleEndian.Uint64(b[6:]) >> 3 & limbMask
	e[2][i] = binary.LittleEndian.Uint64(b[12:]) >> 6 & limbMask
	e[3][i] = binary.LittleEndian.Uint64(b[19:]) >> 1 & limbMask
	e[4][i] = binary.LittleEndian.Uint64(b[24:]) >> 12 & limbMask
}

// putBytes writes a lane's least residue as setBytes reads it.
func (e *element) putBytes(b *[32]byte, i int) {
	l0, l1, l2, l3, l4 := e.leastResidue(i)
	binary.LittleEndian.PutUint64(b[0:], l0|l1<<51)
	binary.LittleEndian.PutUint64(b[8:], l1>>13|l2<<38)
	binary.LittleEndian.PutUint64(b[16:], l2>>26|l3<<25)
	binary.LittleEndian.PutUint64(b[24:], l3>>39|l4<<12)
}

// leastResidue returns the number under p that equals a lane, in limbs of 51 bits. An array of them would not stay in registers.
func (e *element) leastResidue(i int) (l0, l1, l2, l3, l4 uint64) {
	l0, l1, l2, l3, l4 = e[0][i]+19*(e[4][i]>>51), e[1][i], e[2][i], e[3][i], e[4][i]&limbMask
	// Now l < 2p, and it is p or more exactly when l + 19 reaches 2^255. In that case add 19 and drop bit 255.
	l0 += 19 * ((l4 + (l3+(l2+(l1+(l0+19)>>51)>>51)>>51)>>51) >> 51)
	l1 += l0 >> 51
	l2 += l1 >> 51
	l3 += l2 >> 51
	l4 += l3 >> 51
	return l0 & limbMask, l1 & limbMask, l2 & limbMask, l3 & limbMask, l4 & limbMask
}

// equal returns a mask of the lanes in which a = b.
func equal(a, b *element) uint8 {
	var difference element
	sub(&difference, a, b)
	same, _ := classify(&difference)
	return same
}
