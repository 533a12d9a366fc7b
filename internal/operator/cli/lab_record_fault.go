package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/config"
)

func newLabRecordFaultCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "record-fault DIR {start|end} {crash|pause|partition} {NODE|host:HOST}...",
		Short: "Tell the audit about a fault that is applied from outside the lab",
		Long: "Tell the audit about a fault that is applied from outside the lab, such as a power loss.\n" +
			"Record the start before the fault. Record the end after it, on the same host and with the same nodes.",
		Args: cobra.MinimumNArgs(4),
		RunE: func(_ *cobra.Command, arguments []string) error {
			phase := arguments[1]
			faultType := arguments[2]
			selectors := arguments[3:]
			if phase != inventory.FaultStart && phase != inventory.FaultEnd {
				return config.InputErrorf("phase %q is not start or end", phase)
			}
			if !slices.Contains([]string{scenario.TypeCrash, scenario.TypePause, scenario.TypePartition}, faultType) {
				return config.InputErrorf("fault type %q is not crash, pause or partition", faultType)
			}
			m, err := inventory.Load(arguments[0])
			if err != nil {
				return err
			}
			slices.Sort(selectors)
			record := inventory.FaultRecord{
				ID: "external " + strings.Join(selectors, " "), Phase: phase, Type: faultType, Scope: scenario.ScopeAll, External: true,
			}
			for _, selector := range selectors {
				nodes := m.FilterNodes(func(node *inventory.Node) bool { return "host:"+node.Host == selector })
				if len(nodes) == 0 {
					nodes, err = m.SelectNodes(selector)
					if err != nil {
						return err
					}
				}
				for _, node := range nodes {
					record.Nodes = append(record.Nodes, node.ID)
				}
			}
			return m.AppendFault(record)
		},
	}
}
