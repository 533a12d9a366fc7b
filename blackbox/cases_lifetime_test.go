//go:build blackbox

package blackbox

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net/netip"
	"slices"
	"strings"
	"time"
)

const (
	keyLifetime      = 60 * time.Second
	manifestLifetime = 28 * time.Second
	// federationKeyLimit is the limit of "key report", whatever a CA's key_lifetime.
	federationKeyLimit = 30 * 24 * time.Hour
)

var (
	keyLifetimeFlag         = "--key-lifetime " + keyLifetime.String()
	manifestLifetimeSetting = "manifest_lifetime = '" + manifestLifetime.String() + "'"
)

// checkKeyReport compares "key report" with the time for which each key signed on the wire.
func (l *caseLab) checkKeyReport(expectsCompliance bool) {
	var report struct {
		Compliant         bool
		Keys, Emergencies []reportRow
		Missing           []any
	}
	r := l.copyRecord()
	now := time.Now()
	err := l.runCommand(&report, "key report")
	l.recordOutcome("the key report has the expected verdict and exit code",
		report.Compliant == expectsCompliance && (err == nil) == expectsCompliance, "%+v, error %v", report, err)
	isExceeded := func(row reportRow) bool { return row.Verdict == "exceeded" }
	l.recordOutcome("only an emergency above an hour exceeds the key report's limits",
		slices.ContainsFunc(report.Emergencies, isExceeded) != expectsCompliance && !slices.ContainsFunc(report.Keys, isExceeded), "%+v", report)
	uses := r.findKeyUses()
	for ski, use := range uses {
		age := now.Sub(use.Time)
		for _, next := range uses {
			if next.Observer.Router == use.Observer.Router && next.Time.After(use.Time) {
				age = min(age, next.Time.Sub(use.Time))
			}
		}
		if expectsCompliance {
			l.recordOutcome("the schedule replaces a key within its lifetime", age <= keyLifetime, "key %s signed for %s", ski, age)
		}
		l.recordOutcome("the key report understates no key's use", slices.ContainsFunc(report.Keys, func(key reportRow) bool {
			return key.SKI == ski && key.Seconds >= (age-deliveryAllowance).Seconds() && key.LimitSeconds == federationKeyLimit.Seconds()
		}), "key %s signed for %s, the report has %+v", ski, age, report.Keys)
	}
}

// lifetimeCases check the schedule, expiry, the key report and another vendor's router.
var lifetimeCases = []faultCase{
	{name: "schedule_outlives_takeovers_and_disk_loss", initFlags: "--standby-cas " + keyLifetimeFlag, run: func(l *caseLab) {
		for _, id := range []string{"ca:64500", "ca:64500-standby", "ca:64500"} {
			time.Sleep(keyLifetime / 4)
			l.crashNodes("router:a")()
			restart := l.crashNodes(id)
			l.removeFiles(getNodeDirectory(id)+"/data", getNodeDirectory(id)+"/events.jsonl")
			l.sleepCycles(2)
			restart()
		}
		l.sleepCycles(1)
		l.checkKeyReport(true)
	}},
	{name: "freeze_and_overdue_key_outlive_takeover", initFlags: "--standby-cas " + keyLifetimeFlag, run: func(l *caseLab) {
		l.requireCommand("schedule freeze")
		frozenSKIs := l.listKeys("a", "active")
		l.requireCommand("ca takeover ca-64500-standby")
		time.Sleep(keyLifetime)
		l.expectAlarm("key_overdue")
		activeSKIs := l.listKeys("a", "active")
		l.recordOutcome("a freeze stops the schedule", slices.Equal(activeSKIs, frozenSKIs), "a has key %v, expected %v", activeSKIs,
			frozenSKIs)
		l.requireCommand("schedule resume")
		l.sleepCycles(3)
		l.requireCommand("ca takeover ca-64500")
		l.sleepCycles(1)
		l.requireEmergency("a", "--suspected-at "+time.Now().Add(-time.Hour).UTC().Format(time.RFC3339))
		l.checkKeyReport(false)
	}},
	{name: "member_manifest_expires", initFlags: "--push=false", caSettings: manifestLifetimeSetting, run: func(l *caseLab) {
		l.crashNodes("ca:64501")
		time.Sleep(manifestLifetime / 2)
		l.expectAlarm("member_manifest_expiring")
		time.Sleep(manifestLifetime/2 + l.Cycle)
		l.expectAlarm("not_signing")
		l.probeReachability("a")
	}},
	{name: "manifest_expires_behind_cut_off_signer", caSettings: manifestLifetimeSetting, run: func(l *caseLab) {
		restart := l.crashNodes("ca:64500")
		l.cutOffRouters("a")
		time.Sleep(manifestLifetime + l.Cycle)
		l.cutOffRouters("c")
		restart()
		l.waitForListeners("ca:64500")
		l.requireEmergency("a", "")
		l.probeReachability("a")
	}},
	{name: "anchor_manifest_expires", initFlags: "--push=false", caSettings: manifestLifetimeSetting, run: func(l *caseLab) {
		l.crashNodes("ca:ta")
		time.Sleep(manifestLifetime + 2*l.Cycle)
		l.probeReachability("a")
	}},
	{name: "view_of_cut_off_router_expires", caSettings: manifestLifetimeSetting, run: func(l *caseLab) {
		l.cutOffRouters("b")
		l.requireCommand("rollover start a")
		l.requireCommand("rollover start a --allow-fallback")
		time.Sleep(manifestLifetime + 2*l.Cycle)
		l.expectAlarm("bgpsec_disabled")
		l.probeReachability("a")
	}},
	{name: "repository_outage_outlasts_every_manifest", caSettings: manifestLifetimeSetting, run: func(l *caseLab) {
		l.crashNodes("replica:0", "replica:1", "replica:2")
		time.Sleep(manifestLifetime + 2*l.Cycle)
		l.probeReachability("a")
	}},
	{name: "external_router_rolls_across_takeover", initFlags: "--standby-cas", hasCheckerNetworks: true, run: runExternalRouter},
}

