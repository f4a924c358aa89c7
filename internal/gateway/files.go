package gateway

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
)

// watchedFile is a small file that an operator may replace while the gateway runs.
type watchedFile struct {
	path string
	info fs.FileInfo // nil while the file is missing
	data []byte
}

// refresh reads the file if it has changed, and reports whether it has.
func (f *watchedFile) refresh() (changed bool, err error) {
	info, err := os.Stat(f.path)
	if err != nil {
		if f.info == nil && errors.Is(err, fs.ErrNotExist) {
			return false, nil
		}
		f.info, f.data = nil, nil
		return false, err
	}
	if f.info != nil && os.SameFile(f.info, info) && f.info.ModTime().Equal(info.ModTime()) && f.info.Size() == info.Size() {
		return false, nil
	}
	data, err := os.ReadFile(f.path)
	if err != nil {
		f.info, f.data = nil, nil
		return false, err
	}
	changed = f.data == nil || !bytes.Equal(data, f.data)
	f.info, f.data = info, data
	return changed, nil
}

// keyPair is the certificate that clients see.
type keyPair struct {
	certFile, keyFile watchedFile
	current           atomic.Pointer[tls.Certificate]
}

func newKeyPair(certPath, keyPath string) (*keyPair, error) {
	k := &keyPair{certFile: watchedFile{path: certPath}, keyFile: watchedFile{path: keyPath}}
	if err := k.reload(); err != nil {
		return nil, err
	}
	if k.current.Load() == nil {
		return nil, fmt.Errorf("the TLS certificate %q and key %q do not exist", certPath, keyPath)
	}
	return k, nil
}

func (k *keyPair) reload() error {
	newCert, certErr := k.certFile.refresh()
	newKey, keyErr := k.keyFile.refresh()
	if err := errors.Join(certErr, keyErr); err != nil || (!newCert && !newKey) {
		return err
	}
	certificate, err := tls.X509KeyPair(k.certFile.data, k.keyFile.data)
	if err != nil {
		return fmt.Errorf("TLS certificate %q and key %q: %w", k.certFile.path, k.keyFile.path, err)
	}
	k.current.Store(&certificate)
	return nil
}

func (k *keyPair) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return k.current.Load(), nil
}
