// Package logtest provides an in-memory repository of authority logs for tests. It has no ledger, leases or objects.
package logtest

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// Disk is the content of a Repository.
type Disk map[authority.ID]authority.Chain

// Repository implements logclient.Repository. It is safe for concurrent use.
type Repository struct {
	mutex   sync.Mutex
	logs    Disk
	epoch   uint64
	changed chan struct{}
}

// NewRepository returns an empty repository in epoch 1.
func NewRepository() *Repository {
	return &Repository{logs: Disk{}, epoch: 1, changed: make(chan struct{})}
}

// Snapshot returns the current content.
func (r *Repository) Snapshot() Disk {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.logs)
}

// Restore begins a new epoch with the content disk, as `repo recover` does.
func (r *Repository) Restore(disk Disk) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.logs = maps.Clone(disk)
	r.epoch++
	r.notifyReaders()
}

func (r *Repository) notifyReaders() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// ReadLog implements logclient.Repository.
func (r *Repository) ReadLog(ctx context.Context, read api.LogRead) (api.LogPage, error) {
	r.mutex.Lock()
	if changed := r.changed; read.WaitSeconds > 0 && read.IsCurrent(r.logs[read.Log], r.epoch) {
		r.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(time.Duration(read.WaitSeconds * float64(time.Second))):
		}
		r.mutex.Lock()
	}
	defer r.mutex.Unlock()
	return read.BuildPage(r.logs[read.Log], r.epoch, time.Now()), ctx.Err()
}

// WriteLog implements logclient.Repository. It ignores everything except the head and the commit.
func (r *Repository) WriteLog(_ context.Context, write publication.LogWrite) (publication.LogResult, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := publication.LogResult{Position: model.Position{Epoch: r.epoch}, IsConflict: r.logs[write.Log].GetHash() != write.Head}
	if result.IsConflict || len(write.Commit) == 0 {
		return result, nil
	}
	_, link, err := authority.DecodeCommit(write.Commit)
	if err == nil {
		r.logs[write.Log] = r.logs[write.Log].Append(link)
		r.notifyReaders()
	}
	return result, err
}

// PushLog implements logclient.Repository.
func (r *Repository) PushLog(_ context.Context, push api.LogPush) (api.LogPushResult, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, links, err := authority.DecodeSequence(push.Log, push.Commits)
	if err != nil {
		return api.LogPushResult{}, err
	}
	for merge := (authority.Merge{Appended: links}); err == nil && !merge.IsEmpty(); {
		merge, err = r.logs[push.Log].PlanMerge(links, false)
		r.logs[push.Log] = r.logs[push.Log].ApplyMerge(merge)
	}
	r.notifyReaders()
	if err != nil {
		err = httpapi.Errorf(http.StatusTooManyRequests, "%w", err)
	}
	return api.LogPushResult{Epoch: r.epoch}, err
}
