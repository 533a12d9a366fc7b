package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/operator/enrolment"
	"pathseal.example/pathseal/internal/router/policy"
)

// asnFlag is a non-zero AS number, with or without the "AS" prefix.
type asnFlag uint32

func (a *asnFlag) String() string { return strconv.FormatUint(uint64(*a), 10) }
func (a *asnFlag) Type() string   { return "ASN" }

func (a *asnFlag) Set(text string) error {
	asn, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(text), "AS"), 10, 32)
	if err != nil || asn == 0 {
		return errors.New("expected an AS number from 1 to 4294967295")
	}
	*a = asnFlag(asn)
	return nil
}

func addASNFlag(command *cobra.Command, asn *uint32) {
	command.Flags().Var((*asnFlag)(asn), "asn", "the member's AS number")
	requireFlags(command, "asn")
}

func addOutputFlag(command *cobra.Command, path *string, description string) {
	command.Flags().StringVarP(path, "output", "o", "", description)
	requireFlags(command, "output")
}

func newFederationCommand() *cobra.Command {
	return newGroupCommand("federation", "Found a federation and manage its members",
		newFederationInitCommand(), newFederationCertifyCommand(), newFederationRevokeCommand(), newReplaceTLSRootCommand(),
		newFederationRenewCommand(), newFederationHostCommand(), newFederationHostedCommand(), newFederationExportCommand(),
		newFederationReleaseCommand(),
		newFederationOriginsCommand(), newFederationEndOriginsCommand(),
		newFederationSubcommand("members DIR", "List the members' certificates", 1, listMembers))
}

func newFederationInitCommand() *cobra.Command {
	var addresses []string
	var keyStore string
	command := &cobra.Command{
		Use: "init DIR --repository HOST[:PORT],...", Short: "Create the trust anchor and the TLS root", Args: cobra.ExactArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory := arguments[0]
		if err := enrolment.CreateFederation(directory, addresses, keyStore); err != nil {
			return err
		}
		if enrolment.HasIPOrPort(addresses[0]) {
			printWarnings(command, "Routinator by default refuses a repository address with an IP address or a port; "+
				"use a DNS name and port 443 in production")
		}
		return printWrittenFiles(command, filepath.Join(directory, ca.KeyFileName), filepath.Join(directory, identity.AuthorityFileName),
			filepath.Join(directory, ca.CertificateFileName), filepath.Join(directory, ca.TALFileName), tlsauthority.GetTrustFile(directory))
	}
	command.Flags().StringSliceVar(&addresses, "repository", nil,
		"public `HOST[:PORT]` of the repository; certificates name the first one permanently")
	addKeyStoreFlag(command, &keyStore)
	requireFlags(command, "repository")
	return command
}

// newFederationSubcommand returns a command whose first argument is the federation's directory.
func newFederationSubcommand(
	usage, summary string, argumentCount int, run func(*cobra.Command, *enrolment.Federation, []string) error,
) *cobra.Command {
	return &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(argumentCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			federation, err := enrolment.OpenFederation(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			defer federation.Close()
			return run(command, federation, arguments)
		}}
}

// newFederationResponseCommand returns a command that answers a member's request.
func newFederationResponseCommand(
	name, summary string, answer func(*cobra.Command, *enrolment.Federation, enrolment.Exchange) error,
) *cobra.Command {
	var exchange enrolment.Exchange
	command := newFederationSubcommand(name+" DIR REQUEST_FILE --asn ASN --output FILE", summary, 2,
		func(command *cobra.Command, federation *enrolment.Federation, arguments []string) error {
			exchange.RequestPath = arguments[1]
			if err := answer(command, federation, exchange); err != nil {
				return err
			}
			if !federation.IsFounding() {
				return printWrittenFiles(command, exchange.ResponsePath)
			}
			return printResult(command, map[string]any{"files": []string{exchange.ResponsePath}, "queued": true}, func(output *textOutput) {
				output.addLine("AS%d is not certified yet: %s knows no repository, so the request is only queued.", exchange.ASN, arguments[0])
				output.addLine("Wrote %s, which takes effect once a trust anchor starts on that directory and finds no other decision about AS%d.",
					exchange.ResponsePath, exchange.ASN)
			})
		})
	addASNFlag(command, &exchange.ASN)
	addOutputFlag(command, &exchange.ResponsePath, "response `FILE` to send to the member")
	command.Flags().DurationVar(&exchange.Lifetime, "lifetime", 0,
		"validity of both certificates and of each renewal (default: 18 months, and five years for the TLS authority)")
	return command
}

func newFederationRenewCommand() *cobra.Command {
	return newFederationResponseCommand("renew", "Renew a member's certificates for the same resources",
		func(command *cobra.Command, federation *enrolment.Federation, exchange enrolment.Exchange) error {
			return federation.RenewMember(command.Context(), exchange)
		})
}

