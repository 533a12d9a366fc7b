// Command referencegen writes docs/settings.md, docs/commands.md and docs/alarms.md from the code.
// Each page starts with the file of the same name in this directory.
package main

//go:generate go run . ../..

import (
	"embed"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
)

//go:embed *.md
var introductions embed.FS

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: referencegen REPOSITORY_DIRECTORY")
	}
	if err := writePages(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func writePages(repositoryDirectory string) error {
	files, err := parseSources(filepath.Join(repositoryDirectory, "internal"))
	if err != nil {
		return err
	}
	for name, addBody := range map[string]func(*page, []sourceFile){
		"settings.md": addSettings, "commands.md": addCommands, "alarms.md": addAlarms,
	} {
		var output page
		introduction, err := introductions.ReadFile(name)
		fmt.Fprintf(&output.text, "<!-- Generated from the code by `go generate ./tools/...`. Do not edit. -->\n\n%s", introduction)
		addBody(&output, files)
		if err := errors.Join(append(output.errors, err)...); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := os.WriteFile(filepath.Join(repositoryDirectory, "docs", name), []byte(output.text.String()), 0o644); err != nil {
			return err
		}
	}
	return nil
}
