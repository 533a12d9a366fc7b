package archive

import (
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/node/api"
)

// The repository takes an operator's commit or a CA key rollover back only with the attestation of a replica whose credentials are
// valid then. So the archive gets new attestations after each change of the TLS revocations, and every attestationRenewalInterval.
const attestationRenewalInterval = time.Hour

// scheduleAttestationRenewal makes the next index complete if new attestations are due.
func (a *Archive) scheduleAttestationRenewal() {
	select {
	case <-a.trustChanged:
	default:
		if time.Since(a.attestedAt) < attestationRenewalInterval {
			return
		}
	}
	a.cursor, a.trustChanged, a.attestedAt = api.ArchiveCursor{}, a.options.WatchTrust(), time.Now()
}

// renewAttestations adopts those of listed. It keeps the others while the repository may lack their commits.
func (n *network) renewAttestations(listed api.NetworkIndex) {
	if len(listed.CommitAttestations) == 0 {
		return
	}
	if log := n.logs[listed.Log]; log != nil && log.GetHead() == listed.Head {
		clear(n.commitAttestations)
	}
	n.recordFrame(pointFrame{CommitAttestations: listed.CommitAttestations})
}

// attestingRepository pushes each operator's commit with its latest attestation, which the commit's hash does not cover.
type attestingRepository struct {
	logclient.Repository
	attestations map[authority.Hash][]byte
}

// PushLog implements logclient.Repository.
func (r attestingRepository) PushLog(ctx context.Context, push api.LogPush) (api.LogPushResult, error) {
	push.Commits = slices.Clone(push.Commits)
	for index, content := range slices.Backward(push.Commits) {
		commit, _, err := authority.DecodeCommit(content)
		if err != nil || commit.Operator == "" {
			break
		}
		if attestation, isFound := r.attestations[commit.Hash]; isFound {
			push.Commits[index] = slices.Concat(content[:len(content)-len(commit.Attestation)], attestation)
		}
	}
	return r.Repository.PushLog(ctx, push)
}
