package ca

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// repositoryClient accesses one publication point by file name.
type repositoryClient struct {
	*publication.Client
	pointURI string
}

func (r repositoryClient) readFiles(ctx context.Context) (map[string][]byte, model.Position, error) {
	objects, position, err := r.ReadBack(ctx)
	files := make(map[string][]byte, len(objects))
	for uri, content := range objects {
		files[strings.TrimPrefix(uri, r.pointURI)] = content
	}
	return files, position, err
}

// replaceFiles applies the difference in one delta, and fails unless the repository holds current.
func (r repositoryClient) replaceFiles(ctx context.Context, current, next map[string][]byte) (model.Position, error) {
	changes := publication.DiffObjects(current, next)
	for index := range changes {
		changes[index].URI = r.pointURI + changes[index].URI
	}
	return r.Publish(ctx, changes)
}

// publicLocations holds the URIs that a trust anchor's certificate and locator name.
type publicLocations struct {
	pointURI        string
	notificationURI string
	certificateURIs []string
}

func derivePublicLocations(replicaURLs []string) (locations publicLocations, err error) {
	if len(replicaURLs) == 0 {
		return locations, config.InputErrorf("at least one repository URL is required")
	}
	for index, text := range replicaURLs {
		base := strings.TrimSuffix(text, "/")
		parsed, err := url.Parse(base)
		if err != nil || parsed.Hostname() == "" || base != "https://"+parsed.Host {
			return locations, config.InputErrorf("repository URL %q is not of the form https://host:port", text)
		}
		if index == 0 {
			locations.pointURI = publication.FormatPointURI(strings.TrimSuffix(parsed.Host, ":"+parsed.Port()), 0)
			locations.notificationURI = base + api.PathNotification
		}
		locations.certificateURIs = append(locations.certificateURIs, base+api.PathTrustAnchor)
	}
	return locations, nil
}

// extractRepositoryHost returns the host of a CA certificate's rsync URIs, or "" if they follow another layout.
func extractRepositoryHost(certificate *rpki.Certificate) string {
	host, _, _ := publication.ParsePointURI(certificate.RepositoryURI)
	return host
}

func formatMemberFileName(asn uint32) string {
	return fmt.Sprintf("as%d%s", asn, rpki.CertificateExtension)
}

// deriveCertificateURI returns where the certificate of member asn, or of the trust anchor for 0, is published.
func deriveCertificateURI(certificate *rpki.Certificate, asn uint32) string {
	host := extractRepositoryHost(certificate)
	if asn == 0 {
		return publication.FormatTrustAnchorURI(host)
	}
	return publication.FormatPointURI(host, 0) + formatMemberFileName(asn)
}
