package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// checkPeer returns the reason for which node refuses peer, or nil.
func checkPeer(node, peer *Credentials) error {
	signature, chain, _ := peer.Sign(nil)
	_, err := node.Verify(nil, signature, chain)
	return err
}

func issueRouter(authority *Authority) *Credentials {
	return testutil.Must(authority.IssueCredentials(RoleRouter, "r1"))
}

func TestRevokedMemberRefusesItsOwnCredentialsAcrossRestarts(t *testing.T) {
	root, member := createAuthorities()
	router := issueRouter(member)
	path := filepath.Join(t.TempDir(), "updates.pem")
	require.NoError(t, router.PersistTrustUpdates(path))
	changed := router.WatchTrust()
	require.NoError(t, root.RevokeMember(64500), "the root has no record of the member's certificate")
	require.NoError(t, router.ApplyTrustUpdate(root.RootPEM()))
	<-changed
	require.NoError(t, router.SaveTrustUpdates())
	restarted := issueRouter(member)
	require.NoError(t, restarted.PersistTrustUpdates(path))
	enrolledAgain := testutil.Must(root.CreateMember(64500))
	for _, node := range []*Credentials{router, restarted} {
		require.True(t, node.IsAuthorityRevoked())
		require.ErrorContains(t, checkPeer(node, issueRouter(member)), "revoked")
		require.NoError(t, checkPeer(node, issueRouter(enrolledAgain)))
	}
}

func TestUpdateFromRestoredRootUndoesNoRevocation(t *testing.T) {
	root, first := createAuthorities()
	second, restored, node := testutil.Must(root.CreateMember(64501)), *root, issueRouter(root)
	require.NoError(t, root.RevokeMember(64500))
	require.NoError(t, restored.RevokeMember(64501))
	require.NoError(t, node.ApplyTrustUpdate(root.RootPEM()))
	require.NoError(t, node.ApplyTrustUpdate(restored.RootPEM()))
	require.ErrorContains(t, checkPeer(node, issueRouter(first)), "revoked")
	require.ErrorContains(t, checkPeer(node, issueRouter(second)), "revoked")
}

func TestMemberCannotRevokeAnotherNetwork(t *testing.T) {
	root, member := createAuthorities()
	leaf := testutil.Must(testutil.Must(root.CreateMember(64501)).IssueLeaf(RoleRouter, "r1"))
	peer := testutil.Must(NewCredentials(leaf))
	require.NoError(t, member.RecordCertificate(leaf.CertificatePEM))
	require.NoError(t, member.revokeSubject(peer.Identity().String()))
	require.NoError(t, member.RevokeMember(64501))

	replica := testutil.Must(root.IssueLeaf(RoleRepo, "0"))
	replica.RootPEM = slices.Concat(replica.RootPEM, member.revocationPEM)
	node := testutil.Must(NewCredentials(replica))
	require.ErrorContains(t, node.ApplyTrustUpdate(member.RootPEM()), "no active TLS root")
	require.NoError(t, checkPeer(node, peer))
}

func TestRootReplacementWorksInAnyOrderUntilRetirement(t *testing.T) {
	root, member := createAuthorities()
	for range 2 {
		require.NoError(t, root.RecordCertificate(encodePEM(certificateBlock, member.certificate.Raw)))
		oldNode := issueRouter(member)
		oldRoot := *root
		require.NoError(t, root.ReplaceRoot())
		require.Error(t, root.ReplaceRoot())
		require.Equal(t, []string{"as64500"}, root.ListPreviousRootHolders(nil))
		renewed := testutil.Must(root.SignMember(testutil.Must(member.CreateRequest()), 64500))
		require.NoError(t, root.RecordCertificate(renewed))
		require.NoError(t, member.InstallCertificate(renewed, root.RootPEM()))
		require.Empty(t, root.ListPreviousRootHolders(nil))
		newNode := issueRouter(member)
		for _, peer := range []*Credentials{newNode, issueRouter(root)} {
			require.NoError(t, checkPeer(oldNode, peer))
			require.NoError(t, checkPeer(peer, oldNode))
		}
		require.NoError(t, oldNode.ApplyTrustUpdate(root.RootPEM()))
		require.True(t, oldNode.IsRootReplaced())
		require.False(t, newNode.IsRootReplaced())

		require.NoError(t, root.RetirePreviousRoot())
		require.NoError(t, oldRoot.ReplaceRoot())
		require.NoError(t, oldRoot.RevokeMember(64500))
		for _, node := range []*Credentials{oldNode, newNode, issueRouter(root)} {
			require.NoError(t, node.ApplyTrustUpdate(root.RootPEM()))
			require.Error(t, node.ApplyTrustUpdate(oldRoot.RootPEM()), "update from a second successor of the retired root")
			require.Error(t, checkPeer(node, issueRouter(&oldRoot)), "second successor of the retired root")
			require.Error(t, checkPeer(node, oldNode))
			require.NoError(t, checkPeer(node, newNode))
		}
	}
}

