package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/operator/enrolment"
)

func addKeyStoreFlag(command *cobra.Command, uri *string) {
	command.Flags().StringVar(uri, "key-store", "",
		"make the keys in the store at `URI`: pkcs11:token=LABEL?socket=PATH&pin-source=FILE, or tpm:PATH")
}

func newKeyStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "key-store DIR [URI]", Short: "Check where an authority's keys are, or name the store for its future keys",
		Args: cobra.RangeArgs(1, 2),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory := arguments[0]
		if len(arguments) == 2 {
			if err := enrolment.SetKeyStore(command.Context(), directory, arguments[1]); err != nil {
				return err
			}
		}
		locations, err := enrolment.CheckKeys(directory)
		if err != nil {
			return err
		}
		return printResult(command, locations, func(output *textOutput) {
			output.addLine("CA key:            %s", cmp.Or(locations.CAKey, "file"))
			output.addLine("TLS authority key: %s", cmp.Or(locations.TLSKey, "file"))
			output.addLine("New keys:          %s", cmp.Or(locations.NewKeys, "file"))
		})
	}
	return command
}
