package repo

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/repo/store"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// InitOptions describes a new repository.
type InitOptions struct {
	// ReplicaNames is in the order of Config.Replicas.
	ReplicaNames []string
	// TrustAnchor is the DER certificate. It fixes the rsync host and the base of RRDP URLs.
	TrustAnchor []byte
	// Successions must lead from the trust anchor's first key to TrustAnchor, if that has a later key.
	Successions []api.Succession
	// Epoch defaults to 1. It must exceed any epoch that running caches and routers have seen.
	Epoch uint64
	// Ledger is empty, except for a benchmark's synthetic history.
	Ledger ledger.State
}

// NewEpoch returns an epoch that exceeds every earlier one, even one of which no disk has a record.
func NewEpoch() uint64 { return uint64(time.Now().UnixMilli()) }

// Init creates one empty repository in each of dataDirectories, none of which may hold a
// repository. One directory is enough: blank replicas copy it at the first start.
func Init(options InitOptions, dataDirectories ...string) error {
	initial := &state{FormatVersion: maxFormatVersion, ReplicaNames: options.ReplicaNames, Ledger: options.Ledger}
	if err := cmp.Or(validateReplicaNames(options.ReplicaNames), initial.setInitialTrust(options)); err != nil {
		return &config.InputError{Err: err}
	}
	return createRepository(initial, cmp.Or(options.Epoch, 1), dataDirectories...)
}

func createRepository(initial *state, epoch uint64, dataDirectories ...string) error {
	genesis, err := beginEpoch(initial, consensus.Lineage{RepositoryID: generateUUID(), Epoch: epoch})
	for _, directory := range dataDirectories {
		if err != nil {
			break
		}
		err = useDirectory(directory, func(storage *store.Store, disk consensus.DiskState) error {
			if disk.Lineage.Epoch != 0 {
				return config.InputErrorf("%s already holds a repository", directory)
			}
			return storage.SaveGenesis(genesis)
		})
	}
	return err
}

// setInitialTrust stores the trust anchor's first certificate and its successions, so that every locator works.
func (s *state) setInitialTrust(options InitOptions) error {
	anchor, err := rpki.ParseCertificate(options.TrustAnchor)
	if err != nil || anchor.GetKeyLabel() == "" {
		return s.setTrustAnchor(options.TrustAnchor)
	}
	if len(options.Successions) > 0 {
		if err := s.setTrustAnchor(options.Successions[0].Previous); err != nil {
			return err
		}
		trust, err := s.buildTrustCommand(nil, options.Successions)
		if err != nil {
			return err
		}
		s.Trust = s.Trust.applyCommand(0, trust)
		for _, certificate := range s.listAnchorCertificates() {
			if slices.Equal(anchor.RawSubjectPublicKeyInfo, certificate.RawSubjectPublicKeyInfo) {
				return nil
			}
		}
	}
	return fmt.Errorf("key %X has replaced an earlier key of the trust anchor; "+
		"copy the trust anchor's current members/anchor-successions.json to that path beside the certificate", anchor.SKI)
}

func (s *state) setTrustAnchor(der []byte) error {
	anchor, err := rpki.ParseCertificate(der)
	if err != nil {
		return fmt.Errorf("trust anchor: %w", err)
	}
	host, asn, err := publication.ParsePointURI(anchor.RepositoryURI)
	baseURL, hasSuffix := strings.CutSuffix(anchor.NotificationURI, api.PathNotification)
	if err != nil || asn != 0 || !hasSuffix || anchor.CheckIssuer(anchor) != nil {
		return fmt.Errorf("trust anchor must be self-signed and name %s and https://HOST%s; it names %q and %q",
			publication.FormatPointURI("HOST", 0), api.PathNotification, anchor.RepositoryURI, anchor.NotificationURI)
	}
	s.TrustAnchor = der
	s.RsyncHost = host
	s.RRDPBaseURL = baseURL
	return nil
}

// generateUUID returns a version 4 UUID, as RRDP requires of a session ID.
func generateUUID() (id [16]byte) {
	_, _ = rand.Read(id[:]) // It never returns an error.
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return id
}

// beginEpoch gives content a new RRDP session and returns it as the first disk state of lineage.
func beginEpoch(content *state, lineage consensus.Lineage) (consensus.DiskState, error) {
	id := generateUUID()
	lineage.SessionID = id
	content.SessionID = fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
	content.Ledger = *content.Ledger.BeginEpoch(lineage.Epoch)
	if isRecovery := content.Position.Epoch != 0; isRecovery && content.hasLedger() {
		content.Ledger = *content.Ledger.MarkRecovery(time.Now().UTC())
	} else if isRecovery {
		content.RecoveredAt = time.Now().UTC()
	}
	content.Position = model.Position{Epoch: lineage.Epoch, Serial: 1}
	content.History = history{Hash: publication.HashObject(id[:])}
	for _, publisher := range content.Publishers {
		publisher.LastSerial = 0
	}
	data, err := encodeState(content)
	return consensus.NewGenesis(lineage, len(content.ReplicaNames), data), err
}

