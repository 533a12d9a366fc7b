package repo

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// routerKey is a router certificate.
type routerKey struct{ *rpki.Certificate }

func (k routerKey) getSKI() model.SKI { return k.SKI }

// certifyRouter returns a certificate for a new key.
func (c testCA) certifyRouter(name string) routerKey {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	return c.certifyPublicKey(name, &key.PublicKey, newValidity())
}

func (c testCA) certifyPublicKey(name string, key any, validity rpki.Validity) routerKey {
	serial := append(publication.ComputeSerialTag(name), rand.Text()[:publication.SerialRandomSize]...)
	template := rpki.RouterTemplate{
		SerialNumber: new(big.Int).SetBytes(serial), Validity: validity, ASN: c.Certificate.Resources.ListASNs(1)[0],
	}
	return routerKey{testutil.Must(c.IssueRouterCertificate(key.(*ecdsa.PublicKey), template))}
}

// issueCertificates returns a point that may follow previous. It lists certificates, and its CRL adds revoked.
func (c testCA) issueCertificates(previous objectMap, certificates []*rpki.Certificate, revoked ...*rpki.Certificate) objectMap {
	content := pointContent{manifestNumber: 1, files: objectMap{}}
	if len(previous) > 0 {
		instance := testutil.Must(checkPoint(previous))[0]
		content.manifestNumber += instance.ManifestNumber.Int64()
		content.revocations = instance.CRL.Revocations
	}
	content.crlNumber = content.manifestNumber
	for _, certificate := range certificates {
		content.files[certificate.SerialNumber.Text(16)+rpki.CertificateExtension] = certificate.Raw
	}
	for _, certificate := range revoked {
		content.revocations = append(content.revocations, rpki.Revocation{SerialNumber: certificate.SerialNumber, RevokedAt: time.Now()})
	}
	return c.issuePoint(content)
}

// attemptPublication is publishObjects that returns the first answer of a serving cluster.
func (p *testPublisher) attemptPublication(t testing.TB, objects objectMap) error {
	changes := publication.DiffObjects(p.objects, objects)
	var err error
	testutil.WaitForSuccess(t, testTimeout, func() error {
		_, err = p.client.Publish(t.Context(), changes)
		if errors.As(err, new(*publication.RefusalError)) || httpapi.GetStatus(err) == publication.StatusWrongClock {
			return nil
		}
		return err
	})
	if err == nil {
		p.objects = objects
	}
	return err
}

func (p *testPublisher) publishKeys(t testing.TB, keys []routerKey, revoked ...routerKey) error {
	unwrapKeys := func(keys []routerKey) (certificates []*rpki.Certificate) {
		for _, key := range keys {
			certificates = append(certificates, key.Certificate)
		}
		return certificates
	}
	return p.attemptPublication(t, p.issueCertificates(p.objects, unwrapKeys(keys), unwrapKeys(revoked)...))
}

func (c *cluster) newOperatorClient(asn uint32, indexes ...int) *publication.Client {
	client := publication.NewClient(c.federation.IssueCredentials(asn, identity.RoleOperator, "ann"), mapIndexes(indexes, c.getAddress),
		testCycle)
	c.t.Cleanup(client.Close)
	return client
}

// readSummary returns the whole ledger as one replica serves it to the federation.
func (c *cluster) readSummary(index int) (summary ledger.Summary) {
	client := c.newOperatorClient(0, index)
	testutil.WaitForSuccess(c.t, testTimeout, func() (err error) {
		summary, err = client.ReadLedgerSummary(c.t.Context(), ledger.SummaryQuery{})
		return err
	})
	return summary
}

func (c *cluster) waitForHealth(index int, condition func(daemon.Health) bool) (health daemon.Health) {
	c.t.Helper()
	testutil.WaitForSuccess(c.t, testTimeout, func() error {
		health = daemon.Health{}
		if err := c.operator.Get(c.t.Context(), c.getAddress(index)+daemon.HealthPath, &health); err != nil || condition(health) {
			return err
		}
		return fmt.Errorf("replica %d has health %+v", index, health)
	})
	return health
}

func findAlarm(health daemon.Health, code string) daemon.Alarm {
	if index := slices.IndexFunc(health.Alarms, func(alarm daemon.Alarm) bool { return alarm.Code == code }); index >= 0 {
		return health.Alarms[index]
	}
	return daemon.Alarm{}
}

// waitForAlarm waits until a replica has the alarm code with each of texts.
func (c *cluster) waitForAlarm(index int, code string, texts ...string) daemon.Health {
	c.t.Helper()
	return c.waitForHealth(index, func(health daemon.Health) bool {
		alarm := findAlarm(health, code)
		return alarm.Code != "" && !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(alarm.Text, text) })
	})
}

func (c *cluster) waitForNoAlarm(index int, code string) {
	c.t.Helper()
	c.waitForHealth(index, func(health daemon.Health) bool { return findAlarm(health, code).Code == "" })
}