func newFederationCertifyCommand() *cobra.Command {
	var resources resourceFlags
	command := newFederationResponseCommand("certify", "Admit a member with its AS numbers and prefixes",
		func(command *cobra.Command, federation *enrolment.Federation, exchange enrolment.Exchange) error {
			return resources.certifyMember(command, federation, exchange.ASN, func(change enrolment.ResourceChange) error {
				return federation.CertifyMember(command.Context(), exchange, change)
			})
		})
	resources.addFlags(command)
	return command
}

// resourceFlags says what a member holds.
type resourceFlags struct {
	prefixTexts, asnTexts []string
	prefixPath            string
	replace               bool
}

func (r *resourceFlags) addFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&r.asnTexts, "additional-asn", nil,
		"a further `ASN` that the member holds; repeat it or separate by commas")
	command.Flags().StringSliceVar(&r.prefixTexts, "prefix", nil, "a `PREFIX` that the member holds; repeat it or separate by commas")
	command.Flags().StringVar(&r.prefixPath, "prefix-file", "", "`FILE` with one prefix per line")
	command.Flags().BoolVar(&r.replace, "replace", false,
		`replace an existing member's key, and each list of prefixes or additional ASNs that is given; "" is an empty list`)
}

// certifyMember passes the resources of member asn to certify, and then prints the warnings about them.
func (r *resourceFlags) certifyMember(
	command *cobra.Command, federation *enrolment.Federation, asn uint32, certify func(enrolment.ResourceChange) error,
) error {
	prefixes, prefixErr := collectPrefixes(r.prefixTexts, r.prefixPath)
	additionalASNs, asnErr := parseAdditionalASNs(r.asnTexts)
	member, memberErr := federation.GetMember(asn)
	if err := errors.Join(prefixErr, asnErr, memberErr); err != nil {
		return err
	}
	change := enrolment.ResourceChange{Prefixes: &prefixes, AdditionalASNs: &additionalASNs, MayReplace: r.replace}
	if r.replace && !command.Flags().Changed("prefix") && r.prefixPath == "" {
		change.Prefixes, prefixes = nil, member.Enrolment.Prefixes.Value
	}
	if r.replace && !command.Flags().Changed("additional-asn") {
		change.AdditionalASNs = nil
		additionalASNs = slices.DeleteFunc(slices.Clone(member.Enrolment.ASNs.Value), func(held uint32) bool { return held == asn })
		if len(additionalASNs) > 0 {
			command.PrintErrf("AS%d keeps its additional ASNs %v; --additional-asn \"\" removes them.\n", asn, additionalASNs)
		}
	}
	warnings := federation.ReviewResources(asn, prefixes, additionalASNs)
	if err := certify(change); err != nil {
		return err
	}
	printWarnings(command, warnings...)
	return nil
}

func printWarnings(command *cobra.Command, warnings ...string) {
	for _, warning := range warnings {
		command.PrintErrln("warning: " + warning)
	}
}

func parseAdditionalASNs(texts []string) ([]uint32, error) {
	asns := make([]uint32, len(texts))
	for index, text := range texts {
		if err := (*asnFlag)(&asns[index]).Set(text); err != nil {
			return nil, config.InputErrorf("--additional-asn %q: %w", text, err)
		}
	}
	return asns, nil
}

func collectPrefixes(prefixTexts []string, path string) (prefixes []netip.Prefix, err error) {
	addPrefixes := func(fields []string) error {
		for _, field := range fields {
			prefix, err := policy.ParsePrefix(field)
			if err != nil {
				return &config.InputError{Err: err}
			}
			prefixes = append(prefixes, prefix)
		}
		return nil
	}
	err = addPrefixes(prefixTexts)
	if err == nil && path != "" {
		err = config.ScanFields(path, addPrefixes)
	}
	return prefixes, err
}

func newFederationRevokeCommand() *cobra.Command {
	var asn uint32
	var timeout time.Duration
	var isDryRun bool
	var operator fleetOptions
	var justification api.Justification
	command := &cobra.Command{
		Use: "revoke DIR --asn ASN", Short: "Permanently revoke a member's CA, router keys and TLS credentials", Args: cobra.ExactArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		federation, err := enrolment.OpenFederation(command.Context(), arguments[0])
		// An invalid file must not stop a revocation, whose confirmation shows whether the trust anchor has read it.
		if errors.Is(err, enrolment.ErrUnknownMembersDirectory) {
			printWarnings(command, fmt.Sprintf("%v; if it is not %s, correct the file and repeat the command",
				err, filepath.Join(arguments[0], ca.MembersDirectoryName)))
		} else if err != nil {
			return err
		}
		defer federation.Close()
		if err := printRevocationImpact(command, federation, asn, isDryRun); err != nil || isDryRun {
			return err
		}
		if err := federation.RevokeMember(command.Context(), asn, justification); errors.Is(err, keystore.ErrUnavailable) {
			return revokeWithoutKeyStore(command, federation, asn, operator, err)
		} else if err != nil {
			return err
		}
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		if !federation.WaitForRevocation(ctx, asn) {
			status := "committed, and is published once a trust anchor is active; if the TLS root has been replaced, " +
				"that needs the current " + identity.AuthorityFileName
			if cause := federation.GetConnectError(); cause != nil {
				status = fmt.Sprintf("queued on %s, and spares any enrolment that this directory does not know, so repeat the command: %v",
					arguments[0], cause)
			}
			return fmt.Errorf("the revocation of AS%d is not confirmed after %s: it is %s",
				asn, min(timeout, time.Since(startedAt).Round(time.Millisecond)), status)
		}
		return printMessage(command,
			"Revoked AS%d. The repository has acknowledged the revocation of its certificates and TLS credentials.", asn)
	}
	addASNFlag(command, &asn)
	addAcknowledgementFlag(command, &timeout)
	addJustificationFlags(command, &justification)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only show the routers, keys and prefixes that the revocation affects")
	command.Flags().StringVar(&operator.credentialsDirectory, "credentials", "",
		"`DIR` of a federation operator, used only if the key store is unavailable (default $PATHSEAL_CREDENTIALS, or ~/.config/pathseal)")
	return command
}

