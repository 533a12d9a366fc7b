package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const internalPrefix = "pathseal.example/pathseal/internal/"

// layers lists the directories of internal/. A package may import its own layer and later ones.
// A directory with a slash stands for its subdirectories.
var layers = []string{
	"lab", "operator", "router", "ca", "cache", "repo", "report", "bgp", "authority/", "revocation/", "rpki", "node", "authority",
	"revocation", "ledger", "crypto", "model", "base",
}

func TestImportsPointDownTheLayers(t *testing.T) {
	getLayerIndex := func(path string) int {
		layer, _, isSubdirectory := strings.Cut(strings.TrimPrefix(path, internalPrefix), "/")
		if isSubdirectory && slices.Contains(layers, layer+"/") {
			layer += "/"
		}
		require.Contains(t, layers, layer)
		return slices.Index(layers, layer)
	}
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, internalPrefix+"...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		if paths[0] == internalPrefix+"operator/cli" { // It has the commands that run the lab.
			continue
		}
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, internalPrefix) {
				assert.LessOrEqual(t, getLayerIndex(paths[0]), getLayerIndex(imported), "%s imports %s", paths[0], imported)
			}
		}
	}
}
