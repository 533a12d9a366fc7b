package cache

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"log/slog"
	"maps"
	"math/big"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const (
	testCycle           = 10 * time.Minute
	testLifetime        = 48 * time.Hour
	testBaseURI         = "rsync://127.0.0.1/repo/"
	testNotificationURI = "https://127.0.0.1/notification.xml"
)

// getTestKeys returns the key of the signed objects, that of the trust anchor and those of two members.
var getTestKeys = sync.OnceValue(func() (keys [4]*rsa.PrivateKey) {
	for index := range keys {
		keys[index] = testutil.Must(rpki.GenerateKey())
	}
	return keys
})

func createValidity(lifetime time.Duration) rpki.Validity {
	return rpki.Validity{NotBefore: time.Now(), NotAfter: time.Now().Add(lifetime)}
}

// testCA is a CA with the files of its publication point.
type testCA struct {
	rpki.Issuer
	files          map[string][]byte
	manifestNumber int64
}

func (c *testCA) addRouterKey() model.SKI {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	certificate := testutil.Must(c.IssueRouterCertificate(&key.PublicKey,
		rpki.RouterTemplate{Validity: createValidity(testLifetime), ASN: c.Certificate.Resources.ListASNs(1)[0], RouterID: 1}))
	c.files[rpki.FormatFileName(certificate.SKI, rpki.CertificateExtension)] = certificate.Raw
	return certificate.SKI
}

func (c *testCA) removeRouterKey(ski model.SKI) {
	delete(c.files, rpki.FormatFileName(ski, rpki.CertificateExtension))
}

func (c *testCA) reissueManifest(lifetime time.Duration) *testCA {
	c.manifestNumber++
	number := big.NewInt(c.manifestNumber)
	validity := createValidity(lifetime)
	c.files[c.GetCRLName()] = testutil.Must(c.IssueCRL(number, validity, nil))
	c.files[c.GetManifestName()] = testutil.Must(c.IssueManifest(number, c.files,
		rpki.ObjectTemplate{Key: getTestKeys()[0], Validity: validity}))
	return c
}

// memoryRepository implements repository without sockets, so that tests run on simulated time.
type memoryRepository struct {
	trustAnchor []byte

	mutex           sync.Mutex
	objects, mirror map[string][]byte
	position        model.Position
	notices         *ledger.Notices
	changed         chan struct{}
	syncDelay       time.Duration
	syncError       error
	syncTimes       []time.Time
	// readAge makes reads old, because clock.Now does not follow simulated time.
	readAge time.Duration
	// omittedURI is an object that the current replica fails to serve.
	omittedURI string
}

func (r *memoryRepository) publishPoint(authority *testCA) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pointURI := authority.Certificate.RepositoryURI
	maps.DeleteFunc(r.objects, func(uri string, _ []byte) bool { return strings.HasPrefix(uri, pointURI) })
	for name, content := range authority.files {
		r.objects[pointURI+name] = content
	}
	r.advanceSerial()
}

func (r *memoryRepository) advanceSerial() {
	r.position.Serial++
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *memoryRepository) setSyncFault(delay time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.syncDelay, r.syncError = delay, err
}

// takeSyncTimes returns the start times of the Sync calls since its previous call.
func (r *memoryRepository) takeSyncTimes() (times []time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	times = r.syncTimes
	r.syncTimes = nil
	return times
}

func (r *memoryRepository) Sync(ctx context.Context) (*rrdp.Update, error) {
	r.mutex.Lock()
	defer clock.Sleep(ctx, r.syncDelay)
	defer r.mutex.Unlock()
	r.syncTimes = append(r.syncTimes, time.Now())
	if r.syncError != nil {
		return nil, r.syncError
	}
	served := maps.Clone(r.objects)
	delete(served, r.omittedURI)
	changes := publication.DiffObjects(r.mirror, served)
	r.mirror = served
	return &rrdp.Update{Changes: changes, Attestation: model.Attestation{Position: r.position}, ReadAt: clock.Now() - r.readAge,
		Trust: &api.Trust{TrustAnchor: r.trustAnchor}, Notices: r.notices}, nil
}

func (r *memoryRepository) setNotices(notices ledger.Notices) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.notices = &notices
	r.advanceSerial()
}

func (r *memoryRepository) setOmittedURI(uri string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.omittedURI = uri
}

func (r *memoryRepository) AllowRecentRead() {}

func (r *memoryRepository) RequestSnapshot() { r.setOmittedURI("") }

