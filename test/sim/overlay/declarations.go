package overlay

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strings"
)

// Package finds declarations by name, so that an edit outlives changes to their text.
type Package struct {
	Name  string
	files []sourceFile
}

type sourceFile struct {
	path, text string
	syntax     *ast.File
}

func (f sourceFile) between(from, to token.Pos) string {
	return f.text[from-f.syntax.FileStart : to-f.syntax.FileStart]
}

// Parse reads the package in a folder of the module, without its tests.
func Parse(root, folder string) (*Package, error) {
	entries, err := os.ReadDir(filepath.Join(root, folder))
	if err != nil {
		return nil, err
	}
	p := new(Package)
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			continue
		}
		text, err := os.ReadFile(filepath.Join(root, path))
		if err != nil {
			return nil, err
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		p.Name, p.files = syntax.Name.Name, append(p.files, sourceFile{path, string(text), syntax})
	}
	return p, nil
}

// Constant gives a constant a new value, in which %s stands for the old one.
// A line that declares several goes by the first name, and all of them change.
func (p *Package) Constant(name, format string) (Edit, error) {
	for _, f := range p.files {
		for node := range ast.Preorder(f.syntax) {
			spec, ok := node.(*ast.ValueSpec)
			if !ok || spec.Names[0].Name != name || spec.Values == nil {
				continue
			}
			var values []string
			for _, value := range spec.Values {
				values = append(values, strings.ReplaceAll(format, "%s", f.between(value.Pos(), value.End())))
			}
			return Edit{f.path, f.between(spec.Pos(), spec.End()), f.between(spec.Pos(), spec.Values[0].Pos()) + strings.Join(values, ", ")}, nil
		}
	}
	return Edit{}, fmt.Errorf("package %s has no constant %s", p.Name, name)
}

// Prepend puts statements at the start of the function whose declaration begins with head.
func (p *Package) Prepend(head, statements string) (Edit, error) {
	for _, f := range p.files {
		for _, declaration := range f.syntax.Decls {
			function, ok := declaration.(*ast.FuncDecl)
			if !ok || function.Body == nil {
				continue
			}
			if old := f.between(function.Pos(), function.Body.Lbrace+1); strings.HasPrefix(old, head) {
				return Edit{f.path, old, old + statements + ";"}, nil
			}
		}
	}
	return Edit{}, fmt.Errorf("package %s has no %s", p.Name, head)
}
