package vouch

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/sys/disk"
)

// A node lists what it waits for in heldFile, one name a line, and its operator's word
// moves that list to waivedFile, under its date. So the word covers nothing that the node had not named.
const heldFile, waivedFile = "held", "waived"

// wordLasts is how old a word may be when a node starts. A snapshot of the disk would otherwise carry it to any later start.
const wordLasts = 15 * time.Minute

// Declared is what an operator's word has changed.
type Declared struct {
	// Restored says that the data was restored or wiped, and now needs no vouchers.
	Restored bool
	// Without names the nodes, and perhaps the archive, that the node no longer waits for.
	Without []string
}

// DeclareLast records an operator's word that the data is the network's last state. A running
// node sees it at once. A later round that it is shown still stops it.
func DeclareLast(data disk.FS, now time.Time) (d Declared, err error) {
	d.Without, err = readNames(data, heldFile)
	if err == nil && len(d.Without) > 0 {
		lines := append([]string{now.UTC().Format(time.RFC3339Nano)}, d.Without...)
		if err = disk.WriteFile(data, waivedFile, []byte(strings.Join(lines, "\n"))); err == nil {
			err = remove(data, heldFile)
		}
	}
	if err != nil {
		return Declared{}, err
	}
	err = data.Rename(string(restored), string(unproven))
	d.Restored = err == nil
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Declared{}, err
	}
	if !d.Restored && len(d.Without) == 0 {
		return d, nil
	}
	return d, data.SyncDir(".")
}

// readNames takes a damaged file for an empty one, which waives nothing.
func readNames(data disk.FS, file string) ([]string, error) {
	text, err := disk.ReadFile(data, file)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return nil, nil
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), err
}

// word is a waiting node's side of DeclareLast.
type word struct {
	env          loop.Env
	held, waived []string // as in the files
	lapsed       string   // the date of a word that was too old when the node began to wait
	complained   bool
}

// begin is the first look of a wait.
func (w *word) begin() {
	if lines, _ := readNames(w.env.FS, waivedFile); len(lines) > 0 {
		if date, err := time.Parse(time.RFC3339Nano, lines[0]); err != nil || w.env.Now().Sub(date).Abs() > wordLasts {
			w.lapsed = lines[0]
			w.env.Log.Warn("the operator's last `keelstone resume` is too old to count at this start", "given", lines[0])
		}
	}
	w.look()
}

// look reads both files again. One that cannot be read names nothing.
func (w *word) look() {
	before := w.waived
	w.held, _ = readNames(w.env.FS, heldFile)
	w.waived = nil
	if lines, _ := readNames(w.env.FS, waivedFile); len(lines) > 0 && lines[0] != w.lapsed {
		w.waived = lines[1:]
	}
	if len(w.waived) > 0 && !slices.Equal(w.waived, before) {
		w.env.Log.Warn("this node's operator has declared its data the network's last state", "without", w.waived)
	}
}

// ask records what the operator's word would cover.
func (w *word) ask(names []string) {
	if slices.Equal(names, w.held) {
		return
	}
	w.held = names // if the write fails, the next look finds that
	var err error
	if len(names) > 0 {
		err = disk.WriteFile(w.env.FS, heldFile, []byte(strings.Join(names, "\n")))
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
