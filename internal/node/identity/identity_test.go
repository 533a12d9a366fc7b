package identity

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/url"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
)

func createAuthorities() (root, member *Authority) {
	root = testutil.Must(NewRoot())
	return root, testutil.Must(root.CreateMember(64500))
}

// runHandshake returns the client's identity as the server sees it.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (Identity, error) {
	listener := testutil.Must(tls.Listen("tcp", "127.0.0.1:0", serverConfig))
	defer func() { _ = listener.Close() }()
	client := tls.Client(testutil.Must(net.Dial("tcp", listener.Addr().String())), clientConfig)
	defer func() { _ = client.Close() }()
	go func() { _ = client.HandshakeContext(t.Context()) }()
	server := testutil.Must(listener.Accept()).(*tls.Conn)
	defer func() { _ = server.Close() }()
	if err := server.Handshake(); err != nil {
		return Identity{}, err
	}
	return FromConnection(server.ConnectionState())
}

func TestHandshakeAuthenticatesBothSides(t *testing.T) {
	root, member := createAuthorities()
	_, foreignMember := createAuthorities()
	repo := testutil.Must(root.IssueCredentials(RoleRepo, "0", "127.0.0.1"))
	router := testutil.Must(member.IssueCredentials(RoleRouter, "edge 1/å?"))
	foreign := testutil.Must(foreignMember.IssueCredentials(RoleRouter, "r1"))
	foreign.current.trustStore = repo.current.trustStore

	actual, err := runHandshake(t, repo.NewServerConfig(true), router.NewClientConfig(AcceptRole(FederationASN, RoleRepo)))
	if err != nil || actual != router.Identity() {
		t.Errorf("client = %v, %v; expected %v", actual, err, router.Identity())
	}
	standardClient := &tls.Config{RootCAs: newPool(repo.current.roots), ServerName: "127.0.0.1"}
	if _, err := runHandshake(t, repo.NewServerConfig(false), standardClient); err != ErrNoCertificate {
		t.Errorf("standard HTTPS client: %v, expected an anonymous connection", err)
	}
	for name, configs := range map[string][2]*tls.Config{
		"no client certificate":      {repo.NewServerConfig(true), standardClient},
		"unexpected server identity": {repo.NewServerConfig(true), router.NewClientConfig(AcceptRole(FederationASN, RoleCache))},
		"foreign client":             {repo.NewServerConfig(false), foreign.NewClientConfig(AcceptAny)},
		"foreign server":             {foreign.NewServerConfig(true), router.NewClientConfig(AcceptAny)},
	} {
		if _, err := runHandshake(t, configs[0], configs[1]); err == nil || err == ErrNoCertificate {
			t.Errorf("%s: handshake succeeded", name)
		}
	}
}

func TestMemberCannotCertifyOtherNames(t *testing.T) {
	root, member := createAuthorities()
	store := testutil.Must(parseTrustStore(root.RootPEM(), nil))
	const ownURI = "pathseal://as64500/router/r1"
	for _, test := range []struct {
		uris, dnsName, address string
		expectedValid          bool
	}{
		{uris: ownURI, expectedValid: true},
		{uris: "pathseal://as64501/router/r1"},
		{uris: "pathseal://as645001/router/r1"},
		{uris: "pathseal://federation/repo/0"},
		{uris: "pathseal://federation.as64500/operator/a"},
		{uris: "pathseal://federation@as64500/operator/a"},
		{uris: "pathseal://as64500/repo/0"},
		{uris: ownURI + " pathseal://as64501/router/r1"},
		{uris: ""},
		{uris: ownURI, dnsName: "repo.example"},
		{uris: ownURI, address: "127.0.0.1"},
		{uris: ownURI, address: "::1"},
	} {
		template := newTemplate("test", time.Hour)
		template.DNSNames = strings.Fields(test.dnsName)
		for uri := range strings.FieldsSeq(test.uris) {
			template.URIs = append(template.URIs, testutil.Must(url.Parse(uri)))
		}
		if test.address != "" {
			template.IPAddresses = []net.IP{net.ParseIP(test.address)}
		}
		leafPEM := testutil.Must(member.signCertificate(template, root.key.Public()))
		leaf := testutil.Must(parseFirstBlock(leafPEM, certificateBlock, x509.ParseCertificate))
		if _, err := store.verifyChain([]*x509.Certificate{leaf, member.certificate}); (err == nil) != test.expectedValid {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
	if _, err := root.SignMember(testutil.Must(member.CreateRequest()), 64501); err == nil {
		t.Error("a request of AS64500 was certified for AS64501")
	}
}

func TestSignatureBindsMessageAndSigner(t *testing.T) {
	root, member := createAuthorities()
	repo := testutil.Must(root.IssueCredentials(RoleRepo, "0"))
	router := testutil.Must(member.IssueCredentials(RoleRouter, "r1"))
	signature, chain, err := repo.Sign([]byte("serial 7"))
	if err != nil {
		t.Fatal(err)
	}
	if signer, err := router.Verify([]byte("serial 7"), signature, chain); err != nil || signer != repo.Identity() {
		t.Errorf("signer = %v, %v; expected %v", signer, err, repo.Identity())
	}
	if _, err := router.Verify([]byte("serial 8"), signature, chain); err == nil {
		t.Error("signature verifies for another message")
	}
	if _, err := router.Verify([]byte("serial 7"), signature, router.current.certificate.Certificate); err == nil {
		t.Error("signature verifies for another signer")
	}
}

func TestRenewedFilesTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, member := createAuthorities()
		directory := t.TempDir()
		files := testutil.Must(member.IssueFiles(directory, RoleRouter, "r1"))
		if mode := testutil.Must(os.Stat(files.KeyFile.String())).Mode(); mode != 0o600 {
			t.Errorf("key file mode = %v, expected 0600", mode)
		}
		credentials := testutil.Must(Load(files))
		initialExpiry := credentials.Expiry()
		for _, name := range []string{"r2", "r1"} {
			time.Sleep(time.Hour)
			testutil.Must(member.IssueFiles(directory, RoleRouter, name))
			if renewed := credentials.Expiry().After(initialExpiry); renewed != (name == "r1") {
				t.Errorf("files of %s: renewed = %v", name, renewed)
			}
		}
	})
}

