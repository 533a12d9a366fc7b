package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca/member"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newRolloverEnrolCommand() *cobra.Command {
	var certificatePath string
	const summary = "Certify the next key of an external router from a PKCS #10 request"
	command := newFleetCommand("enrol ROUTER REQUEST_FILE", summary, cobra.ExactArgs(2),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			request, err := config.ReadText(arguments[1], api.MaxKeyRequestBytes)
			if err != nil {
				return err
			}
			// The check precedes the request, so a file that holds a private key is never sent.
			if _, err := member.ParseRouterRequest(string(request)); err != nil {
				return config.NewFileError(arguments[1], err)
			}
			authority, err := daemons.FindRouterCA(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			var key api.EnrolledKey
			name, _ := fleet.SplitRouterName(arguments[0])
			enrolment := api.KeyEnrolment{Router: name, Request: string(request)}
			err = authority.Post(command.Context(), api.PathKeyEnrol, enrolment, &key)
			if err == nil && certificatePath != "" {
				err = durable.WriteFile(certificatePath, []byte(key.Certificate), 0o644)
			}
			if err != nil {
				return err
			}
			return printResult(command, key, func(output *textOutput) {
				output.addLine("Published key %s of %s. Do not switch to it before 'rollover status' says so.", key.SKI, key.Router)
			})
		})
	command.Flags().StringVar(&certificatePath, "certificate", "", "write the router certificate to `FILE`, in PEM")
	return command
}

func confirmSwitch(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	ski, err := parseSKI(arguments[1])
	if err != nil {
		return err
	}
	authority, err := daemons.FindRouterCA(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	var key api.Key
	name, _ := fleet.SplitRouterName(arguments[0])
	confirmation := api.SwitchConfirmation{Router: name, SKI: ski}
	if err := authority.Post(command.Context(), api.PathKeyConfirm, confirmation, &key); err != nil {
		return err
	}
	return printResult(command, key,
		func(output *textOutput) { output.addLine("Recorded that %s signs with key %s.", key.Router, key.SKI) })
}

func parseSKI(text string) (ski model.SKI, err error) {
	// OpenSSL and rpki-client print an SKI with colons.
	if err := ski.UnmarshalText([]byte(strings.ReplaceAll(text, ":", ""))); err != nil {
		return ski, &config.InputError{Err: err}
	}
	return ski, nil
}
