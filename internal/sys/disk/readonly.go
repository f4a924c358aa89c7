package disk

import "keelstone.example/keelstone/internal/sys/sudo"

// ReadOnlyOS is OS for reading a disk that may refuse every write. It opens files
// only to read them, and its syncs do nothing.
func ReadOnlyOS(root string) FS { return withFaults(readOnlyFS{osFS(root)}) }

type readOnlyFS struct{ osFS }

func (r readOnlyFS) Open(name string) (File, error) {
	f, err := sudo.Open(r.in(name))
	if err != nil {
		return nil, err
	}
	return readOnlyFile{osFile{f}}, nil
}

func (readOnlyFS) SyncDir(string) error { return nil }

type readOnlyFile struct{ osFile }

func (readOnlyFile) Sync() error { return nil }