func TestRevocationSurvivesSaveAndReachesRunningNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, member := createAuthorities()
		leaf := testutil.Must(member.IssueLeaf(RoleOperator, "anna"))
		signature, chain, _ := testutil.Must(NewCredentials(leaf)).Sign(nil)
		testutil.Must(0, member.RecordCertificate(leaf.CertificatePEM))
		testutil.Must(0, root.RecordCertificate(encodePEM(certificateBlock, member.certificate.Raw)))
		for issuer, revoke := range map[*Authority]func() error{
			member: func() error { return member.RevokeLeaves(RoleOperator, "anna") },
			root:   func() error { return root.RevokeMember(64500) },
		} {
			directory := t.TempDir()
			files := testutil.Must(issuer.IssueFiles(directory, RoleCache, "cache"))
			node := testutil.Must(Load(files))
			testutil.Must(node.Verify(nil, signature, chain))
			testutil.Must(0, revoke())
			testutil.Must(0, issuer.RecordCertificate(testutil.Must(issuer.IssueLeaf(RoleCA, "other")).CertificatePEM))
			testutil.Must(0, issuer.RevokeLeaves(RoleCA, "other"))
			testutil.Must(0, issuer.Save(directory))
			testutil.Must(0, os.WriteFile(files.CAFile.String(), testutil.Must(LoadAuthority(directory)).RootPEM(), 0o600))
			time.Sleep(ReloadInterval)
			if _, err := node.Verify(nil, signature, chain); err == nil || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("issuer AS%d: error = %v, expected a revocation", issuer.asn, err)
			}
		}
	})
}

func TestExpiredCredentialsLoadButAreRefusedByPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, member := createAuthorities()
		leaf := testutil.Must(member.IssueLeaf(RoleRouter, "r1"))
		time.Sleep(leafLifetime + time.Minute)
		credentials := testutil.Must(NewCredentials(leaf))
		signature, chain, _ := credentials.Sign(nil)
		if _, err := credentials.Verify(nil, signature, chain); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("error = %v, expected an expiry", err)
		}
	})
}

func TestMemberRefusesRenewalFromAnotherFederation(t *testing.T) {
	_, member := createAuthorities()
	foreignRoot := testutil.Must(NewRoot())
	certificate := testutil.Must(foreignRoot.SignMember(testutil.Must(member.CreateRequest()), 64500))
	if err := member.InstallCertificate(certificate, foreignRoot.RootPEM()); err == nil {
		t.Error("the member changed its root")
	}
}

func FuzzParse(f *testing.F) {
	f.Add("pathseal://as64500/router/r1")
	f.Add("pathseal://federation/operator/a%20b")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse(text); err == nil && (parsed.String() != text || parsed.Validate() != nil) {
			t.Errorf("Parse(%q) = %v", text, parsed)
		}
	})
}

func FuzzParseAuthority(f *testing.F) {
	_, member := createAuthorities()
	directory := f.TempDir()
	testutil.Must(0, member.Save(directory))
	f.Add(testutil.Must(os.ReadFile(directory + "/" + AuthorityFileName)))
	f.Add([]byte(`{"version": 2}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if authority, err := parseAuthority(text); err == nil {
			if _, err := authority.CreateRequest(); err != nil {
				t.Errorf("accepted authority has an unusable key: %v", err)
			}
		}
	})
}
