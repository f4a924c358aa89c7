package bucket

import "testing"

type withInodes struct {
	Bucket
	free, total uint64
}

func (w withInodes) inodes() (free, total uint64, err error) { return w.free, w.total, nil }

func TestAFolderIsShortOfFilesDaysBeforeItRunsOut(t *testing.T) {
	for counts, want := range map[withInodes]bool{
		{free: 1e6, total: 6e6}: true, {free: 2e6, total: 6e6}: false, {free: 1e7, total: 1e9}: false, {}: false,
	} {
		if short, err := (bounded{counts, newHung()}).ShortOfFiles(t.Context()); short != want || err != nil {
			t.Errorf("%+v: %v, %v", counts, short, err)
		}
	}
}
