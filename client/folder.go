package client

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"keelstone.example/keelstone/client/files"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// Folder is a [SentLister] and a [Rounds] in a folder, which it makes when it first writes. The processes
// of one machine may share it, with the TypeScript SDK too. It grows by 83 bytes for each spend.
//
// Entries are lines in 16 files that are only appended to. So a batch of any size costs at most
// 16 syncs, and Has reads a sixteenth of the record for a state. docs/reference/requests.md has the layout.
type Folder string

const (
	folderFiles = 16
	// A line is "\n", + or -, the state, a space and the call. The newline comes first, so that a torn line spoils no other.
	stateDigits, callDigits = 2 * proof.HashSize, 16
	lineSize                = 2 + stateDigits + 1 + callDigits
)

func fileOf(state proof.Hash) int { return int(state[0] >> 4) }

func (f Folder) path(file int) string { return filepath.Join(string(f), fmt.Sprintf("sent-%x", file)) }

// Add implements Sent.
func (f Folder) Add(sends []Send) error {
	if err := f.addLines(sends); err != nil && f.mark(sends) != nil {
		return err
	}
	return nil
}

func (f Folder) addLines(sends []Send) error {
	if err := f.make(); err != nil {
		return err
	}
	if err := f.append('+', sends, true); err != nil {
		return err
	}
	// Another process may have made the file just now. A folder that has not changed syncs at once.
	return disk.OS(string(f)).SyncDir(".")
}

// make syncs the folder's own name for as long as it is empty, so whoever finds a file there need not.
func (f Folder) make() error {
	if dir, err := os.Open(string(f)); err == nil {
		_, err = dir.Readdirnames(1)
		if dir.Close(); err == nil {
			return nil
		}
	}
	if err := sudo.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	return disk.SyncName(string(f))
}

// Remove implements Sent.
func (f Folder) Remove(sends []Send) error { return f.append('-', sends, false) }

// append gives each file its lines in one write, which the kernel does not interleave with another process's.
func (f Folder) append(sign byte, sends []Send, durable bool) error {
	var lines [folderFiles][]byte
	for _, s := range sends {
		text := &lines[fileOf(s.State)]
		*text = fmt.Appendf(hex.AppendEncode(append(*text, '\n', sign), s.State[:]), " %016x", s.Call)
	}
	var failures [folderFiles]error
	var writers sync.WaitGroup
	for file, text := range lines {
		if text != nil {
			writers.Go(func() { failures[file] = appendTo(f.path(file), text, durable) })
		}
	}
	writers.Wait()
	return errors.Join(failures[:]...)
}

func appendTo(path string, text []byte, durable bool) error {
	file, err := sudo.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(text); err == nil && durable {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// openCalls has, by the digits of a state, whether each of its calls is still there.
type openCalls map[string]map[uint64]bool

// Entries implements SentLister. It leaves out the marks of a full disk, which are never removed.
func (f Folder) Entries(states []proof.Hash) ([]Send, error) {
	calls, read := openCalls{}, [folderFiles]bool{}
	for _, state := range states {
		calls[state.String()] = map[uint64]bool{}
	}
	var entries []Send
	for _, state := range states {
		if file := fileOf(state); !read[file] {
			read[file] = true
			if err := calls.readFile(f.path(file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
		for call, open := range calls[state.String()] {
			if open {
				entries = append(entries, Send{state, call})
			}
		}
	}
	return entries, nil
}

// Has implements Sent.
func (f Folder) Has(states []proof.Hash) ([]bool, error) {
	entries, err := f.Entries(states)
	if err != nil {
		return nil, err
	}
	named := map[proof.Hash]bool{}
	for _, entry := range entries {
		named[entry.State] = true
	}
	found := make([]bool, len(states))
	for i, state := range states {
		if found[i] = named[state]; !found[i] {
			if found[i], err = f.isMarked(state); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

func (c openCalls) readFile(path string) error {
	file, err := sudo.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer, kept := make([]byte, 256<<10), 0
	for {
		n, err := file.Read(buffer[kept:])
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		kept = copy(buffer, c.readLines(buffer[:kept+n]))
	}
}

// readLines returns the start of a line that text cuts short. It ignores what follows a
// line's fixed length, as a power cut can leave zeros there.
func (c openCalls) readLines(text []byte) (rest []byte) {
	for {
		start := bytes.IndexByte(text, '\n')
		if start < 0 {
			return nil
		}
		if text = text[start:]; len(text) < lineSize {
			return text
		}
		if calls := c[string(text[2:2+stateDigits])]; calls != nil {
			call, err := strconv.ParseUint(string(text[lineSize-callDigits:lineSize]), 16, 64)
			if _, seen := calls[call]; err == nil && (text[1] == '-' || text[1] == '+' && !seen) {
				calls[call] = text[1] == '+'
			}
		}
		text = text[1:]
	}
}

func (f Folder) roundPath(network proof.Hash) string {
	return filepath.Join(string(f), "round-"+network.String()+".json")
}

// LoadRound implements Rounds.
func (f Folder) LoadRound(network proof.Hash) ([]byte, error) {
	saved, err := sudo.ReadFile(f.roundPath(network))
	if errors.Is(err, syscall.ENOTDIR) { // there is no such folder, and so no such file
		return nil, fs.ErrNotExist
	}
	return saved, err
}

// SaveRound implements Rounds.
func (f Folder) SaveRound(network proof.Hash, saved []byte) error {
	if err := f.make(); err != nil {
		return err
	}
	return files.Replace(f.roundPath(network), saved)
}
