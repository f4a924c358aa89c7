package sim

import (
	"bytes"
	"encoding/hex"
	"path"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// damageLastBatch cuts a replica's power, and then damages one of the last records of its log, as a torn write might have.
// Peers would hide the loss of an entry that it had acknowledged, so a copy of its disk must show that none is lost.
func (r *run) damageLastBatch() {
	m := oneOf(r.Rand(), r.replicas(r.anyShard())...)
	if !m.Up() || m.rotten || m.loss != nil {
		return
	}
	r.stop(m, true, r.spell())
	name, starts := newestRecords(m.Disk.Clone())
	acknowledged := r.logOf(m.id.Shard).synced[m]
	if len(starts) == 0 || !logHas(m.Disk, acknowledged) { // a later leader may have replaced it
		return
	}
	damaged := m.Disk
	if r.mayLose(m) && r.Chance(0.3) {
		m.rotten = true
	} else {
		damaged = damaged.Clone()
	}
	at := oneOf(r.Rand(), starts[max(len(starts)-3, 0):]...)
	r.injected("damaged-last-batch", m, name, at)
	if r.Chance(0.5) {
		_ = damaged.FlipBit(name, 8*(at+2*64)) // the first byte after the header
	} else if f, err := damaged.Open(name); err == nil {
		_, _ = f.WriteAt(make([]byte, 512), at)
	}
	if !logHas(damaged, acknowledged) {
		r.failf("acknowledged-entry-cut", "%s acknowledged %v, and drops it for damage at byte %d of %s", m, acknowledged, at, name)
	}
}

// logHas reports whether a replica that started on a disk would know of an entry, be it damaged.
func logHas(d *disk.Mem, p proof.Position) bool {
	files, _ := disk.Sub(d.Clone(), shardlog.Dir) // the copy has no faults
	log, err := wal.Open(files, wal.Options{})
	return err == nil && (log.Contains(p) || p.Index < log.Base().Index)
}

// newestRecords returns the last segment that has records, and their offsets. Each names the salt that ends the file's name.
func newestRecords(d *disk.Mem) (name string, starts []int64) {
	for _, name := range slices.Backward(d.Files()) {
		_, rest, _ := strings.Cut(path.Base(name), "-")
		salt, err := hex.DecodeString(strings.TrimSuffix(rest, ".seg"))
		if path.Dir(name) != shardlog.Dir || err != nil || len(salt) == 0 {
			continue
		}
		f, _ := d.Open(name)
		data, _ := disk.ReadAll(f)
		for at := 0; at+disk.Align <= len(data); at += disk.Align {
			if bytes.Contains(data[at:at+64], salt) {
				starts = append(starts, int64(at))
			}
		}
		if len(starts) > 0 {
			return name, starts
		}
	}
	return "", nil
}
