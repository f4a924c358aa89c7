package disk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAReadOnlyDiskIsReadWithoutWriting(t *testing.T) {
	dir := t.TempDir()
	cell, _, err := OpenCell(OS(dir), "cell", 16)
	if err != nil || cell.Store([]byte("value")) != nil || cell.Close() != nil || os.Chmod(filepath.Join(dir, "cell"), 0o400) != nil {
		t.Fatal("cannot make the cell:", err)
	}
	if got := InspectCell(ReadOnlyOS(dir), "cell", func(_ string, err error) { t.Error(err) }); string(got) != "value" {
		t.Errorf("it holds %q", got)
	}
	file, err := ReadOnlyOS(dir).Open("cell")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte{1}, 0); err == nil { // root may open any file for writing
		t.Error("it was opened for writing")
	}
}
