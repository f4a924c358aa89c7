package hashbatch

import (
	"crypto/sha256"
	"encoding/binary"

	"keelstone.example/keelstone/proof"
)

func hashPairsPortable(hashes []proof.Hash, tag byte, wave []pair) {
	message := [1 + 2*proof.HashSize]byte{tag}
	for _, job := range wave {
		*(*proof.Hash)(message[1:]) = hashes[job.left]
		*(*proof.Hash)(message[1+proof.HashSize:]) = hashes[job.right]
		hashes[job.out] = sha256.Sum256(message[:])
	}
}

func hashMessagesPortable(hashes []proof.Hash, padded []byte, outs []Ref, blocks int) {
	size := blocks * blockSize
	for i, out := range outs {
		message := padded[i*size : (i+1)*size]
		hashes[out] = sha256.Sum256(message[:binary.BigEndian.Uint64(message[size-8:])/8])
	}
}
