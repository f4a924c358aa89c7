//go:build !purego

package edwards

// These are the generated kernels. The functions that choose between them say what they do.

//go:noescape
func mulIFMA(out, a, b *element)

//go:noescape
func mulAVX2(out, a, b *element)

//go:noescape
func addIFMA(out, a, b *element)

//go:noescape
func addAVX2(out, a, b *element)

//go:noescape
func subIFMA(out, a, b *element)

//go:noescape
func subAVX2(out, a, b *element)

// squarePairIFMA raises both elements to the power 2^times.
//
//go:noescape
func squarePairIFMA(out, a *[2]element, times int)

//go:noescape
func addRowsIFMA(p *point, rows *row, picks, next *picks)

//go:noescape
func addRowsAVX2(p *point, rows *row, picks, next *picks)

//go:noescape
func addPointsIFMA(out, p, q *point)

//go:noescape
func addPointsAVX2(out, p, q *point)

//go:noescape
func doubleIFMA(p *point, times int)

//go:noescape
func doubleAVX2(p *point, times int)

//go:noescape
func classifyIFMA(a *element) (zero, odd uint8)

//go:noescape
func blendIFMA(out, a *element, mask uint8)

//go:noescape
func blendPointIFMA(out, a *point, mask uint8)

//go:noescape
func pickPointsIFMA(out, table *point, picks *picks)

//go:noescape
func sha512BlockIFMA(state *[8][lanes]uint64, block *byte)

//go:noescape
func sha512BlockAVX2(state *[8][lanes]uint64, block *byte)

//go:noescape
func mulFMA(out, a, b *floats)

//go:noescape
func squarePairFMA(out, a *[2]floats, times int)

//go:noescape
func addRowsFMA(p *floatPoint, rows *floatRow, picks, next *picks)

//go:noescape
func addPointsFMA(out, p, q *floatPoint)

//go:noescape
func doubleFMA(p *floatPoint, times int)