func (l *caseLab) enrolNewKey(routerArguments string) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	l.requireSuccess(err)
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	l.requireSuccess(err)
	l.writeFile("request.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: request})))
	l.requireCommand("rollover enrol %s lab/request.pem", routerArguments)
	return key
}

// runExternalRouter makes the checker another vendor's router, with keys that only it holds.
func runExternalRouter(l *caseLab) {
	vendor := "vendor --credentials lab/networks/as64601/operator" // lab.json does not list it.
	for _, n := range l.nodes {
		if strings.HasPrefix(n.ID, "ca:64601") {
			l.writeFile(n.ConfigFile, string(l.readFile(n.ConfigFile))+"\n[[router]]\nname = 'vendor'\nexternal = true\n")
			l.requireCommand("config reload ca %s", n.Name)
			vendor += " --server " + n.APIAddress
		}
	}
	prefix := netip.MustParsePrefix("10.200.0.0/28")
	originKey := l.readSigningKey(originRouter)
	appendEntry(&l.recorder, &l.Injections, injection{Time: time.Now(), Prefix: prefix, OriginSKI: computeSKI(originKey)})
	var skis []string
	for index := range 2 {
		key := l.enrolNewKey(vendor)
		if index > 0 {
			l.requireCommand("rollover start %s", vendor)
		}
		l.sleepCycles(2.5)
		l.expectAlarm("operator_action_needed")
		appendEntry(&l.recorder, &l.injectedRoutes, func(receiver *router) []byte {
			if receiver.Name != "a" {
				return nil
			}
			return encodeInjection(injection{Prefix: prefix, IsPacked: receiver.StartsPacked}, receiver.ASN, originKey, key)
		})
		if index > 0 { // The CA's host is lost between the router's switch and its confirmation.
			l.crashNodes("ca:64601")
			l.sleepCycles(4)
		}
		skis = append(skis, computeSKI(key))
		l.requireCommand("rollover confirm %s %s", vendor, skis[index])
	}
	isRevoked := waitUntil(5*l.Cycle, func() bool { return slices.Equal(l.listKeys(vendor, "revoked"), skis[:1]) })
	l.recordOutcome("an external router's rollover revokes only its old key", isRevoked, "expected key %s", skis[0])
	l.claimRevocations(skis[0])
	l.enrolNewKey(vendor)
	l.sleepCycles(2.5)
	for _, u := range l.copyRecord().Updates {
		if u.Prefix == prefix {
			l.recordOutcome("P2 an external router's route is not withdrawn", u.ASPath != nil, "%v at %s", u.Observer, formatTime(u.Time))
		}
	}
}
