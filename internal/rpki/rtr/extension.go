package rtr

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// maxAge saturates a received age, so that arithmetic on it cannot overflow.
const maxAge = 100 * 365 * 24 * time.Hour

// CompareProbes is the order of the probe lists that a Client delivers.
func CompareProbes(x, y api.Probe) int {
	if order := x.Key.Compare(y.Key); order != 0 || x == y {
		return order
	}
	return cmp.Or(cmp.Compare(x.ProbeRound, y.ProbeRound), cmp.Compare(x.PreviousProbeRound, y.PreviousProbeRound),
		cmp.Compare(encodeProbeKind(x), encodeProbeKind(y)))
}

// Bits of a probe's kind.
const (
	emergencyBit = 1 << iota
	countOnlyBit
	keepsSignaturesBit
)

func encodeProbeKind(probe api.Probe) byte {
	return emergencyBit*encodeFlag(probe.Emergency) | countOnlyBit*encodeFlag(probe.CountOnly) |
		keepsSignaturesBit*encodeFlag(probe.KeepsSignatures)
}

func compareAnswers(x, y api.ProbeAnswer) int {
	if order := x.Key.Compare(y.Key); order != 0 || x == y {
		return order
	}
	return cmp.Or(cmp.Compare(x.ProbeRound, y.ProbeRound),
		cmp.Compare(x.RouteCount, y.RouteCount), cmp.Compare(encodeFlag(x.Quiescent), encodeFlag(y.Quiescent)))
}

func encodeExpiry(expiry time.Time) uint64 {
	if expiry.IsZero() {
		return 0
	}
	return uint64(max(expiry.Unix(), 1))
}

func decodeExpiry(seconds uint64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(min(seconds, 1<<40)), 0).UTC()
}

func (e *encoder) addKeyExpiry(expiry time.Time) {
	defer e.endPDU(e.beginPDU(typeKeyExpiry, 0))
	e.addUint64(encodeExpiry(expiry))
}

func (e *encoder) addPosition(position model.Position) {
	e.addUint64(position.Epoch)
	e.addUint64(position.Serial)
}

func (d *decoder) readPosition() model.Position {
	return model.Position{Epoch: d.readUint64(), Serial: d.readUint64()}
}

func (e *encoder) addKeyID(key model.KeyID) {
	e.addUint32(key.ASN)
	e.addBytes(key.SKI[:]...)
}

func (d *decoder) readKeyID() model.KeyID {
	key := model.KeyID{ASN: d.readUint32()}
	d.valid = d.valid && d.remaining.CopyBytes(key.SKI[:])
	return key
}

func (e *encoder) addRetiredKey(change retiredKeyChange) {
	defer e.endPDU(e.beginPDU(typeRetiredKey, 0))
	e.addBytes(encodeFlag(!change.Withdraw))
	e.addKeyID(change.Item.KeyID)
	e.addUint64(uint64(change.Item.RevokedAt.UnixMilli()))
}

func parseRetiredKey(message pdu) retiredKeyChange {
	body := newDecoder(message)
	change := retiredKeyChange{Withdraw: !body.readFlag()}
	change.Item.KeyID = body.readKeyID()
	change.Item.RevokedAt = time.UnixMilli(int64(body.readUint64())).UTC()
	return change
}

func (e *encoder) addASNs(asns []uint32) {
	e.addUint32(uint32(len(asns)))
	for _, asn := range asns {
		e.addUint32(asn)
	}
}

func (d *decoder) readASNs() (asns []uint32) {
	count := d.readUint32()
	for d.valid = d.valid && count <= MaxListLength; d.valid && count > 0; count-- {
		asns = append(asns, d.readUint32())
	}
	return asns
}

func (e *encoder) addAttestation(attestation model.Attestation) {
	defer e.endPDU(e.beginPDU(typeAttestation, 0))
	e.addPosition(attestation.Position)
	e.addLengthPrefixed(attestation.Signature)
	for _, certificate := range attestation.Chain {
		e.addLengthPrefixed(certificate)
	}
}

func parseAttestation(message pdu) (model.Attestation, error) {
	body := newDecoder(bytes.Clone(message))
	attestation := model.Attestation{Position: body.readPosition(), Signature: body.readLengthPrefixed()}
	for body.hasMore() {
		attestation.Chain = append(attestation.Chain, body.readLengthPrefixed())
	}
	return attestation, body.checkEnd()
}

func (e *encoder) addTrustUpdate(update []byte) {
	defer e.endPDU(e.beginPDU(typeTrustUpdate, 0))
	e.addBytes(update...)
}

func (e *encoder) addViewStatus(age time.Duration, degradedASNs []uint32) {
	defer e.endPDU(e.beginPDU(typeViewStatus, 0))
	e.addUint64(uint64(max(age, 0)))
	e.addASNs(degradedASNs)
}

