package anchor

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/rpki"
)

// KeptLists names the lists of resources that a replacement of a member's certificate does not change.
// The command copies them from its directory, which may be outdated, so the daemon replaces them with any later ones.
type KeptLists struct{ Prefixes, ASNs bool }

// listTimes holds, for each list, the notBefore of the certificate that last set it, in Unix seconds.
type listTimes struct{ prefixes, asns int64 }

// The serial number of a certificate with a kept list is keptListsTag, the ages of both lists at notBefore, and
// random bytes. Unlike a second file, it is written atomically with the certificate, and is published with it.
const (
	keptListsTag         = "kls"
	keptListsSerialBytes = 19
	prefixesAgeOffset    = len(keptListsTag)
	asnsAgeOffset        = prefixesAgeOffset + 4
)

// getListTimes returns zero times if certificate is nil.
func getListTimes(certificate *rpki.Certificate) listTimes {
	if certificate == nil {
		return listTimes{}
	}
	times := listTimes{certificate.NotBefore.Unix(), certificate.NotBefore.Unix()}
	if serial := certificate.SerialNumber.Bytes(); len(serial) == keptListsSerialBytes && string(serial[:len(keptListsTag)]) == keptListsTag {
		times.prefixes -= int64(binary.BigEndian.Uint32(serial[prefixesAgeOffset:]))
		times.asns -= int64(binary.BigEndian.Uint32(serial[asnsAgeOffset:]))
	}
	return times
}

// encodeSerial overwrites the start of serial, which has keptListsSerialBytes.
func (t listTimes) encodeSerial(serial []byte, notBefore time.Time) *big.Int {
	copy(serial, keptListsTag)
	for offset, setAt := range map[int]int64{prefixesAgeOffset: t.prefixes, asnsAgeOffset: t.asns} {
		binary.BigEndian.PutUint32(serial[offset:], uint32(min(max(notBefore.Unix()-setAt, 0), math.MaxUint32)))
	}
	return new(big.Int).SetBytes(serial)
}

// generateSerial returns the serial number for a replacement of previous, which may be nil. It returns nil if no list is kept.
func (k KeptLists) generateSerial(previous *rpki.Certificate, notBefore time.Time) *big.Int {
	if k == (KeptLists{}) {
		return nil
	}
	times := getListTimes(previous)
	if !k.Prefixes {
		times.prefixes = notBefore.Unix()
	}
	if !k.ASNs {
		times.asns = notBefore.Unix()
	}
	serial := make([]byte, keptListsSerialBytes)
	_, _ = rand.Read(serial) // It never fails.
	return times.encodeSerial(serial, notBefore)
}

// rebaseKeptLists returns stored, unless it keeps a list that another certificate of the member has set later.
// Then it returns the next certificate, with that list. Its serial number is a function of the inputs.
func (s *memberSet) rebaseKeptLists(in memberInputs, stored *rpki.Certificate, revoked []*rpki.Certificate) (*rpki.Certificate, error) {
	asn := ca.GetMemberASN(stored)
	if isSameSerial(stored, s.current[asn]) || s.isOutdated(in, asn, stored) || in.isKeyEnded(stored) || in.hasWrongDates(stored) ||
		s.revokedSerials.HasCertificate(stored) {
		return stored, nil
	}
	// The certificate of the member's previous key is revoked before that of a new key is published.
	others := append([]*rpki.Certificate{s.current[asn], s.removals.announced[asn].next}, revoked...)
	others = slices.DeleteFunc(others, func(other *rpki.Certificate) bool {
		return other == nil || ca.GetMemberASN(other) != asn || other.NotBefore.After(stored.NotBefore)
	})
	if template, hasChanged := mergeLists(stored, others, stored.SerialNumber.Bytes()); hasChanged {
		return in.issueCertificate(stored, template)
	}
	return stored, nil
}

// rebaseChangedList returns stored, unless that is superseded and has set a list that the member's latest certificate keeps from
// an earlier one. Then it returns the next certificate, with that list. Its serial number is a function of the inputs.
func (s *memberSet) rebaseChangedList(in memberInputs, asn uint32, stored *rpki.Certificate) (*rpki.Certificate, error) {
	latest := s.getLatest(asn)
	if !s.isSuperseded(in, asn, stored) || in.hasWrongDates(stored) || s.revokedSerials.HasCertificate(stored) ||
		isSameSerial(stored, s.current[asn]) {
		return stored, nil
	}
	digest := sha256.Sum256(append(latest.SerialNumber.Bytes(), stored.SerialNumber.Bytes()...))
	template, hasChanged := mergeLists(latest, []*rpki.Certificate{stored}, digest[:keptListsSerialBytes])
	if !hasChanged {
		return stored, nil
	}
	template.Validity.NotAfter = clock.SelectLater(latest.NotAfter, stored.NotAfter)
	return in.issueCertificate(latest, template)
}

// mergeLists reports whether one of others has set a list later than base. If so, it returns the template of the certificate
// that follows base, with the latest of each list. serial is passed to encodeSerial.
func mergeLists(base *rpki.Certificate, others []*rpki.Certificate, serial []byte) (template rpki.CATemplate, hasChanged bool) {
	prefixSource, asnSource, times := base, base, getListTimes(base)
	for _, other := range others {
		otherTimes := getListTimes(other)
		if otherTimes.prefixes > times.prefixes {
			prefixSource, times.prefixes = other, otherTimes.prefixes
		}
		if otherTimes.asns > times.asns {
			asnSource, times.asns = other, otherTimes.asns
		}
	}
	if times == getListTimes(base) {
		return template, false
	}
	template = base.GetCATemplate()
	lastSetAt := time.Unix(max(times.prefixes, times.asns), 0).UTC()
	template.Validity.NotBefore = clock.SelectLater(base.NotBefore, lastSetAt).Add(issueTimeResolution)
	template.SerialNumber = times.encodeSerial(serial, template.Validity.NotBefore)
	template.Resources = rpki.NewResources(asnSource.Resources.ListASNs(MaxMemberASNCount),
		prefixSource.Resources.SubtractAddresses(rpki.Resources{}))
	return template, true
}
