package anchor

import (
	"net/url"
	"strings"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki/publication"
)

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
