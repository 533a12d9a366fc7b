package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/enrolment"
)

// printRevocationImpact prints the impact as the result of a dry run, and otherwise as progress.
// It fails only a dry run, since a revocation also covers a member whose certificate the directory lacks.
func printRevocationImpact(command *cobra.Command, federation *enrolment.Federation, asn uint32, isDryRun bool) error {
	member, err := federation.GetMember(asn)
	switch isMember := member.IsCertified(); {
	case !isMember && !isDryRun:
		return nil
	case err != nil:
		return err
	case !isMember:
		return config.InputErrorf("AS%d has no current certificate", asn)
	}
	impact := federation.DescribeRevocation(command.Context(), asn)
	text := strings.Join(describeRevocationImpact(impact), "\n")
	if !isDryRun {
		command.PrintErrln(text)
		return nil
	}
	return printResult(command, impact, func(output *textOutput) { output.addLine("%s", multiline(text)) })
}

// formatCountedList returns the number of items and the first few.
func formatCountedList[T any](items []T) string {
	const maxNamedCount = 8
	var names []string
	for _, item := range items[:min(len(items), maxNamedCount)] {
		names = append(names, fmt.Sprint(item))
	}
	if len(items) > maxNamedCount {
		names = append(names, "...")
	}
	if len(items) == 0 {
		return "0"
	}
	return fmt.Sprintf("%d (%s)", len(items), strings.Join(names, ", "))
}

func describeRevocationImpact(impact enrolment.RevocationImpact) []string {
	lines := []string{fmt.Sprintf("Revoking AS%d affects:", impact.ASN), "  AS numbers: " + formatCountedList(impact.ASNs)}
	if impact.LedgerError != "" {
		lines = append(lines, "  Signing routers and keys: unknown, because "+impact.LedgerError)
	} else {
		lines = append(lines, "  Signing routers: "+formatCountedList(impact.Routers)+". Every route through them becomes unsigned.",
			fmt.Sprintf("  Router keys: %d. They leave every view.", len(impact.Keys)))
	}
	return append(lines,
		"  Certified prefixes: "+formatCountedList(impact.Prefixes)+". They stay reachable, except where unsigned routes are rejected.",
		"  ROAs: the trust anchor publishes them until the member returns, or until 'federation end-origins'.")
}
