// Package authority owns the log of one authority, which is a member's enrolment or the federation: its signed, hash-chained
// commits, the merge of two copies, and the versions that order their decisions. It contains no I/O and reads no clock.
package authority

import (
	"crypto"
	"crypto/hmac"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// Limits of one commit.
const (
	MaxCommitBytes = 32 << 20
	MaxEventCount  = 16384
	// maxAttestationBytes bounds what a holder can add to an operator's commit without changing its hash.
	maxAttestationBytes = 12 << 10
)

// ID names a log. The zero ID is the federation's.
type ID struct {
	ASN uint32 `json:"asn"`
	// Enrolment is the SKI of the enrolment's first CA key.
	Enrolment model.SKI `json:"enrolment,omitzero"`
}

// String names the authority for operators.
func (id ID) String() string {
	if id == (ID{}) {
		return "the federation"
	}
	return fmt.Sprintf("AS%d (enrolment %.8s)", id.ASN, id.Enrolment)
}

// Hash identifies a commit and, through Commit.Previous, all of its ancestors.
type Hash [sha256.Size]byte

// IsZero reports whether the hash is unset.
func (h Hash) IsZero() bool { return h == Hash{} }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("hash %.80q is not %d hexadecimal digits", text, 2*len(h))
	}
	*h = Hash(decoded)
	return nil
}

// Event is one decision. If the ledger knows its Kind, the repository also appends Entry to the ledger.
type Event struct {
	ledger.Entry
	// Data is opaque to the repository. A commit stores its bytes unchanged.
	Data json.RawMessage `json:"data,omitempty"`
	// Version is 0 in an event that has the version of its commit's time, and in one that is not committed yet.
	Version Version `json:"version,omitempty"`
}

// Commit is one revision of a log.
type Commit struct {
	Log      ID
	Revision uint64
	Previous Hash
	// Time is on the repository's clock, or on the author's in a commit of v0.4.0.
	Time   time.Time
	Events []Event
	// Checkpoint, unless it is empty, is the encoded state before Events. Revision 1, the seed, always has one.
	Checkpoint []byte
	// Versions and Retained belong to Checkpoint, unless v0.4.0 has written it. See SetVersions.
	Versions []byte
	Retained []Event
	// Operator is the TLS identity for which the repository wrote this commit, which the authority then does not sign.
	Operator string
	// ReplayOf, unless it is zero, is the origin of a decision that this commit repeats. That shared the log up to revision ReplayBase,
	// which only v0.4.0 reads. A commit from an outbox is the first with its origin, and ReplayBase is its own revision.
	ReplayOf   Hash
	ReplayBase uint64

	// The remaining fields are set by DecodeCommit. Signer is zero for an operator's commit.
	Hash   Hash
	Signer model.SKI
	// Attestation takes the signature's bytes in an operator's commit: a replica's signature of Hash, not verified here. It may be empty.
	Attestation []byte
	// mac is empty unless EncodeWithSecret has had a secret.
	mac []byte
}

// Fold derives an authority's state from its log.
type Fold[State any] interface {
	// ApplyCommit returns the state after the events of commit. It must not modify state, and must ignore unknown kinds
	// and events that are already in effect.
	ApplyCommit(state State, commit *Commit) State
	// EncodeState returns a checkpoint, which must not be empty.
	EncodeState(state State) ([]byte, error)
	DecodeState(checkpoint []byte) (State, error)
	// MergeState returns current with what other has of each subject that is later there, and the union of what has no subject.
	// compareVersions is positive for such a subject. The events, which are in effect in merged, are those that the ledger then lacks.
	MergeState(current, other State, compareVersions func(subject string) int) (merged State, events []Event)
	Subjects
}

// operatorKinds only restrict a member, so a replica that forges one cannot make a CA certify anything.
var operatorKinds = []ledger.Kind{ledger.KindEmergencyRequested, ledger.KindQuarantined, ledger.KindDecommissioned, ledger.KindFrozen}

// IsOperatorKind reports whether an unsigned commit may have an event of kind.
func IsOperatorKind(kind ledger.Kind) bool { return slices.Contains(operatorKinds, kind) }

// Encode returns the link of c, signed by key. key must be nil for an operator's commit.
func (c *Commit) Encode(key crypto.Signer) (Link, error) { return c.EncodeWithSecret(key, nil) }

// EncodeWithSecret is Encode for a host that has the authority's secret, unless that is nil. It adds a MAC, which the signature covers.
func (c *Commit) EncodeWithSecret(key crypto.Signer, secret []byte) (link Link, err error) {
	var publicKey, signature, mac []byte
	if key != nil {
		if publicKey, err = x509.MarshalPKIXPublicKey(key.Public()); err != nil {
			return Link{}, err
		}
	}
	body, err := encodeBody(c, publicKey)
	if err = errors.Join(err, c.validateFields(key != nil)); err != nil {
		return Link{}, err
	}
	hash := hashBody(body)
	if key != nil {
		if secret != nil {
			mac = computeMAC(secret, hash)
		}
		if signature, err = key.Sign(nil, computeSignedDigest(hash, mac), crypto.SHA256); err != nil {
			return Link{}, err
		}
	}
	content := append(append(body, signature...), mac...)
	return c.newLink(hash, content), checkSize(content)
}

// IsAuthenticated reports whether a holder of secret has written the decoded commit. The signature of a replaced key cannot show that.
func (c *Commit) IsAuthenticated(secret []byte) bool {
	return secret != nil && hmac.Equal(c.mac, computeMAC(secret, c.Hash))
}

func computeMAC(secret []byte, hash Hash) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(hash[:])
	return mac.Sum(nil)
}

