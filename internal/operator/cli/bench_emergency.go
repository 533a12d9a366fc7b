package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab/bench/storm"
	"pathseal.example/pathseal/internal/lab/inventory"
)

func newBenchEmergencyCommand() *cobra.Command {
	var options storm.EmergencyOptions
	const summary = "Time emergencies, and the rollover of all keys, on a started lab"
	command := newManifestCommand("emergency DIR", summary, func(command *cobra.Command, m *inventory.Inventory) error {
		result, err := storm.RunEmergency(command.Context(), m, options, newProgress(command))
		if err != nil {
			return err
		}
		return printAuditedResult(command, result, result.Passed, func(output *textOutput) { formatEmergencyResult(output, result) })
	})
	addTableFlags(command, &options.Fresh, &options.Profile)
	command.Flags().BoolVar(&options.WorstOnly, "worst-only", false, "time only the emergency on the worst key")
	return command
}

func formatEmergencyResult(output *textOutput, result *storm.EmergencyResult) {
	formatTables(output, result.Tables)
	output.addRow("ROLLOVER", "SLOWEST", "SECONDS", "RE-SIGN", "PURGE", "INCOMPLETE")
	addMeasurement := func(name string, m storm.Measurement) {
		if m.Seconds > 0 {
			output.addRow(name, m.Slowest.Router, fmt.Sprintf("%.2f", m.Seconds),
				fmt.Sprintf("%.2f", m.Slowest.ResignSeconds), fmt.Sprintf("%.2f", m.Slowest.PurgeSeconds), m.IncompleteCount)
		}
	}
	addMeasurement("emergency, worst key", result.Worst)
	addMeasurement("emergency, minor key", result.Minor)
	addMeasurement("all other keys", result.AllKeys)
	addMeasurement("emergency meanwhile", result.Meanwhile)
	output.addLine("")
	formatAuditReport(output, result.Audit)
}
