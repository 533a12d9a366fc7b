package feed

import (
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

// SignBatch returns batch with the signature of replica added.
func SignBatch(replica *identity.Credentials, batch revocation.Batch) (revocation.Batch, error) {
	value, chain, err := replica.Sign(batch.GetSignedBytes())
	batch.Signatures = append(slices.Clip(batch.Signatures), revocation.Signature{Value: value, Chain: chain})
	return batch, err
}

// Verifier checks the signatures of batches.
type Verifier struct {
	Credentials *identity.Credentials
	// ReplicaCount is from the node's own configuration, so that no replica can lower it.
	ReplicaCount int
	// GetRetiredNames lists the replicas that have been replaced. It may be nil.
	GetRetiredNames func() []string
}

// CountRequiredSignatures returns 2, so that one replica alone revokes no key, unless it is the only one.
func (v Verifier) CountRequiredSignatures() int { return min(max(v.ReplicaCount, 1), 2) }

// VerifyBatch returns the records of batch if enough distinct replicas have signed them.
func (v Verifier) VerifyBatch(batch revocation.Batch) ([]*revocation.Record, error) {
	requiredCount := v.CountRequiredSignatures()
	var signerNames []string
	for _, signature := range batch.Signatures[:min(len(batch.Signatures), requiredCount)] {
		name, err := v.VerifySignature(batch, signature)
		if err != nil {
			return nil, err
		}
		signerNames = append(signerNames, name)
	}
	if len(slices.Compact(signerNames)) < requiredCount {
		return nil, fmt.Errorf("the revocation records are signed by %q, expected %d distinct replicas", signerNames, requiredCount)
	}
	return revocation.ParseRecords(batch.Records)
}

// VerifySignature returns the name of the replica that has made signature for batch.
func (v Verifier) VerifySignature(batch revocation.Batch, signature revocation.Signature) (string, error) {
	signer, err := v.Credentials.Verify(batch.GetSignedBytes(), signature.Value, signature.Chain)
	switch {
	case err != nil:
		return "", fmt.Errorf("signature of the revocation records: %w", err)
	case !signer.IsFederation() || signer.Role != identity.RoleRepo:
		return "", fmt.Errorf("the revocation records are signed by %s, expected a replica", signer)
	case v.GetRetiredNames != nil && slices.Contains(v.GetRetiredNames(), signer.Name):
		return "", fmt.Errorf("replica %s, which has signed the revocation records, has been replaced", signer.Name)
	}
	return signer.Name, nil
}
