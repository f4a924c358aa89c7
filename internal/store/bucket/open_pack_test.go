package bucket

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenAPacksDamagedIndexIsReportedOrRewritten(t *testing.T) {
	known.Skip(t)
	s := newShelf(t, 4)
	s.must(s.pack())
	path := s.path("runs/" + packName)
	data, err := os.ReadFile(path)
	s.must(err)
	data[bytes.Index(data, []byte("PK\x01\x02"))] ^= 1
	s.must(os.WriteFile(path, data, 0o600))
	reported := errors.Join(s.check(), s.pack())
	data, err = os.ReadFile(path)
	s.must(err)
	if _, err := zip.NewReader(bytes.NewReader(data), int64(len(data))); err != nil && reported == nil {
		t.Errorf("the pack was read and packed again without a word, and does not unzip: %v", err)
	}
}

// A folder in the pack's place opens, and fails every read.
func TestOpenAnUnreadablePacksObjectsCanBeMended(t *testing.T) {
	known.Skip(t)
	s := newShelf(t, 4)
	path := s.path("runs/" + packName)
	s.must(errors.Join(s.pack(), os.Remove(path), os.Mkdir(path, 0o700)))
	for name, data := range s.want {
		if err := s.Replace(t.Context(), "runs/"+name, []byte(data)); err != nil {
			t.Errorf("mending %s: %v", name, err)
		}
	}
	s.must(s.check())
}
