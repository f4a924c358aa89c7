package disk

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
)

func createWithoutLinks(path, text string) error {
	return writePath(path, "."+rand.Text()+TempSuffix, 0o600, renameByClaim, writing(text, nil))
}

func TestOneOfRacingWritersGetsANameWithoutLinks(t *testing.T) {
	for range 200 {
		path := filepath.Join(t.TempDir(), "seed")
		var results [8]error
		var drafts [len(results)]string
		var writers sync.WaitGroup
		for i := range drafts {
			drafts[i] = path + strconv.Itoa(i)
			if err := os.WriteFile(drafts[i], []byte(strconv.Itoa(i)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		for i, draft := range drafts {
			writers.Go(func() { results[i] = renameByClaim(draft, path) })
		}
		writers.Wait()
		winner := "none"
		for i, err := range results {
			if _ = os.Remove(drafts[i]); err == nil && winner == "none" {
				winner = strconv.Itoa(i)
			} else if !errors.Is(err, fs.ErrExist) {
				t.Fatalf("the writers got %v", results)
			}
		}
		wantAlone(t, path, winner)
	}
}

func TestAClaimOfAWriterThatCrashedIsFinished(t *testing.T) {
	for left, want := range map[string]string{"the first's": "the first's", "": "the second's"} {
		path := filepath.Join(t.TempDir(), "seed")
		err := os.Mkdir(path+claimSuffix, 0o700)
		if left != "" {
			err = errors.Join(err, os.WriteFile(filepath.Join(path+claimSuffix, "draft"), []byte(left), 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := createWithoutLinks(path, "the second's"); (err == nil) != (left == "") || err != nil && !errors.Is(err, fs.ErrExist) {
			t.Errorf("after %q it gave %v", left, err)
		}
		wantAlone(t, path, want)
	}
}
