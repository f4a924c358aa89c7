//go:build !unix

package sudo

import (
	"errors"
	"io/fs"
	"os"
)

// There is no root here, so none of these is called.

func openFile(string, int, fs.FileMode) (*os.File, error) { return nil, errors.ErrUnsupported }
func mkdir(string, fs.FileMode, bool, []string) error     { return errors.ErrUnsupported }
func rename(_, _ string) error                            { return errors.ErrUnsupported }
func link(_, _ string) error                              { return errors.ErrUnsupported }
func remove(string, func(*os.Root, string) error) error   { return errors.ErrUnsupported }
func checkLeadsTo(_, _ string) error                      { return errors.ErrUnsupported }
func share(string, fs.FileMode) error                     { return errors.ErrUnsupported }