func computeSignedDigest(hash Hash, mac []byte) []byte {
	if len(mac) == 0 {
		return hash[:]
	}
	digest := sha256.Sum256(slices.Concat([]byte("pathseal authenticated commit"), hash[:], mac))
	return digest[:]
}

// DecodeCommit parses content and verifies its signature. The caller decides whether it trusts Commit.Signer.
// The results refer to content.
func DecodeCommit(content []byte) (*Commit, Link, error) {
	if err := checkSize(content); err != nil {
		return nil, Link{}, err
	}
	commit, publicKey, signature, err := decodeBody(content)
	if err != nil {
		return nil, Link{}, err
	}
	commit.Hash = hashBody(content[:len(content)-len(signature)])
	switch err = commit.validateFields(len(publicKey) > 0); {
	case err != nil:
	case commit.Operator == "":
		commit.Signer, commit.mac, err = verifySignature(publicKey, commit.Hash, signature)
	case len(signature) > maxAttestationBytes:
		err = fmt.Errorf("the attestation has %d bytes; the limit is %d", len(signature), maxAttestationBytes)
	default:
		commit.Attestation = signature
	}
	if err != nil {
		return nil, Link{}, fmt.Errorf("revision %d of %s: %w", commit.Revision, commit.Log, err)
	}
	return commit, commit.newLink(commit.Hash, content), nil
}

// DecodeSequence decodes commits of log id. Each must follow the one before, unless it has a checkpoint and a later revision.
func DecodeSequence(id ID, contents [][]byte) (commits []*Commit, links []Link, err error) {
	for index, content := range contents {
		commit, link, err := DecodeCommit(content)
		switch {
		case err != nil:
			return nil, nil, err
		case commit.Log != id:
			return nil, nil, fmt.Errorf("commit belongs to %s, expected %s", commit.Log, id)
		case index > 0 && !link.CanFollow(links[index-1].Revision, links[index-1].Hash):
			return nil, nil, fmt.Errorf("revision %d of %s does not follow revision %d", link.Revision, id, links[index-1].Revision)
		}
		commits, links = append(commits, commit), append(links, link)
	}
	return commits, links, nil
}

// FindUntrusted returns the last commit of sequence that checkCommit refuses, and that error. It skips a commit that a later
// signed one covers by its hash, so earlier commits may have been signed by keys that are replaced since.
func FindUntrusted(sequence []*Commit, checkCommit func(*Commit) error) (index int, err error) {
	isCovered := false
	for index, commit := range slices.Backward(sequence) {
		if isCovered = isCovered && sequence[index+1].Previous == commit.Hash; !isCovered {
			if err := checkCommit(commit); err != nil {
				return index, err
			}
			isCovered = commit.Operator == ""
		}
	}
	return len(sequence), nil
}

func (c *Commit) newLink(hash Hash, content []byte) Link {
	return Link{
		Revision: c.Revision, Hash: hash, Previous: c.Previous, ReplayOf: c.ReplayOf, HasCheckpoint: len(c.Checkpoint) > 0, Content: content,
	}
}

func (c *Commit) validateFields(isSigned bool) error {
	needsSignature := func(event Event) bool {
		return !IsOperatorKind(event.Kind) || len(event.Data) > 0 || event.Member != c.Log.ASN
	}
	switch {
	case c.Revision == 0 || c.Revision > maxRevision || (c.Revision == 1) != c.Previous.IsZero():
		return fmt.Errorf("revision must be 1 to %d, and name a previous commit unless it is 1", uint64(maxRevision))
	case c.Revision == 1 && len(c.Checkpoint) == 0:
		return errors.New("the first commit must have a checkpoint")
	case (c.Log.ASN == 0) != c.Log.Enrolment.IsZero():
		return errors.New("a member's log must name an enrolment, and the federation's must not")
	case isSigned != (c.Operator == ""):
		return errors.New("a commit must have either a signature or an operator")
	case !isSigned && (c.Log.ASN == 0 || len(c.Checkpoint) > 0 || !c.ReplayOf.IsZero() || slices.ContainsFunc(c.Events, needsSignature)):
		return fmt.Errorf("an unsigned commit may hold only a member's events of the kinds %q", operatorKinds)
	}
	return nil
}

func checkSize(content []byte) error {
	if len(content) > MaxCommitBytes {
		return fmt.Errorf("commit has %d bytes; the limit is %d", len(content), MaxCommitBytes)
	}
	return nil
}

func hashBody(body []byte) Hash {
	digest := sha256.New()
	digest.Write([]byte("pathseal authority commit"))
	digest.Write(body)
	return Hash(digest.Sum(nil))
}

// maxKeyBits bounds the time of one verification.
const maxKeyBits = 4096

// verifySignature returns the signer, and the MAC if trailer has one after the signature.
func verifySignature(publicKey []byte, hash Hash, trailer []byte) (signer model.SKI, mac []byte, err error) {
	parsed, err := x509.ParsePKIXPublicKey(publicKey)
	key, isRSA := parsed.(*rsa.PublicKey)
	if err != nil || !isRSA || key.N.BitLen() > maxKeyBits {
		return signer, nil, fmt.Errorf("the signer is not an RSA key of at most %d bits", maxKeyBits)
	}
	signature := trailer
	if len(trailer) == key.Size()+sha256.Size {
		signature, mac = trailer[:key.Size()], trailer[key.Size():]
	}
	if err := rsa.VerifyPKCS1v15(key, crypto.SHA256, computeSignedDigest(hash, mac), signature); err != nil {
		return signer, nil, fmt.Errorf("signature: %w", err)
	}
	return sha1.Sum(x509.MarshalPKCS1PublicKey(key)), mac, nil // RFC 6487 section 4.8.2
}