func FuzzMergeTrustUpdates(f *testing.F) {
	root, member := createAuthorities()
	node := issueRouter(member)
	testutil.Must(0, root.ReplaceRoot())
	testutil.Must(0, root.RevokeMember(64501))
	f.Add(root.RootPEM())
	f.Fuzz(func(t *testing.T, update []byte) {
		if merged, err := node.MergeTrustUpdates(nil, update); err == nil {
			require.Equal(t, merged, testutil.Must(node.MergeTrustUpdates(merged, update)))
		}
	})
}

// copyAuthority returns the authority as a standby host or a backup has it.
func copyAuthority(t *testing.T, authority *Authority) *Authority {
	directory := t.TempDir()
	require.NoError(t, authority.Save(directory))
	return testutil.Must(LoadAuthority(directory))
}

// replaceCAFile has the effect of a reload after rootPEM was copied over the node's ca_file.
func replaceCAFile(node *Credentials, rootPEM []byte) {
	leaf := node.current.leaf
	leaf.RootPEM = rootPEM
	node.setMaterial(testutil.Must(parseKeyMaterial(leaf, node.current.update)))
}

func TestRevocationCoversEveryHostsCertificatesUntilItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, member := createAuthorities()
		for _, authority := range []*Authority{root, member} {
			standby := copyAuthority(t, authority)
			leaked := testutil.Must(authority.IssueCredentials(RoleOperator, "anna"))
			require.NoError(t, standby.RevokeLeaves(RoleOperator, "anna"))
			node := issueRouter(testutil.Must(root.CreateMember(64501)))
			update := testutil.Must(node.MergeTrustUpdates(nil, standby.ExportTrustUpdate()))
			require.NoError(t, node.ApplyTrustUpdate(update))
			require.ErrorContains(t, checkPeer(node, leaked), "revoked")
			require.True(t, standby.IsPublishedIn(update))
			require.False(t, standby.IsPublishedIn(nil))
			revocation := Revocation{authority.asn, leaked.Identity().String(), time.Now().Add(-clockSkewMargin).UTC()}
			require.Equal(t, []Revocation{revocation}, testutil.Must(ListRevocations(update)))

			require.NoError(t, authority.ImportRevocations(update))
			for _, issuer := range []*Authority{authority, standby} {
				require.NoError(t, checkPeer(node, testutil.Must(issuer.IssueCredentials(RoleOperator, "anna"))),
					"issued in the same second")
			}
			require.NoError(t, checkPeer(node, testutil.Must(authority.IssueCredentials(RoleOperator, "bertil"))))
		}
	})
}

func TestMemberUpdateRevokesOnlyItsOwnIdentities(t *testing.T) {
	root, member := createAuthorities()
	node := issueRouter(root)
	peers := []*Credentials{issueRouter(root), issueRouter(testutil.Must(root.CreateMember(64501)))}
	for _, peer := range peers {
		require.NoError(t, member.revokeSubject(peer.Identity().String()))
	}
	require.NoError(t, member.RevokeMember(64501))
	require.NoError(t, node.ApplyTrustUpdate(member.ExportTrustUpdate()))
	require.NotEmpty(t, node.current.update)
	require.Empty(t, testutil.Must(ListRevocations(node.current.update)))
	for _, peer := range peers {
		require.NoError(t, checkPeer(node, peer))
	}

	_, foreign := createAuthorities()
	require.NoError(t, foreign.RevokeLeaves(RoleRouter, "r1"))
	require.Empty(t, testutil.Must(node.MergeTrustUpdates(nil, foreign.ExportTrustUpdate())))
}

