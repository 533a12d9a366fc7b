package publisher

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

func TestASPAIsReusedUntilItChangesOrNearsItsExpiry(t *testing.T) {
	p := createConnected(t)
	publishRecords := func(records ...aspa.Record) {
		p.SetDesired(&Desired{ASPAs: records, Acknowledge: func(context.Context, model.Position) {}})
		p.RequestReadBack()
		_, err := p.synchronizePoint(t.Context(), func(context.Context, ReadBack) error { return nil })
		require.NoError(t, err)
		require.Equal(t, records, p.validatePoint(t).ASPAs.GetRecords())
	}
	first, second := aspa.NewRecord(64500, []uint32{1}), aspa.NewRecord(64500, []uint32{1, 2})
	publishRecords(first)
	publishRecords(first)
	require.EqualValues(t, 1, p.GetStatus().PublicationCount)
	published := p.point.Load().objects[formatASPAName(first)]

	renewed := objectSet{}
	require.NoError(t, p.addASPAs(renewed, []aspa.Record{first}, time.Now().Add(roaLifetime-roaRenewalMargin)))
	require.True(t, renewed[formatASPAName(first)].certificate.NotAfter.After(published.certificate.NotAfter))

	ignorePartial := func(context.Context, model.Position, []string) {}
	partial := p.omitNewCertificates(&Desired{ASPAs: []aspa.Record{second}, AcknowledgePartial: ignorePartial})
	require.Empty(t, partial.ASPAs, "a quota that refuses an ASPA must not delay a revocation")

	publishRecords(second)
	require.True(t, p.state.Revocations.HasCertificate(published.certificate))
	publishRecords()
}
