package repo

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

// An attestation is a replica's signature, with its TLS key, on a write that only a TLS connection has authenticated.
// It lets a federation cache return that write after a recovery, but not invent one.

func encodeCommitStatement(hash authority.Hash) []byte {
	return append([]byte("pathseal operator commit v1"), hash[:]...)
}

func encodeRolloverStatement(asn uint32, record api.CARolloverRecord) []byte {
	content, _ := json.Marshal(normalizeRolloverTimes(record)) // JSON can hold a normalized time.
	return append(binary.BigEndian.AppendUint32([]byte("pathseal CA key rollover v1"), asn), content...)
}

// rolloverAttestation signs a record without its justification, whose fields a cache on v0.4.0 drops. No cache decodes an attestation,
// so the justification is carried in it, with the attestation of the complete record.
type rolloverAttestation struct {
	revocation.Signature
	Justification     api.Justification `json:"justification,omitzero"`
	RecordAttestation json.RawMessage   `json:"record_attestation,omitempty"`
}

func replaceJustification(record api.CARolloverRecord, justification api.Justification) api.CARolloverRecord {
	record.Reason, record.SuspectedAt = justification.Reason, justification.SuspectedAt
	return record
}

func attestRollover(credentials *identity.Credentials, asn uint32, record api.CARolloverRecord) (attested api.AttestedRollover, err error) {
	record = normalizeRolloverTimes(record)
	attestation := rolloverAttestation{Justification: api.Justification{Reason: record.Reason, SuspectedAt: record.SuspectedAt}}
	statement := encodeRolloverStatement(asn, replaceJustification(record, api.Justification{}))
	attestation.Value, attestation.Chain, err = credentials.Sign(statement)
	if err == nil && (record.Reason != "" || !record.SuspectedAt.IsZero()) {
		attestation.RecordAttestation, err = signAttestation(credentials, encodeRolloverStatement(asn, record))
	}
	if err != nil {
		return attested, err
	}
	attested.CARolloverRecord = record
	attested.Attestation, err = json.Marshal(attestation)
	return attested, err
}

// verifyRollover returns the record of attested, with the justification in its attestation.
func verifyRollover(credentials *identity.Credentials, asn uint32, attested api.AttestedRollover) (api.CARolloverRecord, error) {
	var attestation rolloverAttestation
	_ = json.Unmarshal(attested.Attestation, &attestation) // verifyAttestation refuses an incomplete one.
	record, signature := replaceJustification(attested.CARolloverRecord, attestation.Justification), attested.Attestation
	if len(attestation.RecordAttestation) > 0 {
		signature = attestation.RecordAttestation
	}
	return record, verifyAttestation(credentials, encodeRolloverStatement(asn, record), signature)
}

func signAttestation(credentials *identity.Credentials, statement []byte) ([]byte, error) {
	value, chain, err := credentials.Sign(statement)
	if err != nil {
		return nil, err
	}
	return json.Marshal(revocation.Signature{Value: value, Chain: chain})
}

// verifyAttestation accepts a replica that has been replaced since, unless its credentials are revoked. Its error has status 403.
func verifyAttestation(credentials *identity.Credentials, statement, attestation []byte) error {
	var signature revocation.Signature
	_ = json.Unmarshal(attestation, &signature) // Verify refuses an incomplete signature.
	signer, err := credentials.Verify(statement, signature.Value, signature.Chain)
	if err == nil && !identity.AcceptRole(identity.FederationASN, identity.RoleRepo)(signer) {
		err = fmt.Errorf("the signer is %s", signer)
	}
	if err != nil {
		return httpapi.Errorf(http.StatusForbidden, "no replica with valid credentials has attested it: %w", err)
	}
	return nil
}

// verifyOperatorCommit returns nil if a cache may push commit, which no signature of its authority covers.
func (r *replica) verifyOperatorCommit(commit *authority.Commit) error {
	if err := verifyAttestation(r.process.Credentials, encodeCommitStatement(commit.Hash), commit.Attestation); err != nil {
		return fmt.Errorf("revision %d of %s is an operator's, and %w", commit.Revision, commit.Log, err)
	}
	return nil
}

// maxRenewedAttestationCount limits what the commits of one member add to an api.ArchiveIndex.
const maxRenewedAttestationCount = 256

// attestTrailingCommits attests again the first operator's commits after the last signed one of chain.
// A cache could not return them once the credentials of their first attester are revoked or have expired.
func (r *replica) attestTrailingCommits(chain authority.Chain) (attestations map[authority.Hash][]byte, err error) {
	start := len(chain.Links)
	for ; start > 0 && !chain.Links[start-1].HasCheckpoint; start-- {
		if commit, _, err := authority.DecodeCommit(chain.Links[start-1].Content); err != nil || commit.Operator == "" {
			break
		}
	}
	attestations = map[authority.Hash][]byte{}
	for _, link := range chain.Links[start:min(len(chain.Links), start+maxRenewedAttestationCount)] {
		if attestations[link.Hash], err = signAttestation(r.process.Credentials, encodeCommitStatement(link.Hash)); err != nil {
			return nil, err
		}
	}
	return attestations, nil
}
