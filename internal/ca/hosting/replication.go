package hosting

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// runReplication gives the other hosting processes the members' files that they lack, until ctx ends.
func (h *host) runReplication(ctx context.Context) error {
	client := httpapi.NewClient(h.Daemon.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleHostedCA))
	defer client.Close()
	for succeededAt := time.Now(); len(h.Settings.HostedPeers) > 0; {
		var err error
		for _, address := range h.Settings.HostedPeers {
			err = errors.Join(err, h.updatePeer(ctx, client, address))
		}
		if err == nil {
			succeededAt = time.Now()
		}
		if err == nil || time.Since(succeededAt) > h.Settings.Cycle.Duration() {
			ca.SetErrorAlarm(h.Daemon.Alarms, alarmPeerOutdated, daemon.SeverityWarning, err)
		}
		select {
		case <-h.filesChanged:
		case <-time.After(h.getScanInterval()):
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (h *host) updatePeer(ctx context.Context, client *httpapi.Client, address string) (failure error) {
	sendRequest := func(send func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, ca.RecordTimeout)
		defer cancel()
		return send(ctx)
	}
	var members []api.HostedMember
	if err := sendRequest(func(ctx context.Context) error { return client.Get(ctx, address+api.PathHostedMembers, &members) }); err != nil {
		return fmt.Errorf("%s may lack members: %w", address, err)
	}
	known := map[uint32]api.HostedMember{}
	for _, member := range members {
		known[member.ASN] = member
	}
	for _, t := range h.listTenants() {
		own, other := t.describe(), known[t.asn]
		// A running CA changes its own files when it renews a certificate, issues one, or replaces its key.
		isModified := own.Version == other.Version && own.ModifiedAt.After(other.ModifiedAt) && h.term.Load().isGranted()
		isRepair := own.Version == other.Version && other.FileError != ""
		if own.FileError != "" || own.Version <= other.Version && !isModified && !isRepair {
			continue
		}
		files, err := h.exportFiles(t.asn)
		if err == nil {
			err = sendRequest(func(ctx context.Context) error { return client.Post(ctx, address+api.PathHostedMembers, files, nil) })
			if err != nil && httpapi.GetStatus(err) == 0 {
				return fmt.Errorf("%s may lack members: %w", address, err)
			}
		}
		if err != nil && failure == nil {
			failure = fmt.Errorf("%s lacks the files of AS%d: %w", address, t.asn, err)
		}
	}
	return failure
}
