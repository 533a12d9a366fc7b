package tlsrevocation

import (
	"bytes"
	"context"
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// ExchangeUpdate applies the revocations of the repository's trust, and pushes those that only process has, as after a recovery.
// After an error the caller must repeat the call. A push that the repository refuses is only logged.
func ExchangeUpdate(ctx context.Context, process *daemon.Daemon, trust api.Trust, push func(context.Context, api.Trust) error) error {
	if err := process.Credentials.ApplyTrustUpdate(trust.TLSUpdate); err != nil {
		process.Logger.Warn("TLS trust update failed", "error", err)
	}
	if process.Credentials.IsDependent() { // The hosting process pushes once for all its CAs.
		return nil
	}
	merged, err := process.Credentials.MergeTrustUpdates(trust.TLSUpdate, process.Credentials.GetTrustUpdate())
	if err != nil || bytes.Equal(merged, trust.TLSUpdate) {
		return nil //nolint:nilerr // The process then has nothing that the repository would accept.
	}
	err = push(ctx, api.Trust{TLSUpdate: merged})
	if status := httpapi.GetStatus(err); status/100 == 4 && status != http.StatusTooEarly && status != http.StatusTooManyRequests {
		process.Logger.Warn("the repository refuses TLS revocations that it lacks", "error", err)
		return nil
	}
	return err
}