func parseViewStatus(message pdu) (age time.Duration, degradedASNs []uint32, err error) {
	body := newDecoder(message)
	return time.Duration(min(body.readUint64(), uint64(maxAge))), body.readASNs(), body.checkEnd()
}

// addProbes encodes the difference between two sorted probe lists.
func (e *encoder) addProbes(before, after []api.Probe) {
	defer e.endPDU(e.beginPDU(typeProbes, 0))
	for change := range sortedset.Diff(before, after, CompareProbes) {
		e.addBytes(encodeFlag(!change.Withdraw))
		e.addKeyID(change.Item.Key)
		e.addUint64(change.Item.ProbeRound)
		e.addUint64(change.Item.PreviousProbeRound)
		e.addBytes(encodeProbeKind(change.Item))
	}
}

func parseProbes(message pdu, before []api.Probe) ([]api.Probe, error) {
	body := newDecoder(message)
	return readListChanges(body, before, CompareProbes, func() api.Probe {
		probe := api.Probe{Key: body.readKeyID(), ProbeRound: body.readUint64(), PreviousProbeRound: body.readUint64()}
		kind := body.readUint8()
		probe.Emergency = kind&emergencyBit != 0
		probe.CountOnly = kind&countOnlyBit != 0
		probe.KeepsSignatures = kind&keepsSignaturesBit != 0
		return probe
	})
}

// addReport encodes the report's sorted answers as a difference from previousAnswers. The ASN and
// the router name are not encoded: the cache takes them from the TLS certificate.
func (e *encoder) addReport(report *api.RouterReport, previousAnswers []api.ProbeAnswer, flags uint16) {
	defer e.endPDU(e.beginPDU(typeReport, flags))
	e.addUint64(report.Incarnation)
	e.addUint64(report.Sequence)
	e.addPosition(report.Position)
	e.addBytes(encodeFlag(report.Fresh))
	e.addASNs(report.DegradedASNs)
	for change := range sortedset.Diff(previousAnswers, report.Answers, compareAnswers) {
		e.addBytes(encodeFlag(!change.Withdraw))
		e.addKeyID(change.Item.Key)
		e.addUint64(change.Item.ProbeRound)
		e.addUint32(uint32(min(uint(change.Item.RouteCount), math.MaxUint32)))
		e.addBytes(encodeFlag(change.Item.Quiescent))
	}
}

func parseReport(message pdu, previousAnswers []api.ProbeAnswer) (report api.RouterReport, err error) {
	body := newDecoder(message)
	report = api.RouterReport{
		Incarnation: body.readUint64(), Sequence: body.readUint64(), Position: body.readPosition(),
		Fresh: body.readFlag(), DegradedASNs: body.readASNs(),
	}
	report.Answers, err = readListChanges(body, previousAnswers, compareAnswers, func() api.ProbeAnswer {
		return api.ProbeAnswer{Key: body.readKeyID(), ProbeRound: body.readUint64(), RouteCount: int(body.readUint32()),
			Quiescent: body.readFlag()}
	})
	return report, err
}

// addReportDetails encodes the details of the reports that follow.
func (e *encoder) addReportDetails(details *api.RouterDetails) error {
	defer e.endPDU(e.beginPDU(typeReportDetails, 0))
	encoded, err := json.Marshal(details)
	e.addBytes(encoded...)
	return err
}

func parseReportDetails(message pdu) (details *api.RouterDetails, err error) {
	if json.Unmarshal(message[headerLength:], &details) != nil {
		return nil, message.newMalformedError()
	}
	return details, nil
}

// readListChanges applies the (flags, item) records in the rest of body to the sorted list before.
func readListChanges[T comparable](body *decoder, before []T, compare func(T, T) int, readItem func() T) ([]T, error) {
	const minRecordLength = 38
	changes := make([]sortedset.Change[T], 0, len(body.remaining)/minRecordLength)
	for body.hasMore() {
		changes = append(changes, sortedset.Change[T]{Withdraw: !body.readFlag(), Item: readItem()})
	}
	if err := body.checkEnd(); err != nil {
		return nil, err
	}
	after, err := sortedset.Apply(before, changes, compare)
	if err != nil {
		return nil, convertApplyError(err)
	}
	if len(after) > MaxListLength {
		return nil, newError(CodeCorruptData, "list has %d entries; the limit is %d", len(after), MaxListLength)
	}
	return after, nil
}

// convertApplyError assigns the RTR error code to an error of sortedset.Apply.
func convertApplyError(err error) error {
	if errors.Is(err, sortedset.ErrUnknownWithdrawal) {
		return newError(CodeUnknownWithdrawal, "%v", err)
	}
	return newError(CodeDuplicateAnnouncement, "%v", err)
}