func TestMemberRevocationsAreBoundedAndExpireWithTheirCertificates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, member := createAuthorities()
		node := issueRouter(root)
		for index := range maxMemberListBytes / 200 {
			holder := Identity{ASN: 64500, Role: RoleRouter, Name: fmt.Sprintf("%0128d", index)}.String()
			member.issued = append(member.issued,
				issuedCertificate{Holder: holder, Serial: computeSubjectSerial(holder).Bytes(), RevokedAt: time.Now()})
		}
		require.NoError(t, member.RevokeLeaves(RoleRouter, "r1"))
		require.Empty(t, testutil.Must(node.MergeTrustUpdates(nil, member.ExportTrustUpdate())))

		time.Sleep(leafLifetime + 3*clockSkewMargin)
		require.NoError(t, member.RevokeLeaves(RoleRouter, "r2"))
		update := testutil.Must(node.MergeTrustUpdates(nil, member.ExportTrustUpdate()))
		require.Len(t, testutil.Must(ListRevocations(update)), 1)
		time.Sleep(leafLifetime - time.Minute)
		require.Equal(t, update, testutil.Must(node.MergeTrustUpdates(update, nil)))
		time.Sleep(3 * clockSkewMargin)
		require.Empty(t, testutil.Must(node.MergeTrustUpdates(update, nil)))
	})
}

// exhaustIssuanceQuota issues identities until the quota refuses one, revokes them all, and returns their number.
func exhaustIssuanceQuota(t *testing.T, member *Authority, namePrefix string) (count int) {
	holder := Identity{ASN: member.asn, Role: RoleOperator, Name: namePrefix + "0"}
	for member.CheckIssuanceQuota(holder) == nil {
		require.NoError(t, member.RecordCertificate(testutil.Must(member.IssueLeaf(holder.Role, holder.Name)).CertificatePEM))
		member.issued[len(member.issued)-1].RevokedAt = time.Now() // One CRL for all, instead of one per RevokeLeaves.
		member.issued = append(member.issued,
			issuedCertificate{Holder: holder.String(), Serial: computeSubjectSerial(holder.String()).Bytes(), RevokedAt: time.Now()})
		count++
		holder.Name = fmt.Sprint(namePrefix, count)
	}
	require.NoError(t, member.signRevocationList())
	return count
}

func TestEveryIdentityThatTwoHostsCanIssueCanBeRevoked(t *testing.T) {
	root, member := createAuthorities()
	node := issueRouter(root)
	standby := *member
	var update []byte
	expectedCount := 0
	for namePrefix, host := range map[string]*Authority{"first": member, "standby": &standby} {
		count := exhaustIssuanceQuota(t, host, namePrefix)
		require.Greater(t, count, 800)
		require.NoError(t, host.CheckIssuanceQuota(Identity{ASN: host.asn, Role: RoleOperator, Name: namePrefix + "0"}))
		expectedCount += count
		update = testutil.Must(node.MergeTrustUpdates(update, host.ExportTrustUpdate()))
	}
	require.Len(t, testutil.Must(ListRevocations(update)), expectedCount)
}

func TestLargeCRLsOfOtherMembersDoNotBlockARevocation(t *testing.T) {
	_, member := createAuthorities()
	largestList := make([]byte, maxMemberListBytes-blockOverheadBytes)
	var full bundle
	for index := range memberShareCount {
		authority := &x509.Certificate{Raw: member.certificate.Raw, SubjectKeyId: fmt.Append(nil, index)}
		full.memberAuthorities = append(full.memberAuthorities, authority)
		full.memberLists = append(full.memberLists, &x509.RevocationList{Raw: largestList, AuthorityKeyId: authority.SubjectKeyId})
		require.True(t, full.fitsMemberLimits(authority), "member %d", index)
	}
	// Base64 with line breaks takes 65 bytes for 48.
	for _, der := range [][]byte{{1}, largestList} {
		for _, blockType := range []string{memberAuthorityBlock, memberRevocationBlock} {
			require.LessOrEqual(t, len(encodePEM(blockType, der)), (len(der)+blockOverheadBytes)*65/48)
		}
	}
	require.GreaterOrEqual(t, MaxTrustUpdateBytes-maxMemberSectionBytes*65/48, 9<<20)
}

func TestMemberUsesItsWholeShareAfterOthersHaveUsedTheirs(t *testing.T) {
	const memberCount, entryCount = 26, 1150 // The update exceeds 8 MiB.
	root, _ := createAuthorities()
	var exports []byte
	for asn := uint32(65000); asn < 65000+memberCount; asn++ {
		member := testutil.Must(root.CreateMember(asn))
		for index := range entryCount - 1 {
			holder := Identity{ASN: asn, Role: RoleRouter, Name: fmt.Sprintf("%0128d", index)}.String()
			member.issued = append(member.issued,
				issuedCertificate{Holder: holder, Serial: computeSubjectSerial(holder).Bytes(), RevokedAt: time.Now()})
		}
		require.NoError(t, member.RevokeLeaves(RoleRouter, "r1"))
		exports = append(exports, member.ExportTrustUpdate()...)
	}
	update := testutil.Must(issueRouter(root).MergeTrustUpdates(nil, exports))
	require.Greater(t, len(update), 8<<20)
	require.Equal(t, memberCount*entryCount, len(testutil.Must(ListRevocations(update))))
}

