package repo

import (
	"crypto"
	"net/http"
	"testing"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/publication"
)

type (
	testLog    = logclient.Log[logtest.Values]
	testView   = logclient.View[logtest.Values]
	testChange = logclient.Change[logtest.Values]
)

func (c testCA) getLogID() authority.ID {
	_, asn, _ := publication.ParsePointURI(c.Certificate.RepositoryURI)
	if asn == 0 {
		return authority.ID{}
	}
	return authority.ID{ASN: asn, Enrolment: c.Certificate.GetEnrolmentSKI()}
}

// openLog returns the log of c for a new host without a disk.
func (c testCA) openLog(client *publication.Client) *testLog {
	return testutil.Must(logclient.Open(logclient.Options[logtest.Values]{
		ID: c.getLogID(), Fold: logtest.Fold{}, Repository: client, Cycle: model.Cycle(testCycle),
		GetSigner: func() crypto.Signer { return c.Key }, IsTrustedKey: func(ski model.SKI) bool { return ski == c.Certificate.SKI },
	}))
}

// attemptCommit seeds log if it is empty, and returns the first answer of a serving cluster.
func attemptCommit(t testing.TB, log *testLog, change testChange) (err error) {
	t.Helper()
	testutil.WaitForSuccess(t, testTimeout, func() error {
		_, err = log.Commit(t.Context(), func(view testView) (testChange, error) {
			if change.Seed = nil; view.Revision == 0 {
				change.Seed = &logtest.Values{}
			}
			return change, nil
		})
		if httpapi.GetStatus(err) == http.StatusServiceUnavailable {
			return err
		}
		return nil
	})
	return err
}

func synchronizeLog(t testing.TB, log *testLog) (view testView) {
	t.Helper()
	testutil.WaitForSuccess(t, testTimeout, func() (err error) {
		view, err = log.Synchronize(t.Context())
		return err
	})
	return view
}

func setValue(name, value string) testChange {
	return testChange{Events: []authority.Event{logtest.NewEvent(name, value)}, WithoutLease: true}
}

func newLogWrite(commit *authority.Commit, key crypto.Signer) publication.LogWrite {
	return publication.LogWrite{Log: commit.Log, Head: commit.Previous, Commit: testutil.Must(commit.Encode(key)).Content, WithoutLease: true}
}