// revokeWithoutKeyStore always returns an error, because at most the router keys are revoked. storeErr is the failure of the key store.
func revokeWithoutKeyStore(
	command *cobra.Command, federation *enrolment.Federation, asn uint32, operator fleetOptions, storeErr error,
) error {
	err := federation.RevokeInLedger(command.Context(), asn, func() (*identity.Credentials, error) {
		_ = operator.applyDefaults() // Only the list of servers can fail, which is not used.
		credentials, err := identity.Load(identity.NewFiles(operator.credentialsDirectory))
		if err != nil || !credentials.Identity().IsFederation() || credentials.Identity().Role != identity.RoleOperator {
			return nil, errors.Join(errors.New("--credentials must name those of a federation operator"), err)
		}
		return credentials, nil
	})
	if err != nil {
		return fmt.Errorf("the revocation of AS%d is only queued, because %w\nits router keys are not revoked yet: %w", asn, storeErr, err)
	}
	return fmt.Errorf("the router keys of AS%d are revoked, and it can certify no other; "+
		"a trust anchor revokes its certificates and TLS credentials once it can sign: %w", asn, storeErr)
}

func newReplaceTLSRootCommand() *cobra.Command {
	var isStart, isFinish, isForced bool
	command := newFederationSubcommand("replace-tls-root DIR [--start | --finish]", "Start, follow or finish a replacement of the TLS root", 1,
		func(command *cobra.Command, federation *enrolment.Federation, _ []string) error {
			if isStart && isFinish {
				return config.InputErrorf("--start excludes --finish")
			} else if isFinish {
				retireRoot := federation.RetireTLSRoot
				if isForced {
					retireRoot = federation.ForceTLSRootRetirement
				}
				if err := retireRoot(command.Context()); err != nil {
					return err
				}
				return printMessage(command,
					"Recorded the retirement of the old TLS root. The running trust anchor distributes it. Take a new backup.")
			} else if isForced {
				return config.InputErrorf("--force needs --finish")
			}
			if hasFinished, err := federation.HasFinishedTLSRootReplacement(); err != nil {
				return err
			} else if hasFinished && !isStart {
				return config.InputErrorf("the last replacement of the TLS root is finished, and nothing was changed; --start begins another")
			}
			remaining, err := federation.ReplaceTLSRoot(command.Context())
			if err != nil {
				return err
			}
			return printResult(command, map[string][]string{"remaining": append([]string{}, remaining...)}, func(output *textOutput) {
				output.addLine("The new TLS root issues all certificates; take a new backup. %d holders must be renewed before --finish.",
					len(remaining))
				for _, holder := range remaining {
					output.addLine("  %s", holder)
				}
			})
		})
	command.Flags().BoolVar(&isStart, "start", false, "begin a replacement also after an earlier one has finished")
	command.Flags().BoolVar(&isFinish, "finish", false, "retire the old root, and with it all credentials that have not been issued again")
	command.Flags().BoolVar(&isForced, "force", false, "with --finish: also cut off the members' nodes and operators that have the old root")
	return command
}

func listMembers(command *cobra.Command, federation *enrolment.Federation, _ []string) error {
	if cause := federation.GetConnectError(); cause != nil {
		printWarnings(command, fmt.Sprintf("this is the directory's copy of the members, which may be outdated: %v", cause))
	}
	members, err := federation.ListMembers(command.Context())
	return printRows(command, members, err, func(output *textOutput) {
		output.addRow("ASN", "CA KEY", "EXPIRES", "REVOKED", "HELD ASNS")
		for _, member := range members {
			revoked := formatYesNo(member.Revoked)
			if member.RevocationPending {
				revoked = "pending"
			}
			output.addRow(member.ASN, member.SKI, formatRelativeTime(member.ExpiresAt), revoked,
				strings.Trim(fmt.Sprint(member.ASNs), "[]"))
		}
	})
}
