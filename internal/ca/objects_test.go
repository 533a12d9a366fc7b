package ca

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (f *fixture) replaceDaemonWithPublisher(t *testing.T) (*publisher, []roaObject) {
	f.member.stopDaemon()
	loaded, issuer, err := loadSettings(f.member.configPath)
	require.NoError(t, err)
	client := publication.NewClient(f.federation.IssueCredentials(testASN, identity.RoleCA, "ca"), loaded.Repository, testCycle)
	t.Cleanup(client.Close)
	p := testutil.Must(newPublisher(loaded.Config, issuer, repositoryClient{client, issuer.Certificate.RepositoryURI}, nil))
	return p, loaded.roas
}

func TestObjectsOfACAWithASkewedClockValidate(t *testing.T) {
	f := startFixture(t, 1, func(settings *Config) { settings.ROAs = []ROAConfig{{Prefix: testPrefix}} })
	p, roas := f.replaceDaemonWithPublisher(t)
	for _, skew := range []time.Duration{5 * time.Minute, 0, -5 * time.Minute} {
		now, before := time.Now().Add(skew), f.readMemberPoint()
		require.NoError(t, p.readBack(t.Context()))
		key := testutil.Must(createRouterKey(p.issuer, testASN, "r1", now))
		files := testutil.Must(p.buildFiles(&publicationOrder{certificates: map[string][]byte{"r1.cer": key.Certificate}, roas: roas}, now))
		testutil.Must(p.repository.replaceFiles(t.Context(), p.point.files, files))
		f.waitUntil("the key validates", func() bool { return f.fabric.hasKey(key.SKI) })
		f.checkPointSucceeds(before)
		if problems := f.fabric.validateMirror().Problems; len(problems) > 0 {
			t.Errorf("with a skew of %s the validator reports %+v", skew, problems)
		}
		if thisUpdate := f.readMemberPoint().Manifest.Validity.NotBefore; !thisUpdate.After(before.Manifest.Validity.NotBefore) {
			t.Errorf("with a skew of %s thisUpdate went from %s to %s", skew, before.Manifest.Validity.NotBefore, thisUpdate)
		}
	}
}

// The rollover simulation assumes this read-back.
func TestPublisherReadsBackPeriodically(t *testing.T) {
	f := startFixture(t, 1, func(*Config) {})
	p, _ := f.replaceDaemonWithPublisher(t)
	p.settings.Cycle = config.Duration(10 * time.Minute)
	require.NoError(t, p.readBack(t.Context()))
	p.point.readAt = time.Now().Add(-rollover.ReadBackCycles*p.settings.Cycle.Duration() - time.Second)
	errRecovered := errors.New("recovery was called")
	recoverOwner := func(context.Context, map[string]*rpki.Certificate, revocationSet) error { return errRecovered }
	if err := p.synchronizePoint(t.Context(), recoverOwner); !errors.Is(err, errRecovered) {
		t.Errorf("synchronizePoint returned %v, expected a read-back and recovery", err)
	}
}

// BenchmarkPublication measures a CA's own work for one publication, without disk and network.
func BenchmarkPublication(b *testing.B) {
	anchor := testutil.Must(CreateTrustAnchor(b.TempDir(), []string{"https://127.0.0.1"}))
	settings := &Config{ManifestLifetime: config.Duration(defaultManifestLifetime)}
	settings.DataDirectory = config.Path(b.TempDir())
	for _, size := range []struct{ revocationCount, newPrefixCount int }{{0, 0}, {3000, 0}, {0, 950_000}} {
		b.Run(fmt.Sprintf("revocations=%d/new_prefixes=%d", size.revocationCount, size.newPrefixCount), func(b *testing.B) {
			p, now := testutil.Must(newPublisher(settings, anchor.issuer, repositoryClient{}, nil)), time.Now()
			p.point = &publishedPoint{}
			testutil.Must(p.objectKeys.getKey(now))
			for index := range size.revocationCount {
				p.state.Revocations.addSerial(fmt.Sprintf("1%023x", index), now, now.Add(day))
			}
			payloads := make([]ROAConfig, size.newPrefixCount)
			for index := range payloads {
				address := netip.AddrFrom4([4]byte{byte(1 + index>>15), byte(index >> 7), byte(index << 1)})
				payloads[index] = ROAConfig{Prefix: netip.PrefixFrom(address, 24), MaxLength: 24, ASN: testASN}
			}
			var files map[string][]byte
			for b.Loop() {
				files = testutil.Must(p.buildFiles(&publicationOrder{certificates: map[string][]byte{}, roas: groupROAs(payloads)}, now))
			}
			testutil.Must(rpki.CheckPublicationPoint(files))
			byteCount := 0
			for _, content := range files {
				byteCount += len(content)
			}
			b.ReportMetric(float64(byteCount), "bytes")
		})
	}
}

func BenchmarkObjectKeyGeneration(b *testing.B) {
	for b.Loop() {
		testutil.Must(rpki.GenerateKey())
	}
}
