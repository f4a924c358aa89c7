package rollback

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// An operator's word that data is the network's last state is true only until the next round. Stored, it
// would come back with any snapshot of the disk. So it is an answer to one wait of one running process.
//
// The node writes its question to heldFile: a heading with the wait's nonce, and then what it waits for, one name a line. The
// command copies that to waivedFile. The node takes it into memory if the nonce is its own, and removes the file.
// So the word covers nothing that the node had not named, and neither file means anything at another start.
const heldFile, waivedFile = "held", "waived"

// Declared is what an operator's word covers.
type Declared struct {
	// Without names the nodes, and perhaps the archive and the intact certifiers, that the node no longer waits for.
	Without []string
	// Round is the newest that the node knows, which the word declares the last. Time is its date.
	Round uint64
	Time  time.Time
	// Roster is the version of the node's. The word declares that no node has been moved or replaced since.
	Roster uint64
}

// heading is the first line of a question: its nonce, the number and date of the round that it is about, and the roster's version.
const heading = "%x %d %d %d"

// DeclareLast offers a waiting node its operator's word that no round was certified after the newest that it
// knows, and that its roster lacks no move or replacement. A node that was restored with all its peers cannot find that out.
// A later round that the node is shown still stops it. If the node asks for nothing, Without is empty.
func DeclareLast(data disk.FS) (Declared, error) {
	question, err := readLines(data, heldFile)
	if err != nil || len(question) < 2 {
		return Declared{}, err
	}
	declared := Declared{Without: question[1:]}
	var nonce uint64
	var millis int64
	if _, err := fmt.Sscanf(question[0], heading, &nonce, &declared.Round, &millis, &declared.Roster); err != nil {
		return Declared{}, fmt.Errorf("it asks as another release does, so use that release's program: %w", err)
	}
	declared.Time = time.UnixMilli(millis).UTC()
	return declared, writeLines(data, waivedFile, question)
}

// ErrNotAsking means that a node has dropped its question without having taken the answer.
var ErrNotAsking = errors.New("the node no longer asks")

// Taken reports whether the node has taken the word that DeclareLast offered.
func Taken(data disk.FS) (bool, error) {
	names, err := data.List(".")
	switch {
	case err != nil || !slices.Contains(names, waivedFile):
		return err == nil, err
	case !slices.Contains(names, heldFile):
		return false, ErrNotAsking
	}
	return false, nil
}

// Withdraw removes a word that has not been taken.
func Withdraw(data disk.FS) error { return remove(data, waivedFile) }

// readLines takes a damaged file for an empty one, which waives nothing.
func readLines(data disk.FS, file string) ([]string, error) {
	text, err := disk.ReadFile(data, file)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return nil, nil
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), err
}

func writeLines(data disk.FS, file string, lines []string) error {
	return disk.WriteFile(data, file, []byte(strings.Join(lines, "\n")))
}

// word is a waiting node's side of DeclareLast.
type word struct {
	env        loop.Env
	nonce      uint64
	held       []string // as in the file
	waived     []string
	complained bool
}

// newWord has been told nothing.
func newWord(env loop.Env, nonce uint64) word {
	w := word{env: env, nonce: nonce}
	w.look()
	return w
}

// look reads both files again. One that cannot be read names nothing.
func (w *word) look() {
	w.held, _ = readLines(w.env.FS, heldFile)
	given, _ := readLines(w.env.FS, waivedFile)
	if len(given) == 0 || !strings.HasPrefix(given[0], fmt.Sprintf("%x ", w.nonce)) {
		return
	}
	news := slices.DeleteFunc(given[1:], w.covers)
	if len(news) > 0 {
		w.waived = append(w.waived, news...)
		w.env.Log.Warn("this node's operator has declared its data the network's last state", "without", w.waived)
	}
	_ = remove(w.env.FS, waivedFile) // if that fails, the next look tries again
}

func (w *word) covers(name string) bool { return slices.Contains(w.waived, name) }

func (w *word) asking() bool { return len(w.held) > 0 }

// ask records what the operator's word would cover, and the round that it would declare the last.
func (w *word) ask(names []string, last proof.Header) {
	var question []string
	if len(names) > 0 {
		question = append([]string{fmt.Sprintf(heading, w.nonce, last.Round, last.Time, w.env.Roster().Version)}, names...)
	}
	if slices.Equal(question, w.held) {
		return
	}
	w.held = question // if the write fails, the next look finds that
	var err error
	if question != nil {
		err = writeLines(w.env.FS, heldFile, question)
	} else {
		err = remove(w.env.FS, heldFile)
	}
	if err != nil && !w.complained {
		w.env.Log.Error("cannot record what this node waits for, so `keelstone resume` has no effect on it", "error", err)
	}
	w.complained = err != nil
}

// remove removes those of the files that exist.
func remove(data disk.FS, names ...string) error {
	for _, name := range names {
		if err := data.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
