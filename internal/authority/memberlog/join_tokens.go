package memberlog

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/identity"
)

// The kinds of a token's events. Each has a JoinToken as its Data, and none has a subject, so a merge never skips one.
const (
	kindTokenIssued  ledger.Kind = "join_token_issued"
	kindTokenUsed    ledger.Kind = "join_token_used"    // Digest and Use
	kindTokenRevoked ledger.Kind = "join_token_revoked" // Digest
)

// JoinToken lets one key obtain the TLS certificate of Role and Name. Its times are on the repository's clock.
type JoinToken struct {
	// Digest is that of the secret.
	Digest    string        `json:"digest"`
	Role      identity.Role `json:"role,omitempty"`
	Name      string        `json:"name,omitempty"`
	CreatedAt time.Time     `json:"created_at,omitzero"`
	ExpiresAt time.Time     `json:"expires_at,omitzero"`
	CreatedBy string        `json:"created_by,omitempty"`
	// CreatorChain is the DER certificate chain of CreatedBy, whose revocation voids the token. A use deletes it.
	CreatorChain [][]byte `json:"creator_chain,omitempty"`
	// HolderRevokedAt is the time of the latest revocation of Role and Name before the issue. A later one voids the token.
	HolderRevokedAt time.Time `json:"holder_revoked_at,omitzero"`
	// RouterASN is 0 to keep the enrolled AS number, or for a new router the member's own.
	RouterASN  uint32    `json:"router_asn,omitempty"`
	MayReplace bool      `json:"may_replace,omitempty"`
	IsRevoked  bool      `json:"is_revoked,omitempty"`
	Use        *TokenUse `json:"use,omitempty"`
}

func (t JoinToken) isForRouter(name string) bool {
	return t.Role == identity.RoleRouter && t.Name == name
}

// TokenUse records which key has used a token.
type TokenUse struct {
	Time    time.Time `json:"time"`
	Address string    `json:"address"`
	// PublicKey is a DER SubjectPublicKeyInfo.
	PublicKey []byte `json:"public_key"`
	// CertificatePEM also answers each repetition: a new certificate would escape a revocation of the first.
	CertificatePEM []byte `json:"certificate_pem"`
	// RevokesEarlier means that no answer precedes the revocation of the holder's earlier certificates.
	RevokesEarlier bool `json:"revokes_earlier,omitempty"`
}

// JoinTokens is in order of issue, and immutable. Each issue drops the expired ones.
type JoinTokens []JoinToken

func (t JoinTokens) findIndex(digest string) int {
	return slices.IndexFunc(t, func(token JoinToken) bool { return token.Digest == digest })
}

// FindToken returns the token whose secret has digest.
func (t JoinTokens) FindToken(digest string) (token JoinToken, isFound bool) {
	if index := t.findIndex(digest); index >= 0 {
		return t[index], true
	}
	return JoinToken{}, false
}

// SelectUnexpired returns the tokens that expire after now.
func (t JoinTokens) SelectUnexpired(now time.Time) JoinTokens {
	return slices.DeleteFunc(slices.Clone(t), func(token JoinToken) bool { return !token.ExpiresAt.After(now) })
}

// applyEvent keeps the first issue and the first use of each token.
func (t JoinTokens) applyEvent(event authority.Event) JoinTokens {
	changed := decodeData[JoinToken](event)
	index := t.findIndex(changed.Digest)
	switch {
	case index < 0 && event.Kind == kindTokenIssued && changed.Digest != "":
		return append(t.SelectUnexpired(changed.CreatedAt), changed)
	case index >= 0 && event.Kind == kindTokenUsed && t[index].Use == nil:
		t = slices.Clone(t)
		t[index].Use, t[index].CreatorChain = changed.Use, nil
	case index >= 0 && event.Kind == kindTokenRevoked:
		t = slices.Clone(t)
		t[index].IsRevoked = true
	}
	return t
}

// revokeRouterTokens keeps a token from undoing a later decommissioning.
func (t JoinTokens) revokeRouterTokens(routerName string) JoinTokens {
	t = slices.Clone(t)
	for index, token := range t {
		t[index].IsRevoked = token.IsRevoked || token.isForRouter(routerName)
	}
	return t
}

// IssueToken returns the event that adds token.
func (a Author) IssueToken(token JoinToken) authority.Event {
	return newEvent(a.newEntry(kindTokenIssued, ""), token)
}

// UseToken returns the event that binds a token to one key.
func (a Author) UseToken(digest string, use TokenUse) authority.Event {
	return newEvent(a.newEntry(kindTokenUsed, ""), JoinToken{Digest: digest, Use: &use})
}

// RevokeToken returns the event that ends a token.
func (a Author) RevokeToken(digest string) authority.Event {
	return newEvent(a.newEntry(kindTokenRevoked, ""), JoinToken{Digest: digest})
}
