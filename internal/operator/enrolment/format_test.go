package enrolment

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
)

func TestEnrolmentDocumentsOfTheFirstReleaseAreAccepted(t *testing.T) {
	applicant := t.TempDir() + "/"
	require.NoError(t, os.CopyFS(applicant, os.DirFS("testdata/v0.1.0/applicant")))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC))) // The response's certificates are valid then.
		require.NoError(t, InstallResponse(applicant, applicant+"response.json"))
		require.FileExists(t, applicant+ca.CertificateFileName)
		require.NoError(t, certifyMember(t, enrolMember(t), 64510, applicant+"request.json", "applicant.json"))
	})
}
