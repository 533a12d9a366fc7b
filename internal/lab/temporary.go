package lab

import (
	"context"
	"errors"
	"os"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/operator/progress"
)

// RunTemporary creates and starts a lab in a temporary directory, calls use, and stops the lab.
// It keeps the directory, for its logs, only after a failure that is not an interruption.
func RunTemporary(
	ctx context.Context, options InitOptions, upOptions UpOptions, reporter *progress.Reporter, use func(*inventory.Inventory) error,
) error {
	directory, err := os.MkdirTemp("", "pathseal-lab-")
	if err != nil {
		return err
	}
	var m *inventory.Inventory
	if executable := os.Getenv(supervisor.NodeExecutableVariable); executable != "" {
		m, err = initWithExecutable(ctx, executable, directory, options)
	} else {
		m, err = Init(ctx, directory, options, reporter)
	}
	if err == nil && !upOptions.Force {
		err = checkMemory(m, m.Nodes)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	instance, err := Up(ctx, m, upOptions, reporter)
	if err == nil {
		err = use(m)
		instance.Stop()
	}
	if err != nil && ctx.Err() == nil {
		reporter.Printf("The logs are in %s", directory)
		return err
	}
	return errors.Join(err, os.RemoveAll(directory))
}
