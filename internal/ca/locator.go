package ca

import (
	"bytes"
	"net/url"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// BuildSuccessorLocator returns the locator of the trust anchor's certificate next, at the hosts of tal.
func BuildSuccessorLocator(tal *rpki.TAL, next *rpki.Certificate) ([]byte, error) {
	uris := slices.Clone(tal.URIs)
	for index, text := range uris {
		uri, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		uri.Path = api.PathSuccessorAnchors + rpki.FormatFileName(next.SKI, rpki.CertificateExtension)
		uris[index] = uri.String()
	}
	return rpki.NewTAL(next, uris...).Marshal(), nil
}

// UpdateLocator returns the locator of the latest key that the successions of trust derive from the key of locator.
func UpdateLocator(locator []byte, trust api.Trust) ([]byte, error) {
	tal, err := rpki.ParseTAL(locator)
	if err != nil {
		return nil, err
	}
	successions := make([]rpki.Succession, len(trust.Successions))
	for index, succession := range trust.Successions {
		successions[index] = rpki.Succession(succession)
	}
	latest, err := tal.FollowSuccessions(trust.TrustAnchor, successions)
	if err != nil || bytes.Equal(latest.RawSubjectPublicKeyInfo, tal.SPKI) {
		return locator, err
	}
	return BuildSuccessorLocator(tal, latest)
}
