// Package archive owns a federation cache's copy of the repository on disk: every log and object, and the trust material.
// It pushes whatever the repository has lost.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// maxConcurrentNetworks bounds the requests and the file writes in progress.
const maxConcurrentNetworks = 16

// Repository is the part of publication.Client that an Archive uses.
type Repository interface {
	logclient.Repository
	ReadArchiveIndex(context.Context, api.ArchiveCursor) (api.ArchiveIndex, error)
	PushPoint(context.Context, api.ArchivedPoint) (api.PointVersion, error)
	PushTrust(context.Context, api.Trust) error
}

// Options configures an Archive.
type Options struct {
	Directory  string
	Repository Repository
	Cycle      model.Cycle
	// MergeTLSUpdates is identity.Credentials.MergeTrustUpdates.
	MergeTLSUpdates func(accepted, update []byte) ([]byte, error)
	// WatchTrust is identity.Credentials.WatchTrust.
	WatchTrust func() <-chan struct{}
	Logger     *slog.Logger
	// ObserveFailure receives, after each round, why the archive is not saved or not merged, or nil.
	ObserveFailure func(error)
}

// Archive follows the logs itself, and takes the objects from the cache's mirror.
type Archive struct {
	options Options

	mutex sync.Mutex
	// mirrorChanges, by URI, and mirrorTrust hold what the mirror has read since the last round. A withdrawal has no content.
	mirrorChanges map[string][]byte
	mirrorTrust   *api.Trust
	mirrorChanged chan struct{}

	// Run owns the remaining fields.
	networks map[uint32]*network
	trust    trustFile
	cursor   api.ArchiveCursor
	// retryAt is when the networks that have failed, and failure says why, are compared again.
	retryAt time.Time
	failure error
	// trustChanged and attestedAt belong to scheduleAttestationRenewal.
	trustChanged <-chan struct{}
	attestedAt   time.Time
}

// New returns an Archive that does nothing until Run.
func New(options Options) *Archive {
	return &Archive{
		options: options, mirrorChanges: map[string][]byte{}, mirrorChanged: make(chan struct{}, 1), networks: map[uint32]*network{},
	}
}

// ObserveMirror receives each update of the cache's mirror, in order. It does not block.
func (a *Archive) ObserveMirror(changes []publication.Change, trust *api.Trust) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, change := range changes {
		a.mirrorChanges[change.URI] = change.Content
	}
	a.mirrorTrust = trust
	notify.Send(a.mirrorChanged)
}

// Run keeps the archive and the repository current until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	interval := min(a.options.Cycle.PollInterval(), time.Second)
	for err := a.loadFiles(); err != nil; err = a.loadFiles() {
		if a.options.ObserveFailure(err); !clock.Sleep(ctx, interval) {
			return
		}
	}
	for ctx.Err() == nil {
		if err := a.runRound(ctx); ctx.Err() == nil {
			a.options.ObserveFailure(err)
		}
		select {
		case <-a.mirrorChanged:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
	a.takeMirrorChanges()
	_ = a.saveFiles() // The next start reads the rest from the repository.
}

func (a *Archive) loadFiles() error {
	if err := durable.CreateDirectory(a.options.Directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(a.options.Directory)
	for _, entry := range entries {
		if id, isLog := logclient.ParseFileName(entry.Name()); isLog {
			a.getNetwork(id.ASN).openLog(id)
		} else if asn, isPoint := parsePointFileName(entry.Name()); isPoint {
			a.getNetwork(asn)
		}
	}
	a.trust = loadTrust(&a.options)
	return err
}

func (a *Archive) getNetwork(asn uint32) *network {
	if a.networks[asn] == nil {
		a.networks[asn] = loadNetwork(&a.options, asn)
	}
	return a.networks[asn]
}

func (a *Archive) takeMirrorChanges() {
	a.mutex.Lock()
	changes, trust := a.mirrorChanges, a.mirrorTrust
	a.mirrorChanges, a.mirrorTrust = map[string][]byte{}, nil
	a.mutex.Unlock()
	changed := map[*network]bool{}
	for uri, content := range changes {
		if asn, ok := parseObjectURI(uri); ok {
			owner := a.getNetwork(asn)
			publication.ApplyChanges(owner.mirrored, []publication.Change{{URI: uri, Content: content}})
			changed[owner] = true
		}
	}
	for owner := range changed {
		if !owner.adoptMirror() {
			a.cursor = api.ArchiveCursor{} // The repository has lost something.
		}
	}
	if trust != nil {
		a.trust.addTrust(trust)
	}
}

func (a *Archive) runRound(ctx context.Context) error {
	a.takeMirrorChanges()
	a.scheduleAttestationRenewal()
	if a.failure != nil && !time.Now().Before(a.retryAt) {
		a.cursor = api.ArchiveCursor{}
	}
	index, err := a.options.Repository.ReadArchiveIndex(ctx, a.cursor)
	if err != nil { // The cache reports an unreachable repository, which may return with earlier disks.
		a.cursor = api.ArchiveCursor{}
		return a.saveFiles()
	}
	a.cursor = index.Cursor
	if err = a.mergeIndex(ctx, index); err != nil && a.failure == nil {
		a.failure, a.retryAt = err, time.Now()
	} else if err != nil || index.IsComplete {
		a.failure, a.retryAt = err, time.Now().Add(min(time.Duration(a.options.Cycle)/4, 5*time.Second))
	}
	return errors.Join(a.failure, a.saveFiles())
}

// mergeIndex starts with the federation, whose log and objects certify the keys that have signed the members'.
func (a *Archive) mergeIndex(ctx context.Context, index api.ArchiveIndex) (err error) {
	listed := map[uint32]api.NetworkIndex{}
	if index.IsComplete {
		if a.trust.held.Hash != index.TrustHash && a.trust.hasContent() {
			err = a.options.Repository.PushTrust(ctx, a.trust.held)
		}
		for asn := range a.networks {
			listed[asn] = api.NetworkIndex{Log: authority.ID{ASN: asn}}
		}
	}
	for _, network := range index.Networks {
		listed[network.Log.ASN] = network
	}
	var merges errgroup.Group
	merges.SetLimit(maxConcurrentNetworks)
	for _, asn := range slices.Sorted(maps.Keys(listed)) {
		owner := a.getNetwork(asn)
		merges.Go(func() error {
			if err := owner.mergeWithRepository(ctx, listed[asn], index.IsComplete); err != nil {
				return fmt.Errorf("AS%d: %w", asn, err)
			}
			return nil
		})
		if asn == 0 {
			_ = merges.Wait() // The next Wait returns its error.
		}
	}
	return cmp.Or(err, merges.Wait())
}

func (a *Archive) saveFiles() error {
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentNetworks)
	writes.Go(a.trust.saveFile)
	for _, owner := range a.networks {
		if owner.isUnsaved {
			writes.Go(owner.saveFiles)
		}
	}
	return writes.Wait()
}
