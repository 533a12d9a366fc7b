package cli

import (
	"errors"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/enrolment"
)

func newBackupKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup-key FILE", Short: "Create a key for encrypted backups and print its recipient", Args: cobra.ExactArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		recipient, err := enrolment.CreateBackupKey(arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, map[string]string{"recipient": recipient}, func(output *textOutput) { output.addLine("%s", recipient) })
	}
	return command
}

func newBackupCommand() *cobra.Command {
	var recipientTexts []string
	command := newCAFileCommand("backup BACKUP_DIR", "Copy the CA's keys, certificates, configuration and history", 1,
		func(configPath string, arguments []string) (string, error) {
			recipients, err := enrolment.ParseRecipients(recipientTexts)
			if err != nil {
				return "", err
			}
			message := "Encrypted backup written."
			if len(recipients) == 0 {
				message = "Backup written. It holds unencrypted private keys; --recipient encrypts a backup."
			}
			return message, enrolment.BackUpCA(configPath, arguments[0], recipients...)
		})
	command.Flags().StringArrayVar(&recipientTexts, "recipient", nil, "encrypt to this public age `KEY`; repeat it for several holders")
	return command
}

func newRestoreCommand() *cobra.Command {
	var identityPath string
	command := newCAFileCommand("restore BACKUP_DIR", "Recreate the CA's missing files from a backup", 1,
		func(configPath string, arguments []string) (string, error) {
			identities, err := enrolment.ReadIdentities(identityPath)
			if err != nil {
				return "", err
			}
			if err := enrolment.RestoreCA(configPath, arguments[0], identities...); err != nil {
				return "", err
			}
			message := "Restored. The CA learns of later revocations from the ledger; repeat any later change of the configuration."
			if err := checkCAConfig(configPath); isMissingCredentialsError(configPath, err) {
				message += "\nThe backup has no TLS credentials for the CA: issue them with 'pathseal tls issue' before starting it."
			} else if err != nil {
				message += "\nCorrect this before starting it: " + err.Error()
			}
			return message, nil
		})
	command.Flags().StringVar(&identityPath, "identity", "", "`FILE` with the private age key of an encrypted backup")
	return command
}

// isMissingCredentialsError reports whether checkErr is about a TLS file of a CA that has no certificate yet, as after 'federation export'.
func isMissingCredentialsError(configPath string, checkErr error) bool {
	settings, err := ca.LoadConfig(configPath)
	if err != nil || !errors.Is(checkErr, fs.ErrNotExist) {
		return false
	}
	_, certificateErr := os.Stat(settings.TLS.CertFile.String())
	_, loadErr := identity.Load(settings.TLS)
	return errors.Is(certificateErr, fs.ErrNotExist) && loadErr != nil && loadErr.Error() == checkErr.Error()
}
