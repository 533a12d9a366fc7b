package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
)

type sourceFile struct {
	// directory is relative to internal/.
	directory string
	syntax    *ast.File
}

// parseSources parses the Go files below root, except tests.
func parseSources(root string) (files []sourceFile, err error) {
	err = filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		directory, err := filepath.Rel(root, filepath.Dir(path))
		files = append(files, sourceFile{directory, syntax})
		return err
	})
	return files, err
}

// getFirstParagraph returns the part of a comment that is for users. Later paragraphs are for developers.
func getFirstParagraph(comment *ast.CommentGroup) string {
	paragraph, _, _ := strings.Cut(comment.Text(), "\n\n")
	return joinLines(paragraph)
}
