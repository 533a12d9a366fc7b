package repo

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httputil"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// addRetiredKeys gives the member count keys that it has revoked in scheduled rollovers.
func (p *testPublisher) addRetiredKeys(t *testing.T, asn uint32, first, count int) {
	var entries []ledger.Entry
	for index := first; index < first+count; index++ {
		hash := sha256.Sum256(fmt.Append(nil, asn, index))
		entry := ledger.Entry{Member: asn, ASN: asn, Router: "r0", SKI: model.SKI(hash[:]), Cause: ledger.CauseScheduled, Imported: true}
		for _, entry.Kind = range []ledger.Kind{ledger.KindKeyRevoked, ledger.KindKeyWithdrawn} {
			entries = append(entries, entry)
		}
	}
	for chunk := range slices.Chunk(entries, api.MaxLedgerAppendCount) {
		requireAppended(t, p.client, chunk...)
	}
}

// countResponseBytes includes the header.
func (c *cluster) countResponseBytes(path string) int {
	request := testutil.Must(http.NewRequestWithContext(c.t.Context(), http.MethodGet, "https://"+c.getAddress(0)+path, nil))
	response := testutil.Must(c.newHTTPClient(0, identity.RoleCache).HTTP.Do(request))
	defer func() { _ = response.Body.Close() }()
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	return len(testutil.Must(httputil.DumpResponse(response, true)))
}

// measureRollover returns the bytes that a cache of this release and one of release 0.3.0 read for one rollover of member.
func (c *cluster) measureRollover(member *testPublisher) (byteCount, previousByteCount int) {
	old, next := member.certifyRouter("r1"), member.certifyRouter("r1")
	require.NoError(c.t, member.publishKeys(c.t, []routerKey{old}))
	c.readSummary(0)
	request := testutil.Must(http.NewRequestWithContext(c.t.Context(), http.MethodHead, "https://"+c.getAddress(0)+rrdp.PathUpdate, nil))
	response := testutil.Must(c.operator.HTTP.Do(request))
	require.NoError(c.t, response.Body.Close())
	position := c.requireMirrored(c.newMirror(0), member).Attestation.Position
	update := rrdp.PathUpdate + "?" + rrdp.Cursor{Position: position, HistoryHash: response.Header.Get(rrdp.HeaderHistoryHash)}.EncodeQuery()

	requireAppended(c.t.(*testing.T), member.client,
		ledger.Entry{Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: old.SKI, Cause: ledger.CauseScheduled, OccurredAt: time.Now()})
	require.NoError(c.t, member.publishKeys(c.t, []routerKey{next}, old))
	byteCount = c.countResponseBytes(update + "&" + rrdp.ParameterEndedOrigins + "=0")
	byteCount += c.countResponseBytes(revocation.PathRecords + "?cursor=" + response.Header.Get(rrdp.HeaderRevocationCursor))
	var batch json.RawMessage
	keys := revocation.BatchRequest{Keys: []model.KeyID{{ASN: firstASN, SKI: old.SKI}}}
	require.NoError(c.t, c.newHTTPClient(0, identity.RoleCache).Post(c.t.Context(), c.getAddress(0)+revocation.PathBatch, keys, &batch))
	return byteCount + len(batch), c.countResponseBytes(update + "&" + rrdp.ParameterNotices + "=0")
}

func TestBytesThatACacheReadsPerRolloverDoNotGrowWithTheHistory(t *testing.T) {
	asns := []uint32{firstASN, 64501, 64502, 64503, 64504, 64505, 64506, 64507}
	c, members := startCluster(t, asns...)
	var byteCounts []int
	keysPerMember := 0
	for _, addedCount := range []int{0, 100, 700} {
		for index := 1; index < len(asns); index++ {
			members[index].addRetiredKeys(t, asns[index], keysPerMember, addedCount)
		}
		keysPerMember += addedCount
		byteCount, previousByteCount := c.measureRollover(members[0])
		t.Logf("%d retired keys: %d bytes; a cache of release 0.3.0 reads %d", 7*keysPerMember, byteCount, previousByteCount)
		byteCounts = append(byteCounts, byteCount)
	}
	require.Less(t, slices.Max(byteCounts), byteCounts[0]+512, "only the member's own CRL grows")
}
