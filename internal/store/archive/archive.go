package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

// Archive is one network's archive. It is safe for concurrent use.
type Archive struct {
	bucket     bucket.Bucket
	network    proof.Hash
	patient    bool      // see Patient
	replace    bool      // see Replacing
	failed     *failures // nil in a view that is only claimed
	packs      *packCache
	pace       func(bytes int) // see Paced
	partsAhead int             // of a base, beside the one that is needed next
}

const (
	labelName = bucket.Label
	maxLabel  = 4096
	// prunedVersion labels an archive that has some objects only in packs. A program that
	// knows no packs then says that it is too old, and not that the archive is damaged.
	prunedVersion = 2
)

// label says whose a bucket is, so that no two networks share one.
type label struct {
	Version int        `json:"version"`
	Network proof.Hash `json:"network"`
}

// Open opens an archive that has been claimed for this network.
func Open(ctx context.Context, b bucket.Bucket, network proof.Hash) (*Archive, error) {
	a := &Archive{bucket: b, network: network, failed: &failures{counts: map[string]int{}}, packs: new(packCache)}
	if err := a.CheckLabel(ctx); err != nil {
		return nil, err
	}
	return a, nil
}

// CheckLabel reports whether the place holds this network's archive just now.
// It may not, if a share has been unmounted or a bucket emptied since Open.
func (a *Archive) CheckLabel(ctx context.Context) error {
	_, err := a.readLabel(ctx)
	return err
}

func (a *Archive) readLabel(ctx context.Context) (l label, err error) {
	data, err := a.read(ctx, labelName, maxLabel)
	if errors.Is(err, ErrMissing) {
		return l, fmt.Errorf("this place holds no archive: %w", err)
	}
	if err != nil {
		return l, err
	}
	switch {
	case json.Unmarshal(data, &l) != nil:
		err = ErrDamaged
	case l.Version != version && l.Version != prunedVersion:
		err = fmt.Errorf("%w: its format is %d, and this release reads %d", ErrLaterFormat, l.Version, prunedVersion)
	case l.Network != a.network:
		err = fmt.Errorf("%w: this is the archive of network %s, not %s", ErrForeign, l.Network, a.network)
	}
	if err != nil {
		return l, &ObjectError{labelName, err}
	}
	return l, nil
}

// PutLabel says that the place holds this network's archive.
func (a *Archive) PutLabel(ctx context.Context) error { return a.putLabel(ctx, version) }

func (a *Archive) putLabel(ctx context.Context, version int) error {
	data, _ := json.Marshal(label{version, a.network}) // cannot fail
	return a.write(ctx, labelName, data)
}

// ShortOfFiles reports whether the place will soon have room for no more objects, however small.
func (a *Archive) ShortOfFiles(ctx context.Context) (bool, error) {
	if counter, is := a.bucket.(bucket.Counter); is {
		return counter.ShortOfFiles(ctx)
	}
	return false, nil
}

// Replacing returns the same archive, whose writes replace any object of their name.
func (a *Archive) Replacing() *Archive {
	replacing := *a
	replacing.replace = true
	return &replacing
}

// Paced returns the same archive, whose CheckBase calls wait with the size of each batch that it has read.
func (a *Archive) Paced(wait func(bytes int)) *Archive {
	paced := *a
	paced.pace = wait
	return &paced
}

// Durable returns the same archive, whose reads find only what would survive a power cut.
func (a *Archive) Durable() *Archive {
	durable := *a
	durable.bucket = bucket.Durable(a.bucket)
	return &durable
}

// Patient returns the same archive, for a recovery. It waits out a passing read error, and takes an
// object on a bad sector for a damaged one. A nil Archive gives nil.
func (a *Archive) Patient() *Archive {
	if a == nil {
		return nil
	}
	patient := *a
	patient.patient = true
	return &patient
}

// Opener turns a roster's place into a bucket. A nil one is bucket.Open.
type Opener func(place string) (bucket.Bucket, error)

// At opens the archive at a place. It also returns the bucket, even if that holds no archive.
func (open Opener) At(ctx context.Context, place string, network proof.Hash) (bucket.Bucket, *Archive, error) {
	if open == nil {
		open = bucket.Open
	}
	b, err := open(place)
	if err != nil {
		return nil, nil, err
	}
	a, err := Open(ctx, b, network)
	return b, a, err
}

// Patient opens the archive at a place, as [Archive.Patient] reads it. It returns nil if there is no place.
func (open Opener) Patient(ctx context.Context, place string, network proof.Hash) (*Archive, error) {
	if place == "" {
		return nil, nil
	}
	_, a, err := open.At(ctx, place, network)
	return a.Patient(), err
}

