package router

import (
	"context"
	"fmt"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/router/signer"
)

// saveKeyStore saves the signer's changes after each of requests, so that the sender never waits for the disk.
func (r *router) saveKeyStore(ctx context.Context, requests <-chan struct{}) {
	var writer durable.TimeoutWriter
	for {
		select {
		case <-ctx.Done():
			return
		case <-requests:
		}
		err := writer.RunWrite(signer.StoreFileName, r.signing.signer.SaveChanges)
		r.daemon.Alarms.Set(err != nil, alarmKeyStoreFailed, daemon.SeverityWarning,
			fmt.Sprint("signing keys can be neither stored nor erased: ", err))
	}
}
