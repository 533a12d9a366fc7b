package lab

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
)

// initWithExecutable lets another release create the lab of a preset, because it may not read the files of this one.
func initWithExecutable(ctx context.Context, executable, directory string, options InitOptions) (*inventory.Inventory, error) {
	if err := options.validateSettings(); err != nil {
		return nil, err
	}
	arguments := []string{
		"lab", "init", directory, "--preset", options.Preset, "--cycle", options.Cycle.String(), fmt.Sprint("--seed=", options.Seed),
		fmt.Sprint("--push=", options.Push), fmt.Sprint("--direct=", options.Direct),
	}
	if options.PrefixCount != 0 {
		arguments = append(arguments, fmt.Sprint("--prefixes=", options.PrefixCount))
	}
	if options.Scale != nil {
		arguments = append(arguments, fmt.Sprint("--scale=", *options.Scale))
	}
	if options.BFD {
		arguments = append(arguments, "--bfd")
	}
	if options.ROAs != nil {
		arguments = append(arguments, fmt.Sprint("--roas=", *options.ROAs))
	}
	help, err := exec.CommandContext(ctx, executable, "lab", "init", "--help").Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", executable, err)
	}
	if options.SignatureFormat != model.FormatBGPsec || bytes.Contains(help, []byte("--signature-format")) {
		arguments = append(arguments, "--signature-format", string(options.SignatureFormat),
			fmt.Sprint("--max-set-size=", options.MaxSetSize))
	}
	if bytes.Contains(help, []byte("--batch-signatures")) {
		arguments = append(arguments, fmt.Sprint("--batch-signatures=", options.BatchSignatures))
	}
	if output, err := exec.CommandContext(ctx, executable, arguments...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s lab init: %w: %s", executable, err, bytes.TrimSpace(output))
	}
	return inventory.Load(directory)
}
