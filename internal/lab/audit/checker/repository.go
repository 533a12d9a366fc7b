package checker

import (
	"crypto/x509"
	"math/big"
	"path"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// ReplicaContent is the result of one quorum-confirmed RRDP read from a replica.
type ReplicaContent struct {
	NodeID string
	// Period runs from before the request to after the response.
	Period   Interval
	Err      error
	Position model.Position
	// Objects is keyed by rsync URI.
	Objects map[string][]byte
}

// publishedItem is a subject key identifier or a revoked serial number in one publication point.
type publishedItem struct {
	asn   uint32
	value string
}

// EvaluateReplica checks that a replica holds every acknowledged publication and
// revocation (P3).
// A replica that is recovering from a fault is exempted as ReasonConverging.
func EvaluateReplica(history *History, content *ReplicaContent) *Findings {
	findings := &Findings{}
	start, end := content.Period.Start, content.Period.End
	violation := Violation{Promise: P3, Router: content.NodeID, Time: start}
	switch {
	case content.Err == nil:
	case !history.ReachedQuorum(content.NodeID, start, end):
		return findings
	case !history.ReachedQuorum(content.NodeID, start.Add(-history.GetRecoveryTime()), end):
		findings.Exemptions[ReasonConverging].Count++
		return findings
	default:
		findings.Counts[P3].Checked++
		findings.addViolation(violation, "the replica serves nothing although no fault affects it: %v", content.Err)
		return findings
	}
	findings.Counts[P3].Checked++
	if expected := history.getAcknowledgedPosition(start); content.Position.Compare(expected) < 0 {
		findings.addViolation(violation, "the replica is at position %v, but position %v was acknowledged", content.Position, expected)
	}
	certified, revoked := indexObjects(content.Objects)
	for _, k := range history.published {
		if k.publication.acknowledgedAt.Before(start.Add(-history.clockSkew)) && !k.revocation.wasRequestedBy(end.Add(history.clockSkew)) {
			findings.Counts[P3].Checked++
			if !certified[publishedItem{k.ASN, string(k.SKI[:])}] {
				findings.addViolation(violation, "the acknowledged certificate of key %s of AS%d is missing", k.SKI, k.ASN)
			}
		}
	}
	for _, k := range history.revoked {
		if k.revocation.acknowledgedAt.Before(start.Add(-history.clockSkew)) {
			serial, ok := new(big.Int).SetString(k.certificateSerial, 16)
			findings.Counts[P3].Checked++
			if !ok || !revoked[publishedItem{k.ASN, serial.String()}] {
				findings.addViolation(violation, "the acknowledged revocation of key %s of AS%d (serial %s) is not on the CRL",
					k.SKI, k.ASN, k.certificateSerial)
			}
		}
	}
	return findings
}

// indexObjects uses crypto/x509 alone. An object that does not parse contributes nothing.
func indexObjects(objects map[string][]byte) (certified, revoked map[publishedItem]bool) {
	certified, revoked = map[publishedItem]bool{}, map[publishedItem]bool{}
	for uri, der := range objects {
		directory, _ := path.Split(uri)
		_, asn, err := publication.ParsePointURI(directory)
		if err != nil {
			continue
		}
		switch path.Ext(uri) {
		case ".cer":
			if certificate, err := x509.ParseCertificate(der); err == nil {
				certified[publishedItem{asn, string(certificate.SubjectKeyId)}] = true
			}
		case ".crl":
			if list, err := x509.ParseRevocationList(der); err == nil {
				for _, entry := range list.RevokedCertificateEntries {
					revoked[publishedItem{asn, entry.SerialNumber.String()}] = true
				}
			}
		}
	}
	return certified, revoked
}
