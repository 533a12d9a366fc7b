//go:build interop

package interop

import (
	"context"
	"encoding/base64"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// countAnchorFiles returns the number of files with the given extension in the trust anchor's publication point.
func countAnchorFiles(snapshot *rrdp.Document, extension string) (count int) {
	for _, change := range snapshot.Changes {
		if strings.Contains(change.URI, "/repo/ta/") && path.Ext(change.URI) == extension {
			count++
		}
	}
	return count
}

func TestValidatorsAcceptTheTrustAnchorsPreparedKey(t *testing.T) {
	g := startGuideFederation(t)
	replay := startRepositoryReplay(t, g.Shell)
	preparedCount := 0
	replay.replaySerials(t, func() { g.Run(endorseAnchorScript) }, func(snapshot *rrdp.Document) {
		g.checkValidators(t, newStandardValidators(g.workspace, fmt.Sprint("serial", snapshot.Serial), replay.source), g.records)
		// The new key has a manifest, and only the two members have certificates.
		if countAnchorFiles(snapshot, rpki.ManifestExtension) == 2 && countAnchorFiles(snapshot, rpki.CertificateExtension) == 2 {
			preparedCount++
		}
	})
	require.Positive(t, preparedCount)
}

func TestValidatorsKeepARevokedMembersOriginsAtEverySerial(t *testing.T) {
	g := startGuideFederation(t)
	replay := startRepositoryReplay(t, g.Shell)
	withoutKeys := slices.DeleteFunc(slices.Clone(g.records), func(record string) bool {
		return isKeyRecord(record) && strings.Contains(record, " AS64501 ")
	})
	replay.replaySerials(t, func() { g.Run("pathseal federation revoke federation --asn 64501") }, func(snapshot *rrdp.Document) {
		expected := g.records
		if countAnchorFiles(snapshot, rpki.CertificateExtension) == 1 {
			expected = withoutKeys
		}
		g.checkValidators(t, newStandardValidators(g.workspace, fmt.Sprint("serial", snapshot.Serial), replay.source), expected)
	})
	g.Run("as_federation ca rollover trust-anchor --staging 0s --wait; as_federation ca rollover trust-anchor --finish --wait")
	g.checkValidators(t, newStandardValidators(g.workspace, "next-anchor-key", g.source), withoutKeys)
	g.Run("as_federation federation end-origins --asn 64501")
	withoutOrigins := slices.DeleteFunc(withoutKeys, func(record string) bool { return strings.HasPrefix(record, "AS64501,") })
	g.checkValidators(t, newStandardValidators(g.workspace, "ended", g.source), withoutOrigins)
}

func TestStandardCachesDropAKeyThatTheFederationRevoked(t *testing.T) {
	g := startGuideFederation(t)
	revokedIndex := slices.IndexFunc(g.records, func(record string) bool {
		return isKeyRecord(record) && strings.Contains(record, " AS64501 ")
	})
	revokedSKI := strings.Fields(g.records[revokedIndex])[1]
	g.Run(`kill -STOP "$(cat as64501/ca.pid)"; as_federation key revoke ` + revokedSKI + ` --as-federation`)
	// The validators that have a cache apply the delta whose only news is the notice, which they cannot see.
	g.checkValidators(t, g.first, g.records)
	require.Regexp(t, `downloading \d+ deltas`, g.first.diagnostics)
	require.NotRegexp(t, `snapshot|fallback`, g.first.diagnostics)
	validators := newStandardValidators(g.workspace, "validators", g.source)
	g.checkValidators(t, validators, g.records)
	expected := slices.Delete(slices.Clone(g.records), revokedIndex, revokedIndex+1)
	checkCache := func(t *testing.T, port string) {
		testutil.WaitForSuccess(t, testTimeout, func() error { return checkRecords(fetchRecords(t, port), expected) })
	}

	t.Run("StayRTR", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		command := g.createCommand(ctx, programStayRTR, "-cache", validators.joinPath("output/json"),
			"-slurm", "https://"+guideRepositoryHost+api.PathPaddedSLURM, "-bind", "127.0.0.1:"+stayRTRPort, "-metrics.addr", "")
		command.Env = append(command.Env, "https_proxy="+g.source.proxyURL, "SSL_CERT_FILE="+g.source.rootPath)
		defer g.superviseCommand(ctx, cancel, "stayrtr", command)()
		checkCache(t, stayRTRPort)
	})
	t.Run("FORT", func(t *testing.T) {
		// This checks that FORT accepts the file, which it parses strictly. Only its ROA payloads are compared.
		content := string(startRepositoryReplay(t, g.Shell).fetchFile(t, api.PathSLURM))
		var ski model.SKI
		require.NoError(t, ski.UnmarshalText([]byte(revokedSKI)))
		require.Contains(t, content, `"`+base64.RawURLEncoding.EncodeToString(ski[:])+`"`)
		records := validators.runFORT(t, "--slurm="+g.writeFile("federation.slurm", content))
		require.NoError(t, checkRecords(records, slices.DeleteFunc(expected, isKeyRecord)))
	})
}
