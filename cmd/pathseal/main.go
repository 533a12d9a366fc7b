// Command pathseal runs every role of a BGPsec routing fabric, its operator
// commands and its lab.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"pathseal.example/pathseal/internal/operator/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	exitCode := cli.Execute(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}
