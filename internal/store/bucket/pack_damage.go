package bucket

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// A bucket shows a bad sector and a passing fault by the same error. So a file counts as lost only after
// it has failed BadSectorAfter times in a row, while the Label could be read. RereadAfter spaces those reads.
const BadSectorAfter, RereadAfter = 6, 700 * time.Millisecond

// ErrLostPack is about an object that may be in a pack which is lost in that way. It is not known to be missing.
var ErrLostPack = errors.New("its folder's " + packName + " keeps failing to be read")

// lostPacks has their paths, so that each costs that wait only once.
var lostPacks sync.Map

// openPack is patient with a pack that cannot be read. It is tried again each time, and never removed, as it may come back.
func (f folder) openPack(dir string) pack {
	file := f.path(path.Join(dir, packName))
	_, wasLost := lostPacks.Load(file)
	for try := 1; ; try++ {
		p := openPack(file)
		if !disk.IsMediaError(p.unread) && !errors.Is(p.unread, syscall.EISDIR) {
			lostPacks.Delete(file)
			return p
		}
		if _, err := f.readLoose(Label, 1); err != nil {
			return p
		}
		if wasLost || try == BadSectorAfter {
			lostPacks.Store(file, true)
			p.unread = fmt.Errorf("%w: %w", ErrLostPack, p.unread)
			return p
		}
		p.close()
		time.Sleep(RereadAfter)
	}
}

// mendIndex writes a pack again if only its index is damaged, and otherwise reports that. No reader here needs the index, but unzip does.
// The new file has every member at the same place with the same bytes, so for all others the pack has not changed.
func (f folder) mendIndex(dir string) error {
	name := path.Join(dir, packName)
	file, err := sudo.Open(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || hasSoundIndex(file, info.Size()) {
		return err
	}
	whole, err := repack(file, info.Size())
	if err != nil {
		return fmt.Errorf("%s is damaged, so put it back from a copy: %w", packName, err)
	}
	err = disk.ReplacePath(f.path(name), fileMode, func(w io.Writer) error {
		_, err := w.Write(whole)
		return err
	})
	f.share(name, fileMode)
	return err
}

// hasSoundIndex requires the index that the listed names, sizes and checksums would be written with. It reads no member.
func hasSoundIndex(file io.ReaderAt, size int64) bool {
	central, err := zip.NewReader(file, size)
	if err != nil || len(central.File) == 0 {
		return false
	}
	var members []Entry
	for _, member := range central.File {
		if member.CompressedSize64 > maxPacked {
			return false
		}
		members = append(members, Entry{member.Name, int64(member.CompressedSize64)})
	}
	members = members[:len(members)-1] // the last is endName
	want := &tail{skip: indexStart(members)}
	packer, filler := zip.NewWriter(want), make([]byte, maxPacked)
	for _, member := range central.File {
		err = errors.Join(err, addMember(packer, member.Name, filler[:member.CompressedSize64], member.CRC32))
	}
	if errors.Join(err, packer.SetComment(indexSum(members)), packer.Close()) != nil {
		return false
	}
	got, err := io.ReadAll(io.NewSectionReader(file, indexStart(members), size))
	return err == nil && bytes.Equal(got, want.kept)
}

// indexStart returns where a pack's last member ends.
func indexStart(members []Entry) int64 {
	offset := int64(localHeaderSize + len(endName) + endSize)
	for _, m := range members {
		offset += localHeaderSize + int64(len(m.Name)) + m.Size
	}
	return offset
}

// tail keeps what is written to it after some bytes.
type tail struct {
	skip int64
	kept []byte
}

func (t *tail) Write(p []byte) (int, error) {
	skipped := min(t.skip, int64(len(p)))
	t.skip, t.kept = t.skip-skipped, append(t.kept, p[skipped:]...)
	return len(p), nil
}

// repack returns a pack as it was written. It fails unless the file has those very bytes up to the filler in its last member.
func repack(file io.ReaderAt, size int64) ([]byte, error) {
	members, err := walkLocalHeaders(file, size)
	if err != nil {
		return nil, err
	}
	was := make([]byte, indexStart(members)-endSize)
	if _, err := file.ReadAt(was, 0); err != nil {
		return nil, err
	}
	names, data, offset := []string{}, map[string][]byte{}, int64(0)
	for _, m := range members {
		offset += localHeaderSize + int64(len(m.Name)) + m.Size
		names, data[m.Name] = append(names, m.Name), was[offset-m.Size:offset]
	}
	var whole bytes.Buffer
	if err := writePack(&whole, names, func(name string) ([]byte, bool) { return data[name], true }); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(whole.Bytes(), was) {
		return nil, errors.New("both its index and a member have wrong bytes")
	}
	return whole.Bytes(), nil
}
