package rollback

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/sys/disk"
)

// An operator's word that data is the network's last state is true only until the next round. Stored, it
// would come back with any snapshot of the disk. So it is an answer to one wait of one running process.
//
// The node writes its question to heldFile: the wait's nonce, and then what it waits for, one name a line. The
// command copies that to waivedFile. The node takes it into memory if the nonce is its own, and removes the file.
// So the word covers nothing that the node had not named, and neither file means anything at another start.
const heldFile, waivedFile = "held", "waived"

// theVouchers is what restored data waits for, and a certifier's copied data.
const theVouchers = "the vouchers"

// Declared is what an operator's word covers.
type Declared struct {
	// Restored says that the data was restored, wiped or a certifier's copy, and now needs no vouchers.
	Restored bool
	// Without names the nodes, and perhaps the archive, that the node no longer waits for.
	Without []string
}

// Any reports whether the node had asked for anything.
func (d Declared) Any() bool { return d.Restored || len(d.Without) > 0 }

// DeclareLast offers a waiting node its operator's word that the data is the network's last
// state. A later round that the node is shown still stops it.
func DeclareLast(data disk.FS) (Declared, error) {
	question, err := readLines(data, heldFile)
	if err != nil || len(question) < 2 {
		return Declared{}, err
	}
	names := slices.DeleteFunc(slices.Clone(question[1:]), func(name string) bool { return name == theVouchers })
	return Declared{Restored: slices.Contains(question, theVouchers), Without: names}, writeLines(data, waivedFile, question)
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
	nonce      string
	held       []string // as in the file
	waived     []string
	complained bool
}

// newWord has been told nothing.
func newWord(env loop.Env, nonce uint64) word {
	w := word{env: env, nonce: strconv.FormatUint(nonce, 16)}
	w.look()
	return w
}

// look reads both files again. One that cannot be read names nothing.
func (w *word) look() {
	w.held, _ = readLines(w.env.FS, heldFile)
	given, _ := readLines(w.env.FS, waivedFile)
	if len(given) == 0 || given[0] != w.nonce {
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

// ask records what the operator's word would cover.
func (w *word) ask(names []string) {
	var question []string
	if len(names) > 0 {
		question = append([]string{w.nonce}, names...)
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
