package anchor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// replicasFileName tells commands on the directory where the daemon reaches the repository.
	replicasFileName = "replicas.json"
	// maxRequestBytes exceeds the JSON of the prefixes that fit into one certificate.
	maxRequestBytes = 24 << 20

	membersFormatVersion = 1
)

// membersDirectory is the path of a trust anchor's members_directory. It holds the outbox, which is one file per request that
// the log does not have yet, and disposable copies of what the repository has.
type membersDirectory string

// queuedRequest is a request of the outbox. One file of an earlier release can have several.
type queuedRequest struct {
	federation.Request
	path string
}

func (d membersDirectory) joinPath(name string) string { return filepath.Join(string(d), name) }

type versionedJSON[T any] struct {
	Version int `json:"version"`
	Content T   `json:"content"`
}

// loadVersionedJSON returns the zero T with every error.
func loadVersionedJSON[T any](path string) (content T, err error) {
	text, err := config.ReadText(path, maxRequestBytes)
	if err != nil {
		return content, err
	}
	var file versionedJSON[T]
	if err := json.Unmarshal(text, &file); err != nil {
		return content, config.NewFileError(path, err)
	} else if file.Version != membersFormatVersion {
		return content, config.NewFileError(path, fmt.Errorf("unsupported format version %d: expected %d", file.Version, membersFormatVersion))
	}
	return file.Content, nil
}

func writeVersionedJSON[T any](path string, content T) error {
	text, err := json.Marshal(versionedJSON[T]{membersFormatVersion, content})
	if err != nil {
		return err
	} else if len(text) > maxRequestBytes {
		return config.InputErrorf("%s would have %d bytes; the limit is %d", path, len(text), maxRequestBytes)
	}
	return durable.WriteFile(path, text, 0o644)
}

// ignoreMissingFile returns nil for an error that only says that a file does not exist.
func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d membersDirectory) formatRequestPath(request federation.Request) string {
	return d.joinPath(fmt.Sprintf("as%d-%s%s", request.ASN, request.ID, ca.RequestExtension))
}

// invalidFiles holds an error by file name.
type invalidFiles map[string]error

// joinErrors returns the errors of the files whose names have one of prefixes.
func (f invalidFiles) joinErrors(prefixes ...string) (joined error) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			joined = errors.Join(joined, f[name])
		}
	}
	return joined
}

// readOutbox returns, in order, the requests of every valid file, so that one invalid file delays no other member.
func (d membersDirectory) readOutbox(anchor *rpki.Certificate) (queued []queuedRequest, invalid invalidFiles) {
	entries, err := os.ReadDir(string(d))
	invalid = invalidFiles{"": err}
	var released releasedFiles
	for _, entry := range entries {
		path := d.joinPath(entry.Name())
		if filepath.Ext(path) != ca.RequestExtension {
			invalid[entry.Name()] = ignoreMissingFile(released.addFile(path, anchor))
			continue
		}
		request, err := loadVersionedJSON[federation.Request](path)
		if err == nil && (request.ASN == 0 || path != d.formatRequestPath(request)) {
			err = config.NewFileError(path, errors.New("the file's name does not match its asn and id"))
		}
		if err == nil {
			queued = append(queued, queuedRequest{request, path})
		}
		invalid[entry.Name()] = ignoreMissingFile(err) // Another process has committed a missing one.
	}
	return append(released.listRequests(), sortRequests(queued)...), invalid
}

// sortRequests orders requests by time, but never before one that they know.
func sortRequests(requests []queuedRequest) (sorted []queuedRequest) {
	slices.SortFunc(requests, func(x, y queuedRequest) int {
		return cmp.Or(x.RequestedAt.Compare(y.RequestedAt), cmp.Compare(x.ID, y.ID))
	})
	unsorted := map[string]queuedRequest{}
	for _, request := range requests {
		unsorted[request.ID] = request
	}
	var addRequest func(id string)
	addRequest = func(id string) {
		if request, isUnsorted := unsorted[id]; isUnsorted {
			delete(unsorted, id)
			for _, previousID := range request.KnownDecisions {
				addRequest(previousID)
			}
			sorted = append(sorted, request)
		}
	}
	for _, request := range requests {
		addRequest(request.ID)
	}
	return sorted
}

func listRequests(queued []queuedRequest) []federation.Request {
	requests := make([]federation.Request, len(queued))
	for index := range queued {
		requests[index] = queued[index].Request
	}
	return requests
}

// loadState returns the state that this host saw last, which is empty before the first.
func (d membersDirectory) loadState() (federation.State, error) {
	path := d.joinPath(ca.StateCopyFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return federation.State{}, ignoreMissingFile(err)
	}
	state, err := federation.Fold{}.DecodeState(content)
	if err != nil {
		return federation.State{}, config.NewFileError(path, fmt.Errorf("%w; it is only a copy, and can be removed", err))
	}
	return state, nil
}

// storeState saves state and then removes the files of decided, so that a reader of the outbox and then the state misses no request.
func (d membersDirectory) storeState(state federation.State, decided []queuedRequest) error {
	path := d.joinPath(ca.StateCopyFileName)
	content, err := federation.Fold{}.EncodeState(state)
	if stored, _ := os.ReadFile(path); err == nil && !bytes.Equal(stored, content) { // An unreadable file is replaced.
		err = durable.WriteFile(path, content, 0o644)
	}
	if err != nil || len(decided) == 0 {
		return err
	}
	for _, request := range decided {
		err = errors.Join(err, ignoreMissingFile(os.Remove(request.path)))
	}
	return errors.Join(err, durable.SyncDirectory(string(d)))
}

func (d membersDirectory) storeReplicas(replicas []string) error {
	path := d.joinPath(replicasFileName)
	if stored, err := loadVersionedJSON[[]string](path); err == nil && slices.Equal(stored, replicas) {
		return nil
	}
	return writeVersionedJSON(path, replicas)
}

func (d membersDirectory) loadSuccessions() ([]api.Succession, error) {
	successions, err := loadVersionedJSON[[]api.Succession](d.joinPath(ca.SuccessionsFileName))
	return successions, ignoreMissingFile(err)
}

// LoadSuccessions returns the trust anchor's key successions from its members directory, or nil if that has none.
func LoadSuccessions(directory string) ([]api.Succession, error) {
	return membersDirectory(directory).loadSuccessions()
}
