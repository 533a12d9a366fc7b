package ca

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestRestoreKeepsALaterKeyOfTheEnrolmentAndRefusesAnother(t *testing.T) {
	createCAFiles := func(keyLabel string) (*Config, *rpki.Certificate) {
		directory := t.TempDir()
		keyFile, certificateFile := filepath.Join(directory, KeyFileName), filepath.Join(directory, CertificateFileName)
		certificate := testutil.Must(rpki.IssueTrustAnchor(testutil.Must(CreateKeyFile(keyFile)), rpki.CATemplate{
			Validity: publisher.ComputeValidity(time.Now(), time.Hour), Resources: rpki.NewAllResources(), KeyLabel: keyLabel,
			RepositoryURI: publication.FormatPointURI("repo.example", 0), NotificationURI: "https://repo.example/notification.xml",
		}))
		require.NoError(t, WriteCertificate(certificateFile, certificate))
		return &Config{KeyFile: config.Path(keyFile), CertificateFile: config.Path(certificateFile)}, certificate
	}
	original, certificate := createCAFiles("")
	data := testutil.Must(EncodeBackup(original))

	rolledOver, _ := createCAFiles(rpki.NewKeyLabel(certificate))
	expected := testutil.Must(EncodeBackup(rolledOver))
	require.NoError(t, RestoreBackup(rolledOver, "backup", data))
	require.Equal(t, expected, testutil.Must(EncodeBackup(rolledOver)))

	other, _ := createCAFiles("")
	require.ErrorContains(t, RestoreBackup(other, "backup", data), "holds a different key")
}
