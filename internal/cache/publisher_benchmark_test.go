package cache

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// The size of the continental preset. A record lasts for two further rollovers of its router.
const (
	benchmarkMemberCount = 1566
	keysPerMember        = 5
	roasPerMember        = 20
	benchmarkRecordCount = 7200
)

func (c *testCA) listChanges() (changes []publication.Change) {
	for name, content := range c.files {
		changes = append(changes, publication.Change{URI: c.Certificate.RepositoryURI + name, Content: content})
	}
	return changes
}

// newLargeMember returns a member whose CA key is that of all others.
func newLargeMember(anchor *testCA, asn uint32) *testCA {
	keys, validity := getTestKeys(), createValidity(testLifetime)
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(asn >> 8), byte(asn), 0}), 24)
	certificate := testutil.Must(anchor.IssueCACertificate(&keys[2].PublicKey, rpki.CATemplate{
		Validity: validity, Resources: rpki.NewResources([]uint32{asn}, []netip.Prefix{prefix}),
		RepositoryURI: fmt.Sprintf("%sas%d/", testBaseURI, asn), NotificationURI: testNotificationURI}))
	uri := fmt.Sprintf("%s%x.cer", anchor.Certificate.RepositoryURI, rand.Uint64())
	member := &testCA{Issuer: rpki.Issuer{Key: keys[2], Certificate: certificate, CertificateURI: uri}, files: map[string][]byte{}}
	for index := range uint32(roasPerMember) {
		name := fmt.Sprint(index, rpki.ROAExtension)
		member.files[name] = testutil.Must(member.IssueROA(name, index, []rpki.ROAPrefix{{Prefix: prefix}},
			rpki.ObjectTemplate{Key: keys[0], Validity: validity}))
	}
	for range keysPerMember {
		member.addRouterKey()
	}
	return member.reissueManifest(testLifetime)
}

func newRetiredRecord() *revocation.Record {
	return &revocation.Record{
		KeyID: model.KeyID{ASN: 1 + rand.Uint32N(benchmarkMemberCount), SKI: model.SKI([]byte(fmt.Sprintf("%020d", rand.Uint64())))},
		Cause: revocation.CauseScheduled, RevokedAt: time.Now().Add(-rand.N(60 * 24 * time.Hour)), ExpiresAt: time.Now().Add(time.Hour),
	}
}

// BenchmarkApplyOnePublication measures what one member's new key and one record cost a cache.
func BenchmarkApplyOnePublication(b *testing.B) {
	certificate := testutil.Must(rpki.IssueTrustAnchor(getTestKeys()[1], rpki.CATemplate{Validity: createValidity(testLifetime),
		Resources: rpki.NewAllResources(), RepositoryURI: testBaseURI + "ta/", NotificationURI: testNotificationURI}))
	anchor := &testCA{
		Issuer: rpki.Issuer{Key: getTestKeys()[1], Certificate: certificate, CertificateURI: testBaseURI + "ta.cer"}, files: map[string][]byte{},
	}
	members := make([]*testCA, benchmarkMemberCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range members {
		group.Go(func() error { members[index] = newLargeMember(anchor, uint32(index+1)); return nil })
	}
	_ = group.Wait()
	update := &rrdp.Update{Trust: &api.Trust{TrustAnchor: certificate.Raw}, Notices: &ledger.Notices{}}
	for _, member := range members {
		anchor.files[member.CertificateURI[len(certificate.RepositoryURI):]] = member.Certificate.Raw
		update.Changes = append(update.Changes, member.listChanges()...)
	}
	update.Changes = slices.Concat(update.Changes, anchor.reissueManifest(testLifetime).listChanges())
	records := make([]*revocation.Record, benchmarkRecordCount)
	for index := range records {
		records[index] = newRetiredRecord()
	}
	log := revocation.NewLog(records)
	p := newPublisher(rpki.NewTAL(certificate, "https://127.0.0.1/ta.cer"), rtr.NewServer(rtr.ServerOptions{Cycle: testCycle}),
		func() *revocation.Log { return log }, daemon.NewAlarms(slog.New(slog.DiscardHandler)), testCycle)
	applyUpdate := func(expectedKeyCount int) {
		if err := p.applyUpdate(update); err != nil || len(p.server.GetData().Keys) != expectedKeyCount {
			b.Fatalf("the update failed with %v and the problems %v", err, p.result.Problems)
		}
	}
	keyCount := benchmarkMemberCount * keysPerMember
	applyUpdate(keyCount)
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		member := members[keyCount%len(members)]
		member.addRouterKey()
		keyCount++
		update.Changes = member.reissueManifest(testLifetime).listChanges()
		log, _ = log.AppendRecords([]*revocation.Record{newRetiredRecord()})
		b.StartTimer()
		applyUpdate(keyCount)
	}
}
