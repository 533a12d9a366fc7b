package ca

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strconv"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// maxROAFileLineCount bounds the lines of roa_file, which may repeat payloads.
const maxROAFileLineCount = 2 * publication.MaxROAPayloadCount

// ROAConfig authorizes an origin for one prefix.
type ROAConfig struct {
	// Prefix must be within the member's certificate.
	Prefix netip.Prefix `toml:"prefix"`
	// MaxLength is the longest authorized prefix length. Default: that of `prefix`.
	MaxLength int `toml:"max_length,omitempty"`
	// ASN is the origin. 0 authorizes none (RFC 6483 section 4). Default: the CA's `asn`.
	ASN *uint32 `toml:"asn,omitempty"`
}

// BuildPayload checks the settings and applies their defaults.
func (r ROAConfig) BuildPayload(defaultASN uint32) (publisher.Payload, error) {
	if !r.Prefix.IsValid() || r.Prefix != r.Prefix.Masked() {
		return publisher.Payload{}, fmt.Errorf("prefix %s is missing or has host bits set", r.Prefix)
	}
	maxLength := cmp.Or(r.MaxLength, r.Prefix.Bits())
	if maxLength < r.Prefix.Bits() || maxLength > r.Prefix.Addr().BitLen() {
		return publisher.Payload{}, fmt.Errorf("max_length %d of %s is not between %d and %d",
			maxLength, r.Prefix, r.Prefix.Bits(), r.Prefix.Addr().BitLen())
	}
	return publisher.Payload{ROAPrefix: rpki.ROAPrefix{Prefix: r.Prefix, MaxLength: uint8(maxLength)},
		ASN: *cmp.Or(r.ASN, &defaultASN)}, nil
}

// loadPayloads sets the sorted payloads of roa_file and the [[roa]] tables.
func (f *loadedFiles) loadPayloads() (err error) {
	var payloads []publisher.Payload
	if f.ROAFile != "" {
		payloads, err = ReadROAFile(f.ROAFile.String(), f.ASN)
	}
	if errors.Is(err, config.ErrBlankList) {
		f.BlankROAFileError = err
	} else if err != nil {
		return err
	}
	for _, table := range f.ROAs {
		payload, err := table.BuildPayload(f.ASN)
		if err != nil {
			return err
		}
		payloads = append(payloads, payload)
	}
	f.Version.ROAs = memberlog.SortPayloads(payloads)
	return nil
}

// checkROAs returns an error unless roa_file has content and every new payload can be published.
func (f *loadedFiles) checkROAs() error {
	if f.BlankROAFileError != nil {
		return f.BlankROAFileError
	}
	for _, payload := range f.Version.ROAs.RemovePayloads(f.previous.ROAs) {
		if !f.issuer.Certificate.Resources.ContainsPrefix(payload.Prefix) {
			return config.InputErrorf("ROA prefix %s is outside the resources of %s", payload.Prefix, f.CertificateFile)
		}
	}
	if err := publisher.CheckPayloads(f.Version.ROAs); err != nil {
		return config.InputErrorf("[[roa]] and roa_file: %w", err)
	}
	return nil
}

// ReadROAFile returns the payloads of a file in the format of roa_file.
func ReadROAFile(path string, defaultASN uint32) (payloads []publisher.Payload, err error) {
	err = config.ScanFields(path, func(fields []string) error {
		if len(payloads) == maxROAFileLineCount {
			return fmt.Errorf("more than %d payloads", maxROAFileLineCount)
		}
		payload, err := parseROAFields(fields, defaultASN)
		payloads = append(payloads, payload)
		return err
	})
	return payloads, err
}

func parseROAFields(fields []string, asn uint32) (publisher.Payload, error) {
	if len(fields) > 3 {
		return publisher.Payload{}, fmt.Errorf("line has %d fields, expected PREFIX [MAX_LENGTH [ORIGIN_ASN]]", len(fields))
	}
	prefix, err := netip.ParsePrefix(fields[0])
	if err != nil {
		return publisher.Payload{}, err
	}
	numbers := [2]uint64{uint64(prefix.Bits()), uint64(asn)}
	for index, field := range fields[1:] {
		numbers[index], err = strconv.ParseUint(field, 10, 32)
		if err != nil {
			return publisher.Payload{}, fmt.Errorf("%.32q is not an unsigned 32-bit number", field)
		}
	}
	if numbers[0] < uint64(prefix.Bits()) {
		return publisher.Payload{}, fmt.Errorf("MAX_LENGTH %d is below the length of %s", numbers[0], prefix)
	}
	return ROAConfig{Prefix: prefix, MaxLength: int(numbers[0])}.BuildPayload(uint32(numbers[1]))
}