// Claim is Open, but starts an archive if the bucket has none.
// It refuses a bucket that lets a name be created twice, as some servers
// do, since racing writers would then replace each other's runs.
func Claim(ctx context.Context, b bucket.Bucket, network proof.Hash) (*Archive, error) {
	a, err := Open(ctx, b, network)
	if err != nil && !errors.Is(err, ErrMissing) {
		return nil, err
	}
	for range 2 {
		err = (&Archive{bucket: b, network: network}).PutLabel(ctx)
		switch {
		case errors.Is(err, fs.ErrExist) && a != nil:
			return a, nil
		case errors.Is(err, fs.ErrExist):
			return Open(ctx, b, network)
		case err != nil:
			return nil, err
		}
	}
	return nil, errors.New("this server ignores If-None-Match and overwrites objects, so it cannot hold an archive")
}

func (a *Archive) write(ctx context.Context, name string, data []byte) error {
	put := a.bucket.Create
	if a.replace {
		put = a.bucket.Replace
	}
	if err := put(ctx, name, data); err != nil {
		return outage{fmt.Errorf("write %s to the archive: %w", name, err)}
	}
	if at := addressOf(name, data); at.kind == kindLeaves || at.kind == kindRounds {
		return a.checkNotPacked(ctx, at, data)
	}
	return nil
}

// put seals and stores an object from newObject. If the name is taken, the error matches fs.ErrExist.
func (a *Archive) put(ctx context.Context, name string, h header, object []byte) error {
	h.Network = a.network
	seal(object, h)
	return a.write(ctx, name, object)
}

// putFixed is put for an object whose name fixes its contents, so that it does not matter who wrote it.
func (a *Archive) putFixed(ctx context.Context, name string, h header, object []byte) error {
	err := a.put(ctx, name, h, object)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (a *Archive) read(ctx context.Context, name string, limit int) ([]byte, error) {
	return a.judged(ctx, name, func() ([]byte, error) { return a.bucket.Read(ctx, name, limit) })
}

func (a *Archive) readAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	return a.judged(ctx, name, func() ([]byte, error) { return a.bucket.ReadAt(ctx, name, offset, limit) })
}

// judged makes a read, and tells a problem of the object from an outage.
func (a *Archive) judged(ctx context.Context, name string, read func() ([]byte, error)) ([]byte, error) {
	data, err := read()
	err = a.judgeRead(ctx, name, err)
	for try := 1; a.patient && try < bucket.BadSectorAfter && bucket.IsUnreadable(err) && !errors.Is(err, errBadSector); try++ {
		time.Sleep(bucket.RereadAfter)
		data, err = read()
		err = a.judgeRead(ctx, name, err)
	}
	switch {
	case a.patient && name != labelName && errors.Is(err, errBadSector):
		return nil, &ObjectError{name, fmt.Errorf("%w: %s", ErrDamaged, err.Error())}
	case errors.Is(err, fs.ErrNotExist):
		return nil, &ObjectError{name, ErrMissing}
	case err != nil:
		return nil, outage{fmt.Errorf("read %s from the archive: %w", name, err)}
	}
	return data, nil
}

// address is an object's name, and what its header must therefore say.
type address struct {
	name  string
	kind  kind
	owner uint16
	first uint64
}

// addressOf returns the address of a sealed object.
func addressOf(name string, data []byte) address {
	h, _ := parseHeader(data) // a label has none, and so no kind
	if h.Kind == kindGap {
		h.Kind = kindLeaves
	}
	return address{name, h.Kind, h.Owner, h.First}
}

// object is what was read from an address.
type object struct {
	header
	name   string
	body   []byte
	packed bool // it took no request of its own
}

// blame names the object in an error.
func (o object) blame(err error) error {
	if err == nil {
		return nil
	}
	return &ObjectError{o.name, err}
}

// get reads an object, and checks that it is whole and in its place.
func (a *Archive) get(ctx context.Context, at address) (object, error) {
	o, err := a.getStart(ctx, at, maxObject)
	if err != nil {
		return o, err
	}
	return o, o.blame(o.checkBody(o.body))
}

// getStart reads the first bytes of an object, and checks its header alone.
func (a *Archive) getStart(ctx context.Context, at address, limit int) (object, error) {
	data, packed, err := a.readPackedOrLoose(ctx, at, limit)
	o := object{name: at.name, packed: packed}
	if err != nil {
		return o, err
	}
	return a.parse(o, at, data)
}

// parse gives an object its header and body, if the header is that of the address.
func (a *Archive) parse(o object, at address, data []byte) (_ object, err error) {
	o.header, err = parseHeader(data)
	rightKind := o.Kind == at.kind || o.Kind == kindGap && at.kind == kindLeaves
	switch {
	case err != nil:
	case o.Network != a.network:
		err = fmt.Errorf("%w: it is of network %s", ErrForeign, o.Network)
	case !rightKind || o.Owner != at.owner || o.First != at.first || o.Last < o.First || o.Last == Newest:
		err = fmt.Errorf("%w: it was written under another name", ErrForeign)
	default:
		o.body = data[headerSize:]
	}
	return o, o.blame(err)
}
