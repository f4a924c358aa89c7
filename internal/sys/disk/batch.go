package disk

// Read is one of a batch of reads.
type Read struct {
	Buf    []byte // from AlignedBuffer
	Offset int64
	Err    error // what ReadAt would give

	done bool
}

// ReadBatch makes a batch of reads. On Linux a direct file's go to the disk together,
// for about a fifth of the processor time that a blocked thread for each would take.
func ReadBatch(f File, reads []Read) {
	if len(reads) > 1 {
		f.ReadAhead(reads)
	}
	for i := range reads {
		if r := &reads[i]; !r.done {
			_, r.Err = f.ReadAt(r.Buf, r.Offset)
		}
	}
}
