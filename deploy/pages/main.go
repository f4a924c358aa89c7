// Pages mends the manual in a release's folder, which lacks the source and the journal.
// It turns each link to something that is not in the folder into plain text that says where to find it.
//
//	go run ./deploy/pages FOLDER
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"regexp"
	"strings"
)

// markup matches a block of code, a span of code, or a link. Only a link has groups: its text and its target.
var markup = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`|\\[((?:`[^`\n]*`|[^][`\n])*)\\]\\(([^()\\s]+)\\)")

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run ./deploy/pages FOLDER")
	}
	if err := unlinkMissing(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

// resolve returns the file and the anchor that a link on a page leads to. The file is empty if it is on the web.
func resolve(page, target string) (file, anchor string) {
	file, anchor, _ = strings.Cut(target, "#")
	switch {
	case strings.Contains(file, ":"):
		return "", ""
	case file == "":
		return page, anchor
	}
	return path.Join(path.Dir(page), file), anchor
}

func unlinkMissing(folder string) error {
	root, err := os.OpenRoot(folder)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(page string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		text, err := root.ReadFile(page)
		if err != nil {
			return err
		}
		return root.WriteFile(page, markup.ReplaceAllFunc(text, func(match []byte) []byte {
			link := markup.FindSubmatch(match)
			file, _ := resolve(page, string(link[2]))
			if _, err := root.Stat(file); err == nil || file == "" {
				return match
			}
			return fmt.Appendf(nil, "%s (`%s` in the source)", link[1], file)
		}), 0o644)
	})
}
