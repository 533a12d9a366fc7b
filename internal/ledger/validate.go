package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Limits of one entry.
const (
	MaxReasonBytes = 512
	MaxProofBytes  = 4096
	maxNameBytes   = 512
	// MaxClockLead is how far a writer's time may be ahead of the repository's.
	MaxClockLead = time.Hour
)

type field uint8

const (
	fieldRouter field = 1 << iota
	fieldSKI
	fieldID
	fieldMember
	fieldSubject
	fieldProof
	fieldEnrolment
)

// authority is the least authority that can write a kind.
type authority uint8

const (
	authorityOperator authority = iota + 1
	authorityCA
	authorityFederation
)

var rulesByKind = map[Kind]struct {
	authority authority
	required  field
}{
	KindKeyCertified:           {authorityCA, fieldMember | fieldRouter | fieldSKI},
	KindKeyActivated:           {authorityCA, fieldMember | fieldRouter | fieldSKI},
	KindKeyResumed:             {authorityCA, fieldMember | fieldRouter | fieldSKI},
	KindKeyRevoked:             {authorityCA, fieldMember | fieldSKI},
	KindKeyWithdrawn:           {authorityCA, fieldMember | fieldSKI},
	KindEmergencyRequested:     {authorityOperator, fieldMember | fieldRouter | fieldID},
	KindEmergencyFinished:      {authorityCA, fieldMember | fieldID},
	KindQuarantined:            {authorityOperator, fieldMember | fieldRouter},
	KindQuarantineLifted:       {authorityOperator, fieldMember | fieldRouter},
	KindDecommissioned:         {authorityOperator, fieldMember | fieldRouter},
	KindRecommissioned:         {authorityOperator, fieldMember | fieldRouter},
	KindFrozen:                 {authorityOperator, fieldMember},
	KindUnfrozen:               {authorityOperator, fieldMember},
	KindTLSRevoked:             {authorityOperator, fieldSubject},
	KindHistoryImported:        {authorityCA, fieldMember},
	KindHistoryGap:             {authorityCA, fieldMember | fieldID},
	KindKeyRevokedByFederation: {authorityFederation, fieldSKI | fieldProof},
	KindMemberCertified:        {authorityFederation, fieldMember | fieldSKI | fieldEnrolment},
	KindMemberRevoked:          {authorityFederation, fieldMember},
	KindCAKeyReplaced:          {authorityFederation, fieldSKI},
	KindOriginsEnded:           {authorityFederation, fieldMember},
	KindGatesExempted:          {authorityFederation, fieldMember | fieldRouter},
	KindRootRetired:            {authorityFederation, fieldSKI},
	KindReplacementOrdered:     {authorityFederation, fieldID},
}

// IsAppendable reports whether a CA or an operator can append an entry of kind k.
func (k Kind) IsAppendable() bool {
	_, isKnown := rulesByKind[k]
	return isKnown
}

// ValidateReason checks a text for Entry.Reason.
func ValidateReason(reason string) error {
	if !isPrintable(reason, MaxReasonBytes) {
		return fmt.Errorf("reason must be at most %d bytes of UTF-8 without control characters", MaxReasonBytes)
	}
	return nil
}

func isPrintable(text string, maxBytes int) bool {
	return len(text) <= maxBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

func validateEntry(entry *Entry) *Refusal {
	rules, isKnown := rulesByKind[entry.Kind]
	if !isKnown || entry.Kind == KindKeyWithdrawn && !entry.Imported {
		return newRefusal(CodeInvalid, "an entry of kind %.64q cannot be appended", entry.Kind)
	}
	for _, candidate := range []struct {
		field     field
		name      string
		isMissing bool
	}{
		{fieldMember, "member", entry.Member == 0}, {fieldRouter, "router", entry.Router == ""}, {fieldSKI, "ski", entry.SKI.IsZero()},
		{fieldID, "id", entry.ID == ""}, {fieldSubject, "subject", entry.Subject == ""}, {fieldProof, "proof", len(entry.Proof) == 0},
		{fieldEnrolment, "enrolment_ski", entry.EnrolmentSKI.IsZero()},
	} {
		if rules.required&candidate.field != 0 && candidate.isMissing {
			return newRefusal(CodeInvalid, "an entry of kind %s needs the field %s", entry.Kind, candidate.name)
		}
	}
	if err := ValidateReason(entry.Reason); err != nil {
		return newRefusal(CodeInvalid, "%v", err)
	}
	names := []string{entry.Actor, entry.ID, entry.Router, entry.Subject, string(entry.Cause)}
	switch {
	case slices.ContainsFunc(names, func(name string) bool { return !isPrintable(name, maxNameBytes) }):
		return newRefusal(CodeInvalid, "actor, id, router and subject must be at most %d bytes of UTF-8 without control characters",
			maxNameBytes)
	case len(entry.Proof) > MaxProofBytes:
		return newRefusal(CodeInvalid, "proof has %d bytes; the limit is %d", len(entry.Proof), MaxProofBytes)
	case entry.Kind == KindKeyRevoked && entry.Cause != CauseScheduled && entry.Cause != CauseEmergency:
		return newRefusal(CodeInvalid, "cause is %q; expected %s or %s", entry.Cause, CauseScheduled, CauseEmergency)
	case entry.Kind == KindGatesExempted && (entry.ExpiresAt.IsZero() || entry.ExpiresAt.After(entry.Time.Add(MaxExemption))):
		return newRefusal(CodeInvalid, "an exemption needs an expires_at within %d days", MaxExemption/(24*time.Hour))
	case entry.IssuedUntil.After(entry.Time.Add(MaxClockLead)):
		return newRefusal(CodeInvalid, "issued_until %s is ahead of the repository's clock, %s; check both clocks",
			entry.IssuedUntil.UTC().Format(time.RFC3339), entry.Time.UTC().Format(time.RFC3339))
	}
	return validateOrder(entry)
}

func authorizeEntry(writer Writer, entry *Entry) *Refusal {
	required := rulesByKind[entry.Kind].authority
	network := fmt.Sprintf("pathseal://as%d", writer.Member)
	switch {
	case required == authorityCA && !writer.IsCA:
		return newRefusal(CodeForbidden, "only a CA may write an entry of kind %s", entry.Kind)
	case writer.Member == 0:
		return nil
	case entry.Kind == KindKeyRevokedByFederation && entry.Imported && writer.IsCA && entry.Member == writer.Member:
		return nil // The repository checks Proof.
	case required == authorityFederation:
		return newRefusal(CodeForbidden, "only the federation may write an entry of kind %s", entry.Kind)
	case entry.Member != writer.Member:
		return newRefusal(CodeForbidden, "AS%d may not write an entry about AS%d", writer.Member, entry.Member)
	case entry.Kind == KindTLSRevoked && !strings.HasPrefix(entry.Subject, network+"/"):
		return newRefusal(CodeForbidden, "AS%d may revoke only subjects that begin with %s/", writer.Member, network)
	}
	return nil
}