func (r *memoryRepository) WaitForChange(ctx context.Context, after model.Position) error {
	r.mutex.Lock()
	position, changed := r.position, r.changed
	r.mutex.Unlock()
	if position == after {
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return ctx.Err()
}

// cacheFixture is a cache over a federation whose members, AS 1 and AS 2, have one key and one ROA each.
type cacheFixture struct {
	*memoryRepository
	*fetcher
	t       *testing.T
	anchor  *testCA
	members [2]*testCA
	keys    [2]model.SKI
	records *revocationStore
}

func runWithFixture(t *testing.T, test func(*testing.T, *cacheFixture)) {
	keys := getTestKeys()
	synctest.Test(t, func(t *testing.T) {
		certificate := testutil.Must(rpki.IssueTrustAnchor(keys[1], rpki.CATemplate{Validity: createValidity(testLifetime),
			Resources: rpki.NewAllResources(), RepositoryURI: testBaseURI + "ta/", NotificationURI: testNotificationURI}))
		f := &cacheFixture{
			t:                t,
			memoryRepository: &memoryRepository{trustAnchor: certificate.Raw, objects: map[string][]byte{}, changed: make(chan struct{})},
			anchor: &testCA{Issuer: rpki.Issuer{Key: keys[1], Certificate: certificate, CertificateURI: testBaseURI + "ta.cer"},
				files: map[string][]byte{}},
		}
		f.setNotices(ledger.Notices{})
		for index := range f.members {
			f.members[index] = f.addMember(uint32(index+1), keys[index+2])
			f.keys[index] = f.members[index].addRouterKey()
			f.publishPoint(f.members[index].reissueManifest(testLifetime))
		}
		f.publishPoint(f.anchor.reissueManifest(testLifetime))
		tal := rpki.NewTAL(certificate, "https://127.0.0.1/ta.cer")
		f.records = testutil.Must(openRevocationStore(filepath.Join(t.TempDir(), revocationFileName)))
		output := newPublisher(tal, rtr.NewServer(rtr.ServerOptions{Cycle: testCycle}), f.records.GetLog,
			daemon.NewAlarms(slog.New(slog.DiscardHandler)), testCycle)
		f.fetcher = newFetcher(f.memoryRepository, output, testCycle)
		test(t, f)
	})
}

func (f *cacheFixture) addMember(asn uint32, key *rsa.PrivateKey) *testCA {
	prefix := netip.MustParsePrefix(fmt.Sprintf("10.%d.0.0/16", asn))
	validity := createValidity(testLifetime)
	certificate := testutil.Must(f.anchor.IssueCACertificate(&key.PublicKey, rpki.CATemplate{
		Validity: validity, Resources: rpki.NewResources([]uint32{asn}, []netip.Prefix{prefix}),
		RepositoryURI: fmt.Sprintf("%sas%d/", testBaseURI, asn), NotificationURI: testNotificationURI}))
	name := rpki.FormatFileName(certificate.SKI, rpki.CertificateExtension)
	f.anchor.files[name] = certificate.Raw
	issuer := rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: f.anchor.Certificate.RepositoryURI + name}
	object := testutil.Must(issuer.IssueROA("a.roa", asn, []rpki.ROAPrefix{{Prefix: prefix}},
		rpki.ObjectTemplate{Key: getTestKeys()[0], Validity: validity}))
	return &testCA{Issuer: issuer, files: map[string][]byte{"a.roa": object}}
}

func (f *cacheFixture) startCache(push bool) {
	go f.runReads(f.t.Context())
	go f.publisher.runTimer(f.t.Context())
	if push {
		go f.runLongPoll(f.t.Context())
	}
	synctest.Wait()
}

// expectKeysAfter advances the simulated time, checks the served keys, and returns the served data.
func (f *cacheFixture) expectKeysAfter(delay time.Duration, expected ...model.SKI) *rtr.Data {
	f.t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	data := f.publisher.server.GetData()
	isUnexpected := func(key rtr.Key) bool { return !slices.Contains(expected, key.SKI) }
	if data == nil || len(data.Keys) != len(expected) || slices.ContainsFunc(data.Keys, isUnexpected) {
		f.t.Fatalf("status is %+v, expected exactly the keys %v", f.publisher.getStatus(), expected)
	}
	return data
}

func (f *cacheFixture) expectAlarms(expected ...string) {
	f.t.Helper()
	alarms := f.publisher.alarms.List()
	if !slices.EqualFunc(alarms, expected, func(alarm daemon.Alarm, code string) bool { return alarm.Code == code }) {
		f.t.Errorf("alarms are %+v, expected %v", alarms, expected)
	}
}
