package member

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// failingRepository fails the next read after it has called duringRead.
type failingRepository struct {
	*logtest.Repository
	duringRead func()
}

func (r *failingRepository) ReadLog(ctx context.Context, read api.LogRead) (api.LogPage, error) {
	if duringRead := r.duringRead; duringRead != nil {
		r.duringRead = nil
		duringRead()
		return api.LogPage{}, errors.New("no replica answered")
	}
	return r.Repository.ReadLog(ctx, read)
}

// The other read can be a long-poll whose answer a partition has delayed.
func TestAnswerToAnotherReadDoesNotSynchronizeTheState(t *testing.T) {
	repository := &failingRepository{Repository: logtest.NewRepository()}
	h := &hostLog{Log: testutil.Must(logclient.Open(logclient.Options[memberlog.State]{
		Fold: memberlog.Fold{}, Repository: repository, IsTrustedKey: func(model.SKI) bool { return true },
	}))}
	repository.duringRead = func() { testutil.Must(h.Synchronize(t.Context())) }
	require.ErrorContains(t, h.synchronizeState(t.Context()), "no replica answered")
	require.NoError(t, h.synchronizeState(t.Context()))
}
