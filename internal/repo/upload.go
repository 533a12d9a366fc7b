package repo

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"net/http"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// mergeUpload returns the upload that results from one batch. A batch with another ID starts a new upload.
func mergeUpload(stored, batch api.Upload) api.Upload {
	merged := api.Upload{ID: batch.ID, Objects: copyMap(batch.Objects)}
	if stored.ID == batch.ID {
		maps.Copy(merged.Objects, stored.Objects)
	}
	return merged
}

func (s *writeServer) addUpload(request *http.Request, batch api.Upload) (struct{}, error) {
	asn := httpapi.GetCaller(request).ASN
	_, err := s.replica.commitLeased(request, func(current *state) (*command, error) {
		owner := current.getPublisher(asn)
		changes := publication.DiffObjects(nil, batch.Objects)
		if asn != 0 && owner.Membership != membershipCertified {
			return nil, httpapi.Errorf(http.StatusForbidden, "the trust anchor publishes no unrevoked certificate for AS%d", asn)
		}
		if batch.ID == 0 || checkURIs(publication.FormatPointURI(current.RsyncHost, asn), changes) != nil ||
			slices.ContainsFunc(changes, func(change publication.Change) bool { return !change.PublishesROA() }) {
			return nil, httpapi.Errorf(http.StatusBadRequest, "an upload must have an id and hold only ROAs of AS%d", asn)
		}
		merged := mergeUpload(owner.Upload, batch)
		if merged.ID == owner.Upload.ID && len(merged.Objects) == len(owner.Upload.Objects) {
			return nil, nil
		}
		if err := current.checkUploadQuota(asn, merged.Objects); err != nil {
			return nil, httpapi.Errorf(http.StatusRequestEntityTooLarge, "%w", err)
		}
		return &command{Upload: &batch}, nil
	})
	return struct{}{}, err
}

// uploadLargeQuery replicates the ROAs of a large standard query in batches, so that it does not
// occupy the log as one entry. It returns the ID of the upload, or 0 if it made none.
func (s *writeServer) uploadLargeQuery(request *http.Request, document []byte, changes []publication.Change) (uint64, error) {
	objects := map[string][]byte{}
	publication.ApplyChanges(objects, changes)
	batches := publication.SplitUpload(publication.SelectROAs(objects))
	if len(batches) <= 1 || s.replica.view.Load().state.getFormatVersion() < ledgerFormatVersion {
		return 0, nil
	}
	if err := measureROAs(objects).CheckQuota(); err != nil {
		return 0, newRefusal(publication.CodeOtherError, "%v", err)
	}
	digest := sha256.Sum256(document)
	uploadID := binary.BigEndian.Uint64(digest[:]) | 1 // A repeated query continues the same upload.
	for _, batch := range batches {
		if _, err := s.addUpload(request, api.Upload{ID: uploadID, Objects: batch}); err != nil {
			return 0, err
		}
	}
	return uploadID, nil
}

// addUploadedChanges returns changes with a change for each uploaded object that they do not name.
func (p *publisher) addUploadedChanges(changes []publication.Change) []publication.Change {
	unnamed := maps.Clone(p.Upload.Objects)
	for _, change := range changes {
		delete(unnamed, change.URI)
	}
	replaced := maps.Clone(p.Objects)
	maps.DeleteFunc(replaced, func(uri string, _ []byte) bool { return unnamed[uri] == nil })
	return slices.Concat(changes, publication.DiffObjects(replaced, unnamed))
}

// referToUpload removes from a validated command the content that addUploadedChanges restores.
// It reports false if the command does not publish every object of the upload.
func (c *publicationCommand) referToUpload(owner publisher, nextObjects map[string][]byte) bool {
	for uri, content := range owner.Upload.Objects {
		if !bytes.Equal(content, nextObjects[uri]) {
			return false
		}
	}
	c.UploadVersion = owner.UploadVersion
	c.Changes = slices.DeleteFunc(c.Changes, func(change publication.Change) bool { return owner.Upload.Objects[change.URI] != nil })
	return true
}
