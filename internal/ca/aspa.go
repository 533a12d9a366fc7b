package ca

import (
	"cmp"
	"errors"
	"fmt"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// ASPAConfig lists the providers of one AS.
type ASPAConfig struct {
	// ASN is the member's AS number to which the list applies. Default: the CA's `asn`.
	ASN uint32 `toml:"asn,omitempty"`
	// Providers lists at most 10,000 AS numbers. `[0]` states that there are none.
	Providers []uint32 `toml:"providers"`
}

// buildASPAs checks the [[aspa]] tables and applies their defaults.
func (c *Config) buildASPAs() (aspas memberlog.ASPAs, err error) {
	for index, table := range c.ASPAs {
		record := aspa.NewRecord(cmp.Or(table.ASN, c.ASN), table.Providers)
		switch err = record.Validate(); {
		case c.ASN == 0:
			err = errors.New("only the CA of one member has providers")
		case len(aspas.GetRecord(record.Customer).Providers) > 0:
			err = fmt.Errorf("AS%d has another table; list all its providers in one", record.Customer)
		}
		if err != nil {
			return nil, fmt.Errorf("[[aspa]] %d: %w", index+1, config.AtIndex(err, "aspa", index))
		}
		aspas = aspas.ApplyChange(memberlog.ASPA{Record: record})
	}
	return aspas, nil
}

func (f *loadedFiles) checkASPAs() error {
	for _, item := range f.Version.ASPAs {
		if !f.issuer.Certificate.Resources.ContainsASN(item.Customer) && !f.previous.ASPAs.GetRecord(item.Customer).Equal(item.Record) {
			return config.InputErrorf("[[aspa]]: AS%d is outside the resources of %s", item.Customer, f.CertificateFile)
		}
	}
	return nil
}
