package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	pointFormat         = "pathseal archived point 1"
	pointFileNameFormat = "as%d.point"
	// A point's file is rewritten once it exceeds rewriteFactor times the size of the objects, plus rewriteSlackBytes.
	rewriteFactor     = 4
	rewriteSlackBytes = 64 << 10
)

// network is the archive's copy of what one CA has written.
type network struct {
	options *Options
	logs    map[authority.ID]*logclient.Log[struct{}]
	// held is the latest version of the point that the cache has seen, unless the repository has refused that.
	held    api.ArchivedPoint
	version api.PointVersion
	// commitAttestations holds the latest api.NetworkIndex.CommitAttestations.
	commitAttestations map[authority.Hash][]byte
	// mirrored is the point as the cache's mirror has it.
	mirrored  map[string][]byte
	file      *durable.AppendFile
	isUnsaved bool
}

// pointFrame is one change of a point, in JSON. A withdrawn object has no content.
type pointFrame struct {
	Objects            map[string][]byte         `json:"objects,omitempty"`
	Rollover           api.AttestedRollover      `json:"rollover,omitzero"`
	CommitAttestations map[authority.Hash][]byte `json:"commit_attestations,omitempty"`
}

func parsePointFileName(name string) (asn uint32, ok bool) {
	_, err := fmt.Sscanf(name, pointFileNameFormat, &asn)
	return asn, err == nil && name == fmt.Sprintf(pointFileNameFormat, asn)
}

func parseObjectURI(uri string) (asn uint32, ok bool) {
	_, asn, err := publication.ParsePointURI(uri[:strings.LastIndexByte(uri, '/')+1])
	return asn, err == nil
}

// loadNetwork continues with the changes that precede any damage to the file.
func loadNetwork(options *Options, asn uint32) *network {
	n := &network{
		options: options, logs: map[authority.ID]*logclient.Log[struct{}]{}, mirrored: map[string][]byte{},
		held: api.ArchivedPoint{ASN: asn, Objects: map[string][]byte{}}, commitAttestations: map[authority.Hash][]byte{},
	}
	file, frames, err := durable.OpenAppendFile(filepath.Join(options.Directory, fmt.Sprintf(pointFileNameFormat, asn)), pointFormat)
	n.file = file
	for index, content := range frames {
		var frame pointFrame
		if frameErr := json.Unmarshal(content, &frame); frameErr != nil {
			file.ReplaceFrames(frames[:index]...)
			err = frameErr
			break
		}
		n.applyFrame(frame)
	}
	if err != nil {
		options.Logger.Warn("an archived point is incomplete", "asn", asn, "error", err)
	}
	n.version = publication.ComputePointVersion(n.held.Objects)
	return n
}

func (n *network) applyFrame(frame pointFrame) {
	for uri, content := range frame.Objects {
		publication.ApplyChanges(n.held.Objects, []publication.Change{{URI: uri, Content: content}})
	}
	maps.Copy(n.commitAttestations, frame.CommitAttestations)
	if frame.Rollover.Version != 0 {
		n.held.Rollover = frame.Rollover
	}
}

func (n *network) recordFrame(frame pointFrame) {
	n.applyFrame(frame)
	n.isUnsaved = true
	byteCount := 0
	for _, content := range n.held.Objects {
		byteCount += len(content)
	}
	if n.file.GetSize() > rewriteFactor*byteCount+rewriteSlackBytes {
		n.file.ReplaceFrames()
		frame = pointFrame{n.held.Objects, n.held.Rollover, n.commitAttestations}
	}
	content, _ := json.Marshal(frame) // The repository has limited the times to years that JSON can hold.
	n.file.AppendFrame(content)
}

// adoptMirror holds the mirror's point, and reports true, unless that is earlier than the held one.
func (n *network) adoptMirror() bool {
	version := publication.ComputePointVersion(n.mirrored)
	if version.Compare(n.version) < 0 {
		return false
	}
	changed := map[string][]byte{}
	for _, change := range publication.DiffObjects(n.held.Objects, n.mirrored) {
		changed[change.URI] = change.Content
	}
	if len(changed) > 0 {
		n.recordFrame(pointFrame{Objects: changed})
	}
	n.held.Objects, n.version = maps.Clone(n.mirrored), version // The contents are then in memory only once.
	return true
}

func (n *network) openLog(id authority.ID) {
	if n.logs[id] == nil { // The repository checks the signers of whatever is pushed.
		n.logs[id], _ = logclient.Open(logclient.Options[struct{}]{ // It fails only without Fold or IsTrustedKey.
			ID: id, Fold: logclient.NoFold{}, IsTrustedKey: func(model.SKI) bool { return true },
			Repository: attestingRepository{n.options.Repository, n.commitAttestations},
			Directory:  n.options.Directory, Logger: n.options.Logger,
		})
	}
}

// mergeWithRepository pushes the log before the point, so that the ledger has the cause of each revocation in it.
// listed.Point is set only if isComplete.
func (n *network) mergeWithRepository(ctx context.Context, listed api.NetworkIndex, isComplete bool) (err error) {
	if !listed.Head.IsZero() {
		n.openLog(listed.Log)
	}
	for id, log := range n.logs { // The repository refuses that of an earlier enrolment, which is then empty.
		head := log.GetHead()
		if id == listed.Log && head != listed.Head || id != listed.Log && !head.IsZero() || log.HasLostCommits() {
			_, logErr := log.Synchronize(ctx)
			err, n.isUnsaved = errors.Join(err, logErr), true
		}
	}
	n.renewAttestations(listed)
	isRenewed := isComplete && listed.Rollover.Version == n.held.Rollover.Version && len(listed.Rollover.Attestation) > 0
	if listed.Rollover.Version > n.held.Rollover.Version || isRenewed {
		n.recordFrame(pointFrame{Rollover: listed.Rollover})
	}
	pushed := n.held
	if !isComplete || n.version.Compare(listed.Point) <= 0 {
		pushed.Objects = nil
	}
	if len(pushed.Objects) == 0 && pushed.Rollover.Version == listed.Rollover.Version {
		return err
	}
	version, pushErr := n.options.Repository.PushPoint(ctx, pushed)
	if len(pushed.Objects) > 0 && pushErr == nil {
		isRefused := version.Compare(n.version) < 0
		n.options.Logger.Info("lost objects pushed", "asn", n.held.ASN, "refused", isRefused)
		if isRefused && err == nil { // The next change of the mirror replaces them. Until then a complete index offers them again.
			n.version = version
		}
	}
	return errors.Join(err, pushErr)
}

func (n *network) saveFiles() error {
	err := n.file.Flush()
	for _, log := range n.logs {
		err = errors.Join(err, log.SaveCopy())
	}
	n.isUnsaved = err != nil
	return err
}
