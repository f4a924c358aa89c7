//go:build !amd64 || purego

package hashbatch

import "keelstone.example/keelstone/proof"

func hashPairs(hashes []proof.Hash, tag byte, wave []pair) { hashPairsPortable(hashes, tag, wave) }

func hashMessages(hashes []proof.Hash, m *messages, blocks int) {
	hashMessagesPortable(hashes, m.padded, m.outs, blocks)
}
