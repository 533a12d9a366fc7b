package cli

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newROACommand() *cobra.Command {
	return newGroupCommand("roa", "Authorize the origins of a member's prefixes",
		newROAChangeCommand("add", "Add a ROA for each prefix", true),
		newROAChangeCommand("remove", "Remove the ROAs of each prefix, or those that the flags select", false),
		newROAListCommand())
}

// roaRow is a payload of one member.
type roaRow struct {
	Member uint32 `json:"member"`
	api.ROA
}

func printROAs(command *cobra.Command, authority *fleet.Endpoint, payloads []api.ROA) error {
	rows := make([]roaRow, len(payloads))
	for index, payload := range payloads {
		rows[index] = roaRow{authority.GetIdentity().ASN, payload}
	}
	return printResult(command, rows, func(output *textOutput) {
		output.addRow("PREFIX", "MAX LENGTH", "ORIGIN", "IN FILE", "CERTIFIED")
		for _, row := range rows {
			output.addRow(row.Prefix, row.MaxLength, "AS"+strconv.FormatUint(uint64(row.ASN), 10), formatYesNo(row.Configured),
				formatYesNo(!row.Uncovered))
		}
	})
}

func newROAListCommand() *cobra.Command {
	return newMemberCACommand("list", "List the member's ROAs", cobra.NoArgs,
		func(command *cobra.Command, authority *fleet.Endpoint, _ []string) error {
			var payloads []api.ROA
			if err := authority.Get(command.Context(), api.PathROAs, &payloads); err != nil {
				return err
			}
			return printROAs(command, authority, payloads)
		})
}

func newROAChangeCommand(name, summary string, isAddition bool) *cobra.Command {
	var options roaOptions
	command := newMemberCACommand(name+" PREFIX...", summary, cobra.ArbitraryArgs,
		func(command *cobra.Command, authority *fleet.Endpoint, arguments []string) error {
			selectors, err := options.buildSelectors(arguments, authority.GetIdentity().ASN)
			if err != nil {
				return err
			}
			change := api.ROAChange{Remove: selectors}
			if isAddition {
				change = api.ROAChange{Add: selectors}
			}
			var payloads []api.ROA
			if err := authority.Post(command.Context(), api.PathROAs, change, &payloads); err != nil {
				return err
			}
			for _, payload := range payloads {
				if payload.Configured && !isAddition {
					printWarnings(command, "the CA's file still lists "+payload.Prefix.String()+": delete it there and reload, to end config_differs")
					break
				}
			}
			return printROAs(command, authority, payloads)
		})
	command.Flags().IntVar(&options.maxLength, "max-length", 0, "the longest authorized prefix `LENGTH`")
	command.Flags().StringVar(&options.origin, "origin", "", "the origin `ASN`, if it is not the member's; 0 authorizes none")
	command.Flags().StringVar(&options.path, "file", "", "`FILE` with one PREFIX [MAX_LENGTH [ORIGIN_ASN]] per line")
	return command
}

type roaOptions struct {
	maxLength    int
	origin, path string
}

func (o roaOptions) buildSelectors(prefixTexts []string, member uint32) (selectors []api.ROASelector, err error) {
	if len(prefixTexts) == 0 && (o.path == "" || o.maxLength != 0 || o.origin != "") {
		return nil, config.InputErrorf("expected at least one PREFIX, or only --file")
	}
	selector := api.ROASelector{MaxLength: o.maxLength}
	if o.origin != "" {
		asn, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(o.origin), "AS"), 10, 32)
		if err != nil {
			return nil, config.InputErrorf("--origin %q is not an AS number from 0 to 4294967295", o.origin)
		}
		selector.ASN = new(uint32(asn))
	}
	for _, text := range prefixTexts {
		if selector.Prefix, err = fleet.ParsePrefix(text); err != nil {
			return nil, err
		}
		selectors = append(selectors, selector)
	}
	if o.path == "" {
		return selectors, nil
	}
	payloads, err := ca.ReadROAFile(o.path, member)
	for _, payload := range payloads {
		selectors = append(selectors, api.ROASelector{Prefix: payload.Prefix, MaxLength: int(payload.MaxLength), ASN: &payload.ASN})
	}
	return selectors, err
}

// newMemberCACommand returns an operator command for the active CA of one member.
func newMemberCACommand(
	usage, summary string, checkArguments cobra.PositionalArgs, run func(*cobra.Command, *fleet.Endpoint, []string) error,
) *cobra.Command {
	var asn uint32
	command := newFleetCommand(usage, summary, checkArguments, func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
		authority, err := daemons.FindMemberCA(command.Context(), asn)
		if err != nil {
			return err
		}
		return run(command, authority, arguments)
	})
	command.Flags().Var((*asnFlag)(&asn), "asn", "the member's AS number (default: that of the credentials)")
	return command
}
