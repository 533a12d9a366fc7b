package control

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// rolloverInterval is the mean of the default schedule.
	rolloverInterval    = 49 * 12 * time.Hour
	certificateLifetime = 90 * 24 * time.Hour
	emergencyOneIn      = 200
)

// installHistory replaces the repository of a lab that has never run with one whose ledger has yearCount years of rollovers.
// It returns the number of entries.
func installHistory(m *inventory.Inventory, yearCount int) (int, error) {
	loadCertificate := func(asn uint32) (*rpki.Certificate, error) {
		return ca.LoadPEMFile(m.ResolvePath(path.Join(inventory.GetNetworkDirectory(asn), ca.CertificateFileName)), ca.ParseCertificatePEM)
	}
	anchor, err := loadCertificate(identity.FederationASN)
	if err != nil {
		return 0, err
	}
	now := time.Now().UTC()
	startTime := now.AddDate(-yearCount, 0, 0)
	var entries []ledger.Entry
	for _, network := range m.Networks {
		certificate, err := loadCertificate(network.ASN)
		if err != nil {
			return 0, err
		}
		entries = append(entries, ledger.Entry{
			Kind: ledger.KindMemberCertified, Member: network.ASN, Time: startTime, Writer: ledger.WriterRepository,
			SKI: certificate.SKI, EnrolmentSKI: certificate.GetEnrolmentSKI(),
		})
	}
	entries = appendRollovers(entries, lab.ListSigningRouters(m), startTime, now)
	options := repo.InitOptions{TrustAnchor: anchor.Raw, Ledger: *new(ledger.State).ApplyEntries(entries...)}
	var directories []string
	for _, replica := range m.ListNodes(identity.RoleRepo) {
		directory := m.ResolvePath(replica.DataDirectory)
		if err := os.RemoveAll(directory); err != nil {
			return 0, err
		}
		options.ReplicaNames, directories = append(options.ReplicaNames, replica.Name), append(directories, directory)
	}
	return len(entries), repo.Init(options, directories...)
}

// appendRollovers appends the five entries of each key that the routers, in turn, have retired between startTime and endTime.
// As on the schedule, a key was a standby for one interval and signed for another.
func appendRollovers(entries []ledger.Entry, routers []*inventory.Node, startTime, endTime time.Time) []ledger.Entry {
	random := rand.NewChaCha8([32]byte{})
	step := rolloverInterval / time.Duration(len(routers))
	for index, now := 0, startTime.Add(2*rolloverInterval); now.Before(endTime); index, now = index+1, now.Add(step) {
		node := routers[index%len(routers)]
		var ski model.SKI
		_, _ = random.Read(ski[:]) // It never returns an error.
		writer := fmt.Sprintf("pathseal://as%d/ca/ca-%[1]d", node.ASN)
		add := func(entry ledger.Entry, age time.Duration) {
			entry.Member, entry.ASN, entry.Router, entry.Writer, entry.Actor = node.ASN, node.ASN, node.Name, writer, "schedule"
			entry.Time = now.Add(-age)
			entries = append(entries, entry)
		}
		expiresAt, cause := now.Add(certificateLifetime-2*rolloverInterval), ledger.CauseScheduled
		add(ledger.Entry{Kind: ledger.KindKeyCertified, SKI: ski, ExpiresAt: expiresAt}, 2*rolloverInterval)
		add(ledger.Entry{Kind: ledger.KindKeyPublished, SKI: ski, ExpiresAt: expiresAt}, 2*rolloverInterval)
		add(ledger.Entry{Kind: ledger.KindKeyActivated, SKI: ski}, rolloverInterval)
		if random.Uint64()%emergencyOneIn == 0 {
			cause = ledger.CauseEmergency
			add(ledger.Entry{Kind: ledger.KindEmergencyRequested, ID: fmt.Sprint(index), SKI: ski, Reason: "synthetic history"}, 0)
			add(ledger.Entry{Kind: ledger.KindEmergencyFinished, ID: fmt.Sprint(index)}, 0)
		}
		add(ledger.Entry{Kind: ledger.KindKeyRevoked, SKI: ski, Cause: cause}, 0)
		add(ledger.Entry{Kind: ledger.KindKeyWithdrawn, SKI: ski}, 0)
	}
	return entries
}
