package kept

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// mend writes each of some earlier runs' files again that has damage or a torn end, one job after another.
// No reader gets past damage, so what lies behind it would otherwise be lost with it.
func (s *series) mend(files []*file) {
	if len(files) == 0 {
		s.checking = false
		s.measure()
		return
	}
	name, ofSpends := files[0].name, s.name != roundSeries
	var dropped int
	var mended bool
	var err error
	s.env.Go(func() { mended, dropped, err = mendFile(s.env.FS, name, ofSpends) }, func() {
		switch {
		case errors.Is(err, fs.ErrNotExist): // it has been released
		case err != nil:
			s.env.Log.Error("cannot check or mend a kept file, so it is left as it is", "file", name, "error", err)
		case mended && dropped == 0:
			s.env.Log.Warn("mended a damaged kept file", "file", name)
		case mended: // which a loss of power can cause on a sound disk
			s.env.Log.Warn("dropped records that are not whole from a kept file", "file", name, "bytes", dropped)
		}
		s.mend(files[1:])
	})
}

// mendFile is a job. It changes nothing unless two readings have shown the fault, and every block could be read.
func mendFile(files disk.FS, name string, ofSpends bool) (mended bool, dropped int, err error) {
	if _, err := firstFault(files, name, ofSpends); !errors.Is(err, disk.ErrCorrupt) {
		return false, 0, err
	}
	data, err := readWhole(files, name)
	if err == nil && disk.HasUnreadable(data) {
		err = disk.ErrUnreadable
	}
	if err != nil {
		return false, 0, err
	}
	sound := salvage(data, ofSpends)
	if bytes.Equal(sound, data) {
		return false, 0, nil
	}
	err = disk.Replace(files, name, func(f disk.File) error {
		_, err := f.WriteAt(sound, 0)
		return err
	})
	if noted, _ := notedSize(files, name); err == nil && int64(len(sound)) < noted && noted <= int64(len(data)) {
		noteSize(files, name, int64(len(sound))) // it was damaged, which is reported, and not cut short
	}
	return true, len(data) - len(sound), err
}

func readWhole(files disk.FS, name string) ([]byte, error) {
	f, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	data, err := disk.ReadAll(f)
	return data, errors.Join(err, f.Close())
}

// salvage returns the records of a file that are sound, or are so but for one bit. A head goes with its spends.
func salvage(data []byte, ofSpends bool) (sound []byte) {
	limit := maxRound
	if ofSpends {
		limit = maxHead
	}
	for inStep := true; len(data) > 0; {
		// After a damaged record, the next may start at any byte.
		record := wholeRecord(data, limit)
		if record == nil && inStep {
			record = correctedRecord(data, limit)
		}
		if inStep = record != nil; !inStep {
			data = data[1:]
			continue
		}
		data = data[len(record):]
		if !ofSpends {
			sound = append(sound, record...)
			continue
		}
		var h head
		if wire.Unpack(headVersion, record[disk.RecordHeader:], &h) != nil {
			continue
		}
		spends := wholeRecord(data, h.Size)
		if spends == nil {
			spends = correctedRecord(data, h.Size)
		}
		if spends != nil {
			sound = append(append(sound, record...), spends...)
		}
		data = data[min(len(data), disk.RecordHeader+h.Size):]
	}
	return sound
}

// wholeRecord returns the record that data starts with, header and all, or nil.
func wholeRecord(data []byte, limit int) []byte {
	if len(data) < disk.RecordHeader || int64(binary.BigEndian.Uint32(data)) > int64(limit) {
		return nil
	}
	_, rest, err := disk.ReadRecord(data)
	if err != nil {
		return nil
	}
	return data[:len(data)-len(rest)]
}

// correctedRecord is wholeRecord for one with a flipped bit, which its checksum locates.
func correctedRecord(data []byte, limit int) []byte {
	if len(data) < disk.RecordHeader {
		return nil
	}
	length, sum := binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:])
	rebuild := func(length uint32) (record []byte, difference uint32) {
		if int64(length) > int64(min(limit, len(data)-disk.RecordHeader)) {
			return nil, 0
		}
		record = disk.AppendRecord(nil, data[disk.RecordHeader:][:length])
		return record, binary.BigEndian.Uint32(record[4:]) ^ sum
	}
	for bit := range 32 {
		if record, difference := rebuild(length ^ 1<<bit); record != nil && difference == 0 {
			return record
		}
	}
	record, difference := rebuild(length)
	if record == nil || bits.OnesCount32(difference) == 1 { // the flip is in the checksum
		return record
	}
	// A CRC is linear: what a flip does to it depends only on how many bits follow.
	payload, effect := record[disk.RecordHeader:], uint32(1)
	for i := range slices.Backward(payload) {
		for bit := 7; bit >= 0; bit-- {
			if effect = effect>>1 ^ crc32.Castagnoli*(effect&1); effect == difference {
				payload[i] ^= 1 << bit
				return disk.AppendRecord(nil, payload)
			}
		}
	}
	return nil
}
