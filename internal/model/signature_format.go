package model

import "fmt"

// SignatureFormat is the way in which a path is signed. The empty value stands for FormatBGPsec in a configuration.
type SignatureFormat string

// The signature formats.
const (
	// FormatBGPsec has one signature per hop and prefix (RFC 8205).
	FormatBGPsec SignatureFormat = "bgpsec"
	// FormatPacked has one signature per hop for up to 256 prefixes, between Pathseal routers.
	FormatPacked SignatureFormat = "packed"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *SignatureFormat) UnmarshalText(text []byte) error {
	format := SignatureFormat(text)
	if format != FormatBGPsec && format != FormatPacked {
		return fmt.Errorf("signature format %q is invalid: expected %s or %s", format, FormatPacked, FormatBGPsec)
	}
	*f = format
	return nil
}
