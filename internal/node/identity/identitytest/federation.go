// Package identitytest issues TLS credentials for tests.
package identitytest

import (
	"sync"
	"testing"

	"pathseal.example/pathseal/internal/node/identity"
)

// Federation is a TLS root that enrols members on demand.
type Federation struct {
	t           testing.TB
	mutex       sync.Mutex
	authorities map[uint32]*identity.Authority
}

// NewFederation creates a federation with no members.
func NewFederation(t testing.TB) *Federation {
	t.Helper()
	root, err := identity.NewRoot()
	if err != nil {
		t.Fatal(err)
	}
	return &Federation{t: t, authorities: map[uint32]*identity.Authority{identity.FederationASN: root}}
}

// GetAuthority returns the authority of network asn, or the root for ASN 0.
func (f *Federation) GetAuthority(asn uint32) *identity.Authority {
	f.t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.authorities[asn] == nil {
		member, err := f.authorities[identity.FederationASN].CreateMember(asn)
		if err != nil {
			f.t.Fatal(err)
		}
		f.authorities[asn] = member
	}
	return f.authorities[asn]
}

// IssueFiles writes credentials into a temporary directory.
func (f *Federation) IssueFiles(asn uint32, role identity.Role, name string) identity.Files {
	f.t.Helper()
	files, err := f.GetAuthority(asn).IssueFiles(f.t.TempDir(), role, name, "127.0.0.1")
	if err != nil {
		f.t.Fatal(err)
	}
	return files
}

// IssueCredentials returns in-memory credentials.
func (f *Federation) IssueCredentials(asn uint32, role identity.Role, name string) *identity.Credentials {
	f.t.Helper()
	credentials, err := f.GetAuthority(asn).IssueCredentials(role, name, "127.0.0.1")
	if err != nil {
		f.t.Fatal(err)
	}
	return credentials
}
