package revocation

import (
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// RecordBytes is the encoded size of a record without a Justification.
const RecordBytes = 4 + len(model.SKI{}) + 65 + 2 + 8 + 8

// Values of the byte that says whether a Justification follows.
const (
	withoutJustification = iota
	byMember
	byFederation
)

// encodeTime gives 0 only for the zero time.
func encodeTime(instant time.Time) uint64 {
	if instant.IsZero() {
		return 0
	}
	return uint64(max(clock.NormalizeTime(instant).UnixMilli(), 1))
}

func decodeTime(milliseconds uint64) time.Time {
	if milliseconds == 0 {
		return time.Time{}
	}
	return clock.NormalizeTime(time.UnixMilli(int64(min(milliseconds, 1<<60))))
}

// AppendRecords appends the encoding of records without their justifications, as caches and routers receive them.
func AppendRecords(output []byte, records []*Record) []byte {
	for _, record := range records {
		output = appendRecord(output, record, nil)
	}
	return output
}

// AppendReplicaRecords is AppendRecords with the justifications.
func AppendReplicaRecords(output []byte, records []*Record) []byte {
	for _, record := range records {
		output = appendRecord(output, record, record.Justification)
	}
	return output
}

func appendRecord(output []byte, record *Record, justification *Justification) []byte {
	output = binary.BigEndian.AppendUint32(output, record.ASN)
	output = append(append(output, record.SKI[:]...), record.PublicKey[:]...)
	output = binary.BigEndian.AppendUint64(output, encodeTime(record.RevokedAt))
	output = binary.BigEndian.AppendUint64(output, encodeTime(record.ExpiresAt))
	output = append(output, byte(record.Cause))
	switch {
	case justification == nil:
		return append(output, withoutJustification)
	case justification.IsByFederation:
		output = append(output, byFederation)
	default:
		output = append(output, byMember)
	}
	output = binary.BigEndian.AppendUint64(output, encodeTime(justification.RequestedAt))
	output = binary.BigEndian.AppendUint64(output, encodeTime(justification.SuspectedAt))
	for _, text := range []string{justification.Actor, justification.Reason, justification.Proof} {
		output = append(binary.BigEndian.AppendUint16(output, uint16(len(text))), text...)
	}
	return output
}

// ParseRecords decodes the result of AppendRecords or AppendReplicaRecords.
func ParseRecords(content []byte) ([]*Record, error) {
	var records []*Record
	for input := cryptobyte.String(content); !input.Empty(); {
		record, isValid := readRecord(&input)
		if !isValid {
			return nil, fmt.Errorf("revocation record %d of %d bytes of records is malformed", len(records), len(content))
		}
		records = append(records, record)
	}
	return records, nil
}

func readRecord(input *cryptobyte.String) (*Record, bool) {
	readTime := func(instant *time.Time) bool {
		var milliseconds uint64
		isRead := input.ReadUint64(&milliseconds)
		*instant = decodeTime(milliseconds)
		return isRead
	}
	record := new(Record)
	var requester uint8
	isValid := input.ReadUint32(&record.ASN) && input.CopyBytes(record.SKI[:]) && input.CopyBytes(record.PublicKey[:]) &&
		readTime(&record.RevokedAt) && readTime(&record.ExpiresAt) && input.ReadUint8((*uint8)(&record.Cause)) &&
		input.ReadUint8(&requester) && record.Cause <= CauseFederation && requester <= byFederation
	if !isValid || requester == withoutJustification {
		return record, isValid
	}
	justification := &Justification{IsByFederation: requester == byFederation}
	var actor, reason, proof cryptobyte.String
	isValid = readTime(&justification.RequestedAt) && readTime(&justification.SuspectedAt) &&
		input.ReadUint16LengthPrefixed(&actor) && input.ReadUint16LengthPrefixed(&reason) && input.ReadUint16LengthPrefixed(&proof)
	justification.Actor, justification.Reason, justification.Proof = string(actor), string(reason), string(proof)
	record.Justification = justification
	return record, isValid
}
