//go:build !unix

package bucket

func (folder) giveToOwner(string) {}
