// Package identity owns the federation's TLS public key infrastructure: who a
// node is, how it proves that, and the authorities that issue its certificate.
//
// The federation root signs federation nodes and one intermediate authority per
// member. Name constraints confine a member's authority to URIs of its own
// network and deny it every IP address and resolvable DNS name.
package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	uriScheme      = "pathseal"
	federationHost = "federation"
	maxNameBytes   = 128
)

// FederationASN is the Identity.ASN of nodes that the federation itself runs.
const FederationASN = 0

// Role is the function of a certificate's holder.
type Role string

// The roles.
const (
	RoleRepo     Role = "repo"
	RoleCache    Role = "cache"
	RoleCA       Role = "ca"
	RoleRouter   Role = "router"
	RoleOperator Role = "operator"
	// RoleHostedCA is a process of the federation that runs members' CAs.
	RoleHostedCA Role = "hosted-ca"
	// RoleViewer reads what an operator reads, and can change nothing.
	RoleViewer Role = "viewer"
)

// IsNode reports whether a daemon has the role, and not a person.
func (r Role) IsNode() bool { return r != RoleOperator && r != RoleViewer }

// ErrNoCertificate reports that the peer presented no certificate.
var ErrNoCertificate = errors.New("peer presented no TLS certificate")

// Identity names the holder of a leaf certificate.
type Identity struct {
	ASN  uint32 `json:"asn"`
	Role Role   `json:"role"`
	Name string `json:"name"`
}

// IsFederation reports whether the federation, not a member, runs the holder.
func (i Identity) IsFederation() bool { return i.ASN == FederationASN }

// String returns the URI form, such as pathseal://as64500/router/r1.
func (i Identity) String() string { return i.buildURI().String() }

// Validate checks the role and the name. Only the federation has the roles repo and hosted-ca.
func (i Identity) Validate() error {
	if !slices.Contains([]Role{RoleRepo, RoleCache, RoleCA, RoleRouter, RoleOperator, RoleViewer, RoleHostedCA}, i.Role) {
		return fmt.Errorf("unknown role %q: expected repo, cache, ca, hosted-ca, router, operator or viewer", i.Role)
	}
	if (i.Role == RoleRepo || i.Role == RoleHostedCA) && !i.IsFederation() {
		return fmt.Errorf("role %s is reserved for the federation, not AS%d", i.Role, i.ASN)
	}
	return ValidateName(i.Name)
}

// ValidateName checks that name is 1 to 128 bytes of UTF-8 without control characters.
func ValidateName(name string) error {
	if name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("name %.140q must be 1 to %d bytes of UTF-8 without control characters", name, maxNameBytes)
	}
	return nil
}

func (i Identity) buildURI() *url.URL {
	return &url.URL{Scheme: uriScheme, Host: formatHost(i.ASN), Path: "/" + string(i.Role) + "/" + i.Name}
}

func formatHost(asn uint32) string {
	if asn == FederationASN {
		return federationHost
	}
	return "as" + strconv.FormatUint(uint64(asn), 10)
}

// parseHost accepts only the canonical output of formatHost.
func parseHost(host string) (uint32, error) {
	asn, _ := strconv.ParseUint(strings.TrimPrefix(host, "as"), 10, 32)
	if formatHost(uint32(asn)) != host {
		return 0, fmt.Errorf("invalid network %q: expected %q or asNUMBER", host, federationHost)
	}
	return uint32(asn), nil
}

// Parse decodes the URI form of an identity.
func Parse(text string) (Identity, error) {
	uri, err := url.Parse(text)
	if err != nil {
		return Identity{}, err
	}
	parsed, err := parseURI(uri)
	if err == nil && parsed.String() != text {
		return Identity{}, fmt.Errorf("identity URI %q is not canonical: expected %q", text, parsed)
	}
	return parsed, err
}

// parseURI formats no URI, because it runs several times for each request.
func parseURI(uri *url.URL) (Identity, error) {
	asn, err := parseHost(uri.Host)
	if err != nil {
		return Identity{}, err
	}
	role, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	parsed := Identity{ASN: asn, Role: Role(role), Name: name}
	if err := parsed.Validate(); err != nil {
		return Identity{}, err
	}
	if *parsed.buildURI() != *uri {
		return Identity{}, fmt.Errorf("identity URI %q is not canonical: expected %q", uri, parsed)
	}
	return parsed, nil
}

// FromCertificate returns the identity that a leaf claims, without verifying it.
func FromCertificate(certificate *x509.Certificate) (Identity, error) {
	if len(certificate.URIs) != 1 || certificate.IsCA {
		return Identity{}, fmt.Errorf("certificate %q is not a leaf with exactly one identity URI", certificate.Subject)
	}
	return parseURI(certificate.URIs[0])
}

// FromConnection returns the peer of a connection whose handshake completed
// under Credentials.NewServerConfig or Credentials.NewClientConfig.
func FromConnection(state tls.ConnectionState) (Identity, error) {
	if !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return Identity{}, ErrNoCertificate
	}
	return FromCertificate(state.PeerCertificates[0])
}

// AcceptRole returns a predicate for holders of role in the network asn.
func AcceptRole(asn uint32, role Role) func(Identity) bool {
	return func(peer Identity) bool { return peer.ASN == asn && peer.Role == role }
}

// AcceptAny is the predicate for every identity under the federation root.
func AcceptAny(Identity) bool { return true }
