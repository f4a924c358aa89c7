package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
)

// ErrOvertaken says that someone else has written an object that was staged, with other contents.
var ErrOvertaken = errors.New("another writer was quicker")

// Staged is an archive as it would be after some writes. They wait in a scratch
// folder until Commit, so a reader can first try whether they would do.
type Staged struct {
	*Archive
	overlay *overlay
}

// Stage returns a view of the archive whose writes go to an empty folder, which the caller removes.
func (a *Archive) Stage(scratch disk.FS) Staged {
	o := &overlay{Bucket: a.bucket, files: scratch, places: map[string]int{}, folders: map[string]map[string]int64{}}
	return Staged{&Archive{bucket: o, network: a.network, patient: a.patient, failed: a.failed, packs: a.packs}, o}
}

// Commit makes the writes in their order, so whatever an object refers to is there before it.
func (s Staged) Commit(ctx context.Context) error {
	for place, w := range s.overlay.writes {
		data, err := s.overlay.load(place)
		if err != nil {
			return err
		}
		target := *s.Archive
		target.bucket, target.replace = s.overlay.Bucket, w.replace
		err = target.write(ctx, w.name, data)
		if errors.Is(err, fs.ErrExist) {
			err = target.checkSame(ctx, w.name, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) checkSame(ctx context.Context, name string, want []byte) error {
	if strings.HasPrefix(name, "spends/") { // see putFixed
		return nil
	}
	data, _, err := a.readPackedOrLoose(ctx, addressOf(name, want), len(want)+1)
	if err == nil && !bytes.Equal(data, want) {
		return fmt.Errorf("write %s to the archive: %w", name, ErrOvertaken)
	}
	return err
}

// overlay is a bucket with some objects laid over it.
type overlay struct {
	bucket.Bucket
	files disk.FS // has each write under its place in writes

	mu      sync.Mutex
	writes  []stagedWrite
	places  map[string]int              // of each name's last write
	folders map[string]map[string]int64 // the sizes of what each holds
}

type stagedWrite struct {
	name    string
	replace bool
}

// Create leaves it to Commit to find that the name is taken.
func (o *overlay) Create(_ context.Context, name string, data []byte) error {
	return o.add(stagedWrite{name, false}, data)
}

func (o *overlay) Replace(_ context.Context, name string, data []byte) error {
	return o.add(stagedWrite{name, true}, data)
}

func (o *overlay) add(w stagedWrite, data []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	file, err := o.files.Create(fmt.Sprint(len(o.writes)))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	o.places[w.name], o.writes = len(o.writes), append(o.writes, w)
	for name := w.name; name != "."; name = path.Dir(name) {
		if o.folders[path.Dir(name)] == nil {
			o.folders[path.Dir(name)] = map[string]int64{}
		}
		o.folders[path.Dir(name)][path.Base(name)] = int64(len(data))
	}
	return nil
}

func (o *overlay) load(place int) ([]byte, error) {
	file, err := o.files.Open(fmt.Sprint(place))
	if err != nil {
		return nil, fmt.Errorf("read a staged object: %s", err.Error()) // which is not the archive's lack of it
	}
	data, err := disk.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func (o *overlay) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	o.mu.Lock()
	place, staged := o.places[name]
	o.mu.Unlock()
	if !staged {
		return o.Bucket.Read(ctx, name, limit)
	}
	data, err := o.load(place)
	return data[:min(len(data), limit)], err
}

func (o *overlay) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	entries, err := o.Bucket.List(ctx, folder)
	o.mu.Lock()
	defer o.mu.Unlock()
	staged := o.folders[folder]
	entries = slices.DeleteFunc(entries, func(e bucket.Entry) bool { return staged[e.Name] > 0 })
	for name, size := range staged {
		entries = append(entries, bucket.Entry{Name: name, Size: size})
	}
	slices.SortFunc(entries, func(a, b bucket.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, err
}
