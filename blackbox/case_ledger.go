//go:build blackbox

package blackbox

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
)

// revokeAsFederation revokes a key at the trust anchor.
func (l *caseLab) revokeAsFederation(ski string) {
	l.requireCommand("key revoke %s --as-federation --reason leaked", ski)
	l.claimRevocations(ski)
	l.federationSKIs = append(l.federationSKIs, ski)
}

// revokeActiveKey revokes a router's key as the federation. Routes may be lost for the given number of cycles.
func (l *caseLab) revokeActiveKey(routerName, ski string, lossCycleCount float64) {
	defer l.startClaim(claimLossPermitted, routerName)()
	l.revokeAsFederation(ski)
	time.Sleep(l.convertCycles(lossCycleCount) + deliveryAllowance)
}

// checkLedger asks each replica alone for what commands have reported and for what the wire has shown.
func (l *caseLab) checkLedger() {
	recorded := l.copyRecord()
	for _, replica := range l.nodes {
		if replica.Role != "repo" {
			continue
		}
		var report struct {
			Keys, Emergencies []reportRow
			Missing           []struct{ Reason string }
		}
		// The command exits with 1 unless the report is compliant.
		err := l.runCommand(&report, "key report --server %s --credentials lab/federation/operator", replica.APIAddress)
		if len(l.unrecordedSKIs) > 0 {
			l.recordOutcome("a key report that lacks keys says so", strings.Contains(fmt.Sprint(report.Missing), "repo recover"),
				"%s reports the missing rows %v", replica.ID, report.Missing)
		}
		for ski := range recorded.findKeyUses() {
			l.recordOutcome("each replica's key report has every key that signed",
				hasRow(report.Keys, ski) || slices.Contains(l.unrecordedSKIs, ski),
				"%s lacks key %s, error %v", replica.ID, ski, err)
		}
		unscheduledSKIs := slices.Clone(l.federationSKIs)
		for _, stated := range recorded.Claims {
			if stated.Kind == claimRevoked && !slices.Contains(l.unrecordedSKIs, stated.Subject) &&
				l.checkLedgerKey(replica, stated.Subject).Cause != "scheduled" {
				unscheduledSKIs = append(unscheduledSKIs, stated.Subject)
			}
		}
		for _, ski := range l.federationSKIs {
			l.recordOutcome("each replica's key report has every revocation by the federation", hasRow(report.Emergencies, ski),
				"%s lacks key %s in %+v", replica.ID, ski, report.Emergencies)
		}
		l.checkSLURMFile(replica, "/slurm.json", base64.RawURLEncoding, unscheduledSKIs)
		l.checkSLURMFile(replica, "/slurm-padded.json", base64.StdEncoding, unscheduledSKIs)
	}
}

func hasRow(rows []reportRow, ski string) bool {
	return slices.ContainsFunc(rows, func(row reportRow) bool { return row.SKI == ski })
}

// shownKey is the result of "key show".
type shownKey struct{ State, Cause string }

func (l *caseLab) checkLedgerKey(replica node, ski string) (key shownKey) {
	err := l.runCommand(&key, "key show %s --server %s --credentials lab/federation/operator", ski, replica.APIAddress)
	l.recordOutcome("P3 each replica's ledger has every reported revocation", key.State == "revoked" || key.State == "revoking",
		"%s has key %s as %+v, error %v", replica.ID, ski, key, err)
	return key
}

// checkSLURMFile expects filters for requiredSKIs, and none for a valid key. No command shows whether a scheduled revocation
// preceded its withdrawal, and so needs one.
func (l *caseLab) checkSLURMFile(replica node, path string, encoding *base64.Encoding, requiredSKIs []string) {
	var file struct {
		ValidationOutputFilters struct{ BGPsecFilters []struct{ SKI string } }
	}
	isRead := l.fetchJSON(replica, path, &file)
	var skis []string
	for _, filter := range file.ValidationOutputFilters.BGPsecFilters {
		ski, _ := encoding.DecodeString(filter.SKI) // A malformed SKI fails the comparison.
		skis = append(skis, hex.EncodeToString(ski))
	}
	isComplete := isRead && !slices.ContainsFunc(requiredSKIs, func(ski string) bool { return !slices.Contains(skis, ski) })
	l.recordOutcome("each SLURM file has every unscheduled revocation", isComplete,
		"%s%s has %v, expected %v", replica.ID, path, skis, requiredSKIs)
	l.recordOutcome("no SLURM file repeats a key", len(slices.Compact(slices.Sorted(slices.Values(skis)))) == len(skis),
		"%s%s has %v", replica.ID, path, skis)
	for _, ski := range skis {
		if !slices.Contains(requiredSKIs, ski) && !slices.Contains(l.unrecordedSKIs, ski) {
			l.checkLedgerKey(replica, ski)
		}
	}
}

// revokeCredentials issues and revokes the credentials of an operator. The result checks that the nodes refuse them.
func (l *caseLab) revokeCredentials(authority string) (expectRefusal func()) {
	l.requireCommand("tls issue lab/%s operator leaked --output lab/leaked", authority)
	server := " --credentials lab/leaked --server "
	l.requireCommand("view show a%s%s", server, l.nodes[l.findNodeIndex("router:a")].APIAddress)
	l.requireCommand("tls revoke lab/%s operator leaked", authority)
	return func() {
		for nodeID, command := range map[string]string{"router:a": "view show a", "ca:64500": "key list a", "cache:64500": "cache status"} {
			address := l.nodes[l.findNodeIndex(nodeID)].APIAddress
			isRefused := waitUntil(2*l.Cycle, func() bool { return l.runCommand(nil, "%s%s%s", command, server, address) != nil })
			err := l.runCommand(nil, "%s --credentials lab/federation/operator --server %s", command, address)
			l.recordOutcome("revoked TLS credentials stay refused", isRefused && err == nil,
				"%s refuses them: %t; other credentials get error %v", nodeID, isRefused, err)
		}
	}
}

// restoreBackup replaces the files of a CA with those of "ca backup".
func (l *caseLab) restoreBackup(nodeID string, files []string) {
	restart := l.crashNodes(nodeID)
	l.removeFiles(files...)
	l.requireCommand("ca restore backup --config lab/%s/config.toml", getNodeDirectory(nodeID))
	restart()
}

// restartCaches restarts every cache with an empty disk, which erases what it had verified.
func (l *caseLab) restartCaches() {
	for _, n := range l.nodes {
		if n.Role == "cache" {
			restart := l.crashNodes(n.ID)
			l.removeFiles(getNodeDirectory(n.ID) + "/data")
			restart()
		}
	}
}

// expectRetainedOrigins checks the causes that "federation origins" lists.
func (l *caseLab) expectRetainedOrigins(expected string) {
	var origins []struct{ Cause string }
	holds := waitUntil(3*l.Cycle, func() bool {
		return l.runCommand(&origins, "federation origins") == nil && fmt.Sprint(origins) == expected
	})
	l.recordOutcome("the trust anchor lists the retained origins", holds, "got %v, expected %s", origins, expected)
}
