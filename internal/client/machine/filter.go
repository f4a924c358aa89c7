package machine

// All the parts' filters take 8 MiB. They mistake one new spend in 2,000 for an old one after 4 million, and one in 20 after 10 million.
const filterBits, filterProbes = 1 << 20, 8

// filter is a Bloom filter of fingerprints. It takes no memory while it is empty.
type filter struct{ bits *[filterBits / 8]byte }

func (f *filter) add(fingerprint uint64) {
	if f.bits == nil {
		f.bits = new([filterBits / 8]byte)
	}
	for i := range uint32(filterProbes) {
		index, bit := probe(fingerprint, i)
		f.bits[index] |= bit
	}
}

func (f *filter) mayHave(fingerprint uint64) bool {
	for i := range uint32(filterProbes) {
		if index, bit := probe(fingerprint, i); f.bits == nil || f.bits[index]&bit == 0 {
			return false
		}
	}
	return true
}

func probe(fingerprint uint64, i uint32) (index uint32, bit byte) {
	place := (uint32(fingerprint) + i*(uint32(fingerprint>>32)|1)) % filterBits
	return place / 8, 1 << (place % 8)
}
