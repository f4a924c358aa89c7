package promises

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"strings"
)

// ReadFiles reads histories side by side. A name ending in .gz is decompressed.
func (c *Checker) ReadFiles(paths ...string) error {
	return inParallel(len(paths), func(i int) error {
		if err := c.readFile(paths[i]); err != nil {
			return fmt.Errorf("%s: %w", paths[i], err)
		}
		return nil
	})
}

func (c *Checker) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var history io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		history, err = gzip.NewReader(file)
		if err != nil {
			return err
		}
	}
	return c.Read(history)
}
