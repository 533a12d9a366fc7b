package ca

import (
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca/succession"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// recoveryActor is the Actor of a rollover whose record the repository had lost.
const recoveryActor = "recovery"

// isRecreated reports whether record is a result of recreateRollover that has not been written.
func isRecreated(record api.CARolloverRecord) bool {
	return record.Version == 0 && record.Actor == recoveryActor
}

// hasSwitchedTo reports whether key ski has become the issuing key according to record.
func hasSwitchedTo(record api.CARolloverRecord, ski model.SKI) bool {
	machine := succession.Machine{CARollover: record.CARollover}
	return record.OldSKI == ski || record.NewSKI == ski && !machine.IsOldKeyIssuing()
}

// recreateRollover returns a record in phase switch if a recovery has restored the trust anchor's latest succession without its
// record, and nothing shows that an operator has finished that rollover. Otherwise it returns nil.
func (r *keyRing) recreateRollover(ctx context.Context, read api.CAKeys) (*api.CARolloverRecord, error) {
	if !r.settings.TrustAnchor || len(read.Certificates) == 0 {
		return nil, nil
	}
	r.mutex.Lock()
	storedSKI := r.stored.Certificate.SKI
	r.mutex.Unlock()
	certified, err := rpki.ParseCertificate(read.Certificates[0])
	if err != nil || certified.SKI == storedSKI || hasSwitchedTo(read.Rollover, certified.SKI) {
		return nil, err
	}
	trust, err := r.repository.ReadTrust(ctx)
	if err != nil {
		return nil, err
	}
	var replacedSKIs []model.SKI
	for _, statement := range trust.Successions {
		verified, err := rpki.Succession(statement).Verify()
		if err != nil {
			return nil, err
		}
		replacedSKIs = append(replacedSKIs, verified.Previous.SKI)
		if verified.Next.SKI != certified.SKI || !slices.Contains(replacedSKIs, storedSKI) {
			continue
		}
		// A host that has finished the rollover publishes only the next key's manifest.
		point, err := r.repository.ReadPoint(ctx, nil)
		if err != nil || point.Objects[verified.Next.ManifestURI] != nil && point.Objects[verified.Previous.ManifestURI] == nil {
			return nil, err
		}
		rollover := succession.Start(r.settings.ASN, verified.Previous.SKI, certified.SKI, recoveryActor, time.Now().UTC())
		rollover.Phase = api.CAPhaseSwitch
		return &api.CARolloverRecord{CARollover: rollover, Succession: statement}, nil
	}
	return nil, nil
}
