package ca_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestRecoveredCertificateWithRevokedSerialDoesNotEndStagedKey(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.federation.GetAuthority(testASN).Save(filepath.Dir(f.memberSettings.KeyFile.String())))
	var rollover api.CARollover
	require.NoError(t, f.postRequest(api.PathCARollover, api.CARolloverRequest{StagingSeconds: new(3600.0)}, &rollover))
	f.waitUntil("the new key is staged", func() bool { return queryMember[api.CARollover](f, api.PathCARollover).Phase == api.CAPhaseStage })
	f.member.stopDaemon()
	backup := t.TempDir()
	f.replica.stopDaemon()
	require.NoError(t, os.CopyFS(backup, os.DirFS(f.replica.getDataDirectory())))
	f.replica.startDaemon()

	// The renewal revokes the serials of both certificates in the backup.
	renewed := testutil.Must(ca.ParseCertificatePEM(testutil.Must(f.anchor.RenewMember(f.createMemberRequest(), testASN))))
	client := f.newAnchorClient()
	isRenewalPublished := func() bool {
		point, err := client.ReadPoint(t.Context(), nil)
		uri := publication.FormatPointURI(f.host, 0) + ca.FormatCertificateName(renewed)
		return err == nil && string(point.Objects[uri]) == string(renewed.Raw)
	}
	f.waitUntil("the renewal is published", isRenewalPublished)
	f.anchorProcess.stopDaemon()
	f.replica.replaceDisk(backup)
	require.NoError(t, repo.Recover(f.replica.settings.(*repo.Config), nil))
	f.replica.startDaemon()
	// A repeated read-back could follow the trust anchor's first periodic read of the rollovers.
	f.waitUntil("the new epoch is served", func() bool {
		_, err := client.ReadPoint(t.Context(), nil)
		return err == nil
	})
	f.anchorProcess.startDaemon()
	f.waitUntil("the renewal is published in the new epoch", isRenewalPublished)

	member := testutil.Must(client.UpdateLedgerCopy(t.Context(), publication.LedgerCopy{}, 0)).State.GetMember(testASN)
	require.False(t, member.IsCAKeyEnded(rollover.NewSKI, member.EnrolmentSKI), "the staged key has ended")
	require.False(t, member.IsCAKeyEnded(renewed.SKI, member.EnrolmentSKI), "the current key has ended")
}
