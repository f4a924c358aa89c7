package bucket

import (
	"archive/zip"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// These zips have no compression, so that any unzip gives the loose objects back. Each member follows
// the last with only a local header and its name between, so names and sizes say where all of them lie. The zip's
// comment is a checksum of those, which the format lacks. If that fails, the local headers serve as a second index.

const (
	localHeaderSize = 30
	localSignature  = "PK\x03\x04"
	// Where a local header has its member's size and the length of its name.
	localSizeAt, localNameLengthAt = 18, 26

	// The last member is no object. It ends the local headers far enough from the index that no sector has both.
	endName = "end" + disk.TempSuffix
)

func indexSum(members []Entry) string {
	var index []byte
	for _, m := range members {
		index = binary.BigEndian.AppendUint64(append(index, m.Name...), uint64(m.Size))
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(index))
}

// readIndex returns a zip's members in their order. Damage may hide some. If a read fails, it returns
// those that it has found with the error.
func readIndex(pack io.ReaderAt, size int64) (members []Entry, err error) {
	if members, sound := readCentralIndex(pack, size); sound {
		return members, nil
	}
	return walkLocalHeaders(pack, size)
}

func readCentralIndex(pack io.ReaderAt, size int64) (members []Entry, sound bool) {
	central, err := zip.NewReader(pack, size)
	if err != nil {
		return nil, false
	}
	for _, member := range central.File {
		if member.Name != endName {
			members = append(members, Entry{member.Name, int64(member.CompressedSize64)})
		}
	}
	return members, central.Comment == indexSum(members)
}

func walkLocalHeaders(pack io.ReaderAt, size int64) (members []Entry, err error) {
	const maxName = 255
	header := make([]byte, localHeaderSize+maxName)
	for offset := int64(0); ; {
		n, err := pack.ReadAt(header, offset)
		nameEnd := localHeaderSize + int(binary.LittleEndian.Uint16(header[localNameLengthAt:]))
		if n < nameEnd && err != nil && !errors.Is(err, io.EOF) {
			return members, err
		}
		if n < nameEnd || string(header[:len(localSignature)]) != localSignature || string(header[localHeaderSize:nameEnd]) == endName {
			return members, nil
		}
		offset += int64(nameEnd)
		member := Entry{string(header[localHeaderSize:nameEnd]), min(int64(binary.LittleEndian.Uint32(header[localSizeAt:])), size-offset)}
		members, offset = append(members, member), offset+member.Size
	}
}

// zipFile is an open zip. The zero one stands for none, and has no members.
type zipFile struct {
	file    *os.File
	members []Entry
	unread  error // why there may be more members
}

func openZip(path string) zipFile {
	file, err := sudo.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return zipFile{}
	}
	if err != nil {
		return zipFile{unread: err}
	}
	members, err := indexes.of(path, file)
	return zipFile{file, members, err}
}

func (p zipFile) close() {
	if p.file != nil {
		_ = p.file.Close() // it was only read
	}
}

// find returns a member's bytes. If there is surely none of that name, the error is fs.ErrNotExist.
func (p zipFile) find(name string) (*io.SectionReader, error) {
	var offset int64
	for _, m := range p.members {
		offset += localHeaderSize + int64(len(m.Name))
		if m.Name == name {
			return io.NewSectionReader(p.file, offset, m.Size), nil
		}
		offset += m.Size
	}
	return nil, cmp.Or(p.unread, fs.ErrNotExist)
}

// indexCache holds the indexes that were read last, since a zip's members are mostly wanted one after another.
type indexCache struct {
	mu     sync.Mutex
	recent []cachedIndex // the oldest first
}

type cachedIndex struct {
	path    string
	info    fs.FileInfo
	members []Entry
}

const maxCachedIndexes = 128 // of 40 KB each

var indexes indexCache

func (c *indexCache) of(path string, file *os.File) ([]Entry, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	recent := c.recent
	c.mu.Unlock()
	for _, was := range slices.Backward(recent) {
		if was.path == path && os.SameFile(was.info, info) && was.info.Size() == info.Size() && was.info.ModTime().Equal(info.ModTime()) {
			return was.members, nil
		}
	}
	members, err := readIndex(io.NewSectionReader(file, 0, info.Size()), info.Size())
	if err != nil {
		return members, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent = append(c.recent[max(0, len(c.recent)+1-maxCachedIndexes):], cachedIndex{path, info, members})
	return members, nil
}