func TestRevocationInCAFileOutlivesThatFile(t *testing.T) {
	root, member := createAuthorities()
	leaked := testutil.Must(member.IssueCredentials(RoleOperator, "anna"))
	restarted := issueRouter(member)
	require.NoError(t, member.RevokeLeaves(RoleOperator, "anna"))
	node := issueRouter(member)
	path := filepath.Join(t.TempDir(), "updates.pem")
	require.NoError(t, node.PersistTrustUpdates(path))
	require.NoError(t, node.RetainFileRevocations())
	require.NoError(t, node.SaveTrustUpdates())
	replaceCAFile(node, root.RootPEM())
	require.ErrorContains(t, checkPeer(node, leaked), "revoked")
	require.NoError(t, restarted.PersistTrustUpdates(path))
	require.ErrorContains(t, checkPeer(restarted, leaked), "revoked")
}

func TestSecondSuccessorOfALeakedRootIsNeverTrustedAgain(t *testing.T) {
	for _, hasCopyRetired := range []bool{false, true} {
		root, member := createAuthorities()
		leaked := copyAuthority(t, root)
		firstPEM := root.RootPEM()
		unrenewed := issueRouter(member)
		require.NoError(t, leaked.ReplaceRoot())
		if hasCopyRetired {
			require.NoError(t, leaked.RetirePreviousRoot())
		}
		unauthorizedRouter := issueRouter(testutil.Must(leaked.CreateMember(64500)))
		require.NoError(t, root.ReplaceRoot())
		require.NoError(t,
			member.InstallCertificate(testutil.Must(root.SignMember(testutil.Must(member.CreateRequest()), 64500)), root.RootPEM()))
		node := issueRouter(member)
		transitionPEM := member.RootPEM()
		require.NoError(t, root.RetirePreviousRoot())
		update := testutil.Must(node.MergeTrustUpdates(testutil.Must(node.MergeTrustUpdates(nil, leaked.RootPEM())), root.RootPEM()))
		require.NoError(t, node.ApplyTrustUpdate(update))
		for _, rootPEM := range [][]byte{root.RootPEM(), transitionPEM, firstPEM} {
			replaceCAFile(node, rootPEM)
			require.Error(t, checkPeer(node, unauthorizedRouter))
			require.Error(t, node.CheckRevocation(tls.ConnectionState{PeerCertificates: unauthorizedRouter.current.chain}), "an open connection")
			require.Error(t, checkPeer(node, unrenewed))
			require.NoError(t, checkPeer(node, issueRouter(member)))
		}
		require.NoError(t, unrenewed.ApplyTrustUpdate(update))
		require.Equal(t, hasCopyRetired, checkPeer(unrenewed, unauthorizedRouter) == nil, "only a new ca_file tells two retirements apart")

		require.NoError(t, member.ImportRevocations(update))
		require.NotContains(t, string(member.RootPEM()), string(firstPEM))
		require.Error(t, checkPeer(issueRouter(member), unrenewed))
	}
}

func TestRestoredRootLearnsWhichRequestKeysAreRevoked(t *testing.T) {
	root, member := createAuthorities()
	require.NoError(t, root.RecordCertificate(encodePEM(certificateBlock, member.certificate.Raw)))
	restored := copyAuthority(t, root)
	require.NoError(t, root.RevokeMember(64500))
	require.NoError(t, restored.ImportRevocations(root.ExportTrustUpdate()))
	_, isRevoked := restored.LookUpRequestKey(testutil.Must(member.CreateRequest()))
	require.True(t, isRevoked)
}

func TestMemberCRLWithoutSubjectEntriesIsDistributed(t *testing.T) {
	root, member := createAuthorities()
	leaf := testutil.Must(member.IssueLeaf(RoleOperator, "anna"))
	leaked := testutil.Must(NewCredentials(leaf))
	node := issueRouter(root)
	require.NoError(t, member.RecordCertificate(leaf.CertificatePEM))
	require.NoError(t, member.revokeHolder(leaked.Identity().String())) // This is the CRL of v0.2.0.
	require.False(t, member.IsPublishedIn(nil))
	require.NoError(t, node.ApplyTrustUpdate(member.ExportTrustUpdate()))
	require.ErrorContains(t, checkPeer(node, leaked), "revoked")
	require.NoError(t, checkPeer(node, testutil.Must(member.IssueCredentials(RoleOperator, "anna"))))
}
