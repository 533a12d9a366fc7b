package anchor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/rpki"
)

func TestCertificateFromAWrongClockIsNotPublishedAndCanBeReplaced(t *testing.T) {
	const asn = 64500
	s := newSimulation(t, 0, map[string]int{})
	first := s.enrolMember(asn, s.active)
	s.runDaemon(0)
	renewWithLead := func(lead time.Duration) *rpki.Certificate {
		s.advanceTime()
		return s.certifyKey(asn, first.SKI, "", &simulatedHost{directory: s.active.directory, clockOffset: lead})
	}
	premature := renewWithLead(29 * day)
	s.runDaemon(0)
	require.Same(t, first, s.findPublished(first.SKI))

	s.published[ca.FormatCertificateName(premature)] = premature // An earlier release published it.
	s.members = nil
	corrected := renewWithLead(s.active.clockOffset)
	s.runDaemon(0)
	require.Same(t, corrected, s.findPublished(first.SKI))
}
