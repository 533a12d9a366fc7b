package publication

import (
	"context"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// ComputePointVersion returns the version of one network's objects, which are keyed by URI.
func ComputePointVersion(objects map[string][]byte) (latest api.PointVersion) {
	for uri, content := range objects {
		if !strings.HasSuffix(uri, rpki.ManifestExtension) {
			continue
		}
		if manifest, err := rpki.ParseManifest(content); err == nil {
			if version := (api.PointVersion{ThisUpdate: manifest.Validity.NotBefore, Number: manifest.Number}); version.Compare(latest) > 0 {
				latest = version
			}
		}
	}
	return latest
}

// ReadArchiveIndex returns what has changed since cursor.
func (c *Client) ReadArchiveIndex(ctx context.Context, cursor api.ArchiveCursor) (api.ArchiveIndex, error) {
	return callLog[api.ArchiveIndex](ctx, c, 0, api.PathArchiveIndex, cursor)
}

// PushPoint offers a copy of a point, and returns the version that the repository then has. It is earlier if the copy is refused.
func (c *Client) PushPoint(ctx context.Context, point api.ArchivedPoint) (api.PointVersion, error) {
	byteCount := 0
	for _, content := range point.Objects {
		byteCount += len(content)
	}
	return callLog[api.PointVersion](ctx, c, time.Duration(byteCount)*uploadTimePerByte, api.PathArchivePoint, point)
}

// PushTrust offers a copy of the TLS revocations and the trust anchor's key successions.
func (c *Client) PushTrust(ctx context.Context, trust api.Trust) error {
	_, err := callLog[struct{}](ctx, c, 0, api.PathArchiveTrust, trust)
	return err
}
