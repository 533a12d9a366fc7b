package cli

import (
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/operator/dashboard"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newDashboardCommand() *cobra.Command {
	var listenAddress string
	command := newFleetCommand("dashboard", "Serve the read-only web dashboard", cobra.NoArgs,
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			if err := daemon.ValidateAddress("--listen", listenAddress); err != nil {
				return &config.InputError{Err: err}
			}
			listener, err := host.Listen(command.Context(), listenAddress)
			if err != nil {
				return err
			}
			defer func() { _ = listener.Close() }()
			isLoopback := listener.Addr().(*net.TCPAddr).IP.IsLoopback()
			if !isLoopback {
				newProgress(command).Printf("warning: the dashboard has no authentication, and %s is not a loopback address",
					listener.Addr())
			}
			url := "http://" + listener.Addr().String() + "/"
			err = printResult(command, map[string]string{"url": url}, func(output *textOutput) {
				output.addLine("Dashboard at %s (Ctrl-C stops it)", url)
			})
			if err != nil {
				return err
			}
			handler := dashboard.NewHandler(dashboard.NewFleetSource(daemons), isLoopback)
			return httpapi.Serve(command.Context(), listener, handler, slog.Default())
		})
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:8179", "`HOST:PORT` of the web server")
	return command
}
