package cli

import (
	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	var format lab.FormatOptions
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a small fabric, roll two keys under churn, forge a path, and audit the result",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := demo.Run(command.Context(), format, newProgress(command))
			if err != nil {
				return err
			}
			return printAuditReport(command, report)
		},
	}
	addFormatFlags(command, &format, "packed, bgpsec or mixed")
	return command
}