func useDirectory(directory string, use func(*store.Store, consensus.DiskState) error) error {
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return err
	}
	storage, disk, err := store.Open(directory)
	if err == nil {
		err = errors.Join(use(storage, disk), storage.Close())
	}
	return errors.Join(err, durable.ApplyDirectoryOwner(directory), lock.Close())
}

// useDirectoryIfExists is useDirectory, but calls use with a nil store and a blank state if directory is missing.
// A replica could not open a directory that root's command had created.
func useDirectoryIfExists(directory string, use func(*store.Store, consensus.DiskState) error) error {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return use(nil, consensus.DiskState{})
	}
	return useDirectory(directory, use)
}

// replayLog applies every entry of disk. A stopped replica cannot tell which of them were acknowledged.
func replayLog(disk consensus.DiskState) (*state, error) {
	current, err := decodeState(disk.Snapshot.Data)
	if err != nil {
		return nil, err
	}
	return replayCommands(current, disk)
}

// replayCommands is replayLog for a caller that has decoded the snapshot of disk as current.
func replayCommands(current *state, disk consensus.DiskState) (*state, error) {
	for _, data := range disk.ListCommands() {
		decoded, err := decodeRecord[command](data)
		if err != nil {
			return nil, err
		}
		current = current.applyCommand(decoded)
	}
	return current, nil
}

// ReadStatus returns the status of a stopped replica from its data directory.
func ReadStatus(settings *Config) (status api.RepoStatus, err error) {
	name := settings.Name
	if credentials, err := identity.Load(settings.TLS); err == nil {
		name = credentials.Identity().Name
	}
	err = useDirectoryIfExists(settings.DataDirectory.String(), func(_ *store.Store, disk consensus.DiskState) error {
		content, err := replayLog(disk)
		if err == nil {
			status = describeReplica(content, disk.GetStatus())
			status.Name, status.Phase = name, "stopped"
		}
		return err
	})
	return status, err
}

// Recover starts a new epoch from the data directory of one stopped replica, with the replicas
// that settings lists. The epoch begins to serve once all of them except absentNames are running.
func Recover(settings *Config, absentNames []string) error {
	names := settings.ListReplicaNames()
	var absent consensus.ReplicaSet
	for _, name := range absentNames {
		if !slices.Contains(names, name) {
			return config.InputErrorf("%q is not among the replicas %q", name, names)
		}
		absent |= 1 << (slices.Index(names, name) + 1)
	}
	if len(absentNames) > len(names)/2 {
		return config.InputErrorf("at most %d of %d replicas may be absent; start the others with empty data directories",
			len(names)/2, len(names))
	}
	return useDirectoryIfExists(settings.DataDirectory.String(), func(storage *store.Store, disk consensus.DiskState) error {
		if len(disk.Snapshot.Data) == 0 {
			return config.InputErrorf("%s holds no repository to recover", settings.DataDirectory)
		}
		content, err := replayLog(disk)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(names, func(name string) bool { return content.isRetired(name) }) {
			return config.InputErrorf("the configuration lists one of the retired replicas %q", content.RetiredNames)
		}
		content.PreviousReplicaNames = content.listLastServingReplicas(disk)
		if err := checkResize(content.PreviousReplicaNames, names); err != nil {
			return err
		}
		content.ReplicaNames = names
		content.IsRepublishing = content.getFormatVersion() > initialFormatVersion // The initial format lacks the field.
		genesis, err := beginEpoch(content, consensus.Lineage{
			RepositoryID: disk.Lineage.RepositoryID,
			Epoch:        max(disk.Lineage.Epoch+1, NewEpoch()),
			Origin:       disk.GetStatus().GetLastWrite(),
			Absent:       absent,
		})
		if err != nil {
			return err
		}
		return storage.SaveGenesis(genesis)
	})
}

// listLastServingReplicas returns the replicas of the last epoch in which disk, whose content is s, has a log entry.
func (s *state) listLastServingReplicas(disk consensus.DiskState) []string {
	if disk.GetStatus().GetLastWrite().Epoch != disk.Lineage.Epoch && len(s.PreviousReplicaNames) > 0 {
		return s.PreviousReplicaNames
	}
	return s.ReplicaNames
}

// checkResize requires names to keep a majority of previousNames. An equal count is exempt, for a recovery under new names.
func checkResize(previousNames, names []string) error {
	removed := slices.DeleteFunc(slices.Clone(previousNames), func(name string) bool { return slices.Contains(names, name) })
	if len(names) != len(previousNames) && 2*len(removed) >= len(previousNames) {
		return config.InputErrorf("the configuration removes %d of %d replicas, which may hold the only copies of acknowledged writes; "+
			"list more than half of %q, and let them serve before removing others; "+
			"if this disk is a backup from before a resize, list %[2]d replicas under any names and resize again",
			len(removed), len(previousNames), previousNames)
	}
	return nil
}
