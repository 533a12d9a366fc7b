package compliance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

func TestRevocationOfUnrecordedEnrolmentHasOneRow(t *testing.T) {
	const asn = 64520
	now := time.Now().UTC()
	ordering := ledger.Entry{Kind: ledger.KindMemberRevoked, Member: asn, ID: "1", Time: now, OccurredAt: now.Add(-time.Minute)}
	revocation, later := ordering, ordering
	revocation.ID, revocation.EnrolmentSKI = "", model.SKI{1}
	later.ID, later.OccurredAt = "2", now
	state := new(ledger.State).ApplyEntries(ordering, revocation)
	summary := &ledger.Summary{StartedAt: now.Add(-time.Hour), Time: now}
	require.Len(t, listMemberRevocations(state.GetMember(asn), nil, summary), 1)
	require.Len(t, listMemberRevocations(state.ApplyEntries(later).GetMember(asn), nil, summary), 2)
}
