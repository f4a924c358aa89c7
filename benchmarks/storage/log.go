package main

import (
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// These are a replica's settings, and its entries a second under load.
const segmentBytes, tailBytes, tailEntries, roundEntries = 64 << 20, 1 << 30, 1 << 16, 200

// spendLog writes what a replica's log of spends would. A nil one writes nothing.
type spendLog struct {
	*wal.Log
	data []byte
}

func openLog(dir string) (*spendLog, error) {
	files, err := disk.Sub(disk.OS(dir), "log")
	if err != nil {
		return nil, err
	}
	log, err := wal.Open(files, wal.Options{SegmentBytes: segmentBytes})
	return &spendLog{log, make([]byte, wal.MaxEntry)}, err
}

func (l *spendLog) add(spends int) error {
	if l == nil {
		return nil
	}
	data := l.data[:min(len(l.data), spends*proof.SpendSize/roundEntries)]
	for range roundEntries {
		l.Append(wal.Entry{Position: proof.Position{Term: 1, Index: l.Last().Index + 1}, Data: data})
	}
	l.Mark(l.Last().Index)
	l.Trim(l.Last().Index, tailBytes, tailEntries)
	for {
		job := l.Tidy()
		if job == nil {
			job = l.Flush()
		}
		if job == nil {
			return nil
		}
		job.Run()
		if err := job.Done(); err != nil {
			return err
		}
	}
}
