package ca

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// maxROAPayloadCount bounds the lines of roa_file.
	maxROAPayloadCount = 2_000_000
	// averageROASize and maxROASize count the prefixes in one ROA object.
	averageROASize = 4096
	maxROASize     = 16384
)

// roaObject is the content of one ROA file. Its name is a hash of that content.
type roaObject struct {
	name     string
	asn      uint32
	prefixes []rpki.ROAPrefix
}

// loadROAs returns the ROA objects for the [[roa]] tables and roa_file.
func loadROAs(settings *Config, resources rpki.Resources) ([]roaObject, error) {
	payloads := slices.Clone(settings.ROAs)
	if path := settings.ROAFile.String(); path != "" {
		listed, err := readROAFile(path, settings.ASN)
		if err != nil {
			return nil, err
		}
		payloads = append(payloads, listed...)
	}
	for _, payload := range payloads {
		if !resources.ContainsPrefix(payload.Prefix) {
			return nil, config.InputErrorf("ROA prefix %s is outside the resources of %s", payload.Prefix, settings.CertificateFile)
		}
	}
	return groupROAs(payloads), nil
}

func readROAFile(path string, defaultASN uint32) (payloads []ROAConfig, err error) {
	err = config.ScanFields(path, func(fields []string) error {
		if len(payloads) == maxROAPayloadCount {
			return fmt.Errorf("more than %d payloads", maxROAPayloadCount)
		}
		payload, err := parseROAFields(fields, defaultASN)
		payloads = append(payloads, payload)
		return err
	})
	return payloads, err
}

func parseROAFields(fields []string, defaultASN uint32) (ROAConfig, error) {
	var numbers [2]uint64
	if len(fields) > 1+len(numbers) {
		return ROAConfig{}, fmt.Errorf("line has %d fields, expected PREFIX [MAX_LENGTH [ORIGIN_ASN]]", len(fields))
	}
	prefix, err := netip.ParsePrefix(fields[0])
	if err != nil {
		return ROAConfig{}, err
	}
	for index, field := range fields[1:] {
		if numbers[index], err = strconv.ParseUint(field, 10, 32); err != nil || numbers[index] == 0 {
			return ROAConfig{}, fmt.Errorf("%.32q is not a positive 32-bit number", field)
		}
	}
	payload := ROAConfig{Prefix: prefix, MaxLength: int(numbers[0]), ASN: uint32(numbers[1])}
	err = payload.normalizePayload(defaultASN)
	return payload, err
}

// groupROAs splits payloads into objects at boundaries that depend only on the payload there,
// so adding or removing one payload reissues one or two objects.
func groupROAs(payloads []ROAConfig) []roaObject {
	slices.SortFunc(payloads, func(x, y ROAConfig) int {
		return cmp.Or(cmp.Compare(x.ASN, y.ASN), x.Prefix.Compare(y.Prefix), cmp.Compare(x.MaxLength, y.MaxLength))
	})
	payloads = slices.Compact(payloads)
	var objects []roaObject
	var prefixes []rpki.ROAPrefix
	var content []byte
	for index, payload := range payloads {
		prefixes = append(prefixes, rpki.ROAPrefix{Prefix: payload.Prefix, MaxLength: uint8(payload.MaxLength)})
		offset := len(content)
		content = append(payload.Prefix.AppendTo(content), 0, byte(payload.MaxLength))
		digest := sha256.Sum256(content[offset:])
		isLast := index+1 == len(payloads) || payloads[index+1].ASN != payload.ASN
		if isLast || len(prefixes) == maxROASize || binary.BigEndian.Uint32(digest[:])%averageROASize == 0 {
			digest = sha256.Sum256(content)
			name := fmt.Sprintf("as%d-%x%s", payload.ASN, digest[:16], rpki.ROAExtension)
			objects = append(objects, roaObject{name, payload.ASN, prefixes})
			prefixes, content = nil, content[:0]
		}
	}
	return objects
}
