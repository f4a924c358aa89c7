// Package bucket stores objects that are written once, in a folder or on S3.
//
// Both kinds promise the same three things:
//   - An object appears whole or not at all, and is durable once Create returns.
//   - Of several writers that create one name, exactly one succeeds.
//   - Read and List see every object whose Create has returned.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// Label names the object that says whose a bucket is.
const Label = "archive.json"

// Pack names the object that has copies of its folder's others, so that those can be deleted.
const Pack = "pack"

// Bucket is a place for objects. Names are slash-separated. It is safe for concurrent use.
type Bucket interface {
	// Create stores an object. If the name is taken, the error matches fs.ErrExist.
	// A bucket's first object must be its Label.
	Create(ctx context.Context, name string, data []byte) error
	// Replace stores an object whether or not the name is taken. It is for mending.
	Replace(ctx context.Context, name string, data []byte) error
	// Read returns an object, or its first limit bytes. If there is none, the
	// error matches fs.ErrNotExist.
	Read(ctx context.Context, name string, limit int) ([]byte, error)
	// ReadAt is Read, from an offset on.
	ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error)
	// List returns what lies directly in a folder, which need not exist, in order of name.
	// If it misses an object that is deleted meanwhile, it has any of a later name that was created before that.
	List(ctx context.Context, folder string) ([]Entry, error)
}

// Deleter is a bucket whose objects can be deleted.
type Deleter interface {
	Bucket
	// Delete removes those of some objects of one folder that exist.
	Delete(ctx context.Context, folder string, names []string) error
}

// Entry is an object or a folder.
type Entry struct {
	Name string // within its folder
	Size int64  // of an object
}

func byName(a, b Entry) int { return strings.Compare(a.Name, b.Name) }

const s3Scheme = "s3://"

// maxPlace bounds a place, which every roster repeats.
const maxPlace = 1024

// IsFolder tells the two kinds of place apart.
func IsFolder(place string) bool { return !strings.Contains(place, "://") }

// Clean checks a place as a person gave it, and returns a form that means the
// same in any working directory.
func Clean(place string) (string, error) {
	switch {
	case place == "":
		return "", errors.New("the archive's place is empty")
	case len(place) > maxPlace:
		return "", fmt.Errorf("the archive's place is longer than %d bytes", maxPlace)
	case IsFolder(place):
		return filepath.Abs(place)
	}
	_, err := parseS3(place)
	return place, err
}

// Within returns the place of a folder inside another place. Whoever can use that one can use this.
func Within(place, folder string) string {
	where, options := splitPlace(place)
	return where + "/" + folder + options
}

// Around undoes Within. If the place is no such folder, it returns the same place.
func Around(place, folder string) (outer string, within bool) {
	where, options := splitPlace(place)
	if where, within = strings.CutSuffix(where, "/"+folder); !within {
		return place, false
	}
	return where + options, true
}

func splitPlace(place string) (where, options string) {
	if i := strings.Index(place, "?"); i >= 0 && !IsFolder(place) {
		place, options = place[:i], place[i:]
	}
	return strings.TrimSuffix(place, "/"), options
}

// Open returns the bucket at a place: a folder, or an s3:// URL. It does no I/O.
func Open(place string) (Bucket, error) {
	if IsFolder(place) {
		return bounded{folder(place), hungAt(place)}, nil
	}
	b, err := openS3(place)
	return bounded{b, hungAt(place)}, err
}

// OpenDeleter is Open for a prune.
func OpenDeleter(place string) (Deleter, error) {
	b, err := Open(place)
	return boundedDeleter{b.(bounded)}, err
}
