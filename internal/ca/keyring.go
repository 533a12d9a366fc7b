package ca

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/succession"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// alarmCAKeyUnavailable (critical) means that the CA cannot derive a key of its own rollover. Action: Copy `tls-authority.json` from the
	// CA that started it.
	alarmCAKeyUnavailable = "ca_key_unavailable"
	// alarmCAKeyNotSaved (warning) means that `key_file` or `certificate_file` cannot be written, so the CA's own rollover does not finish.
	// Action: Make them writable.
	alarmCAKeyNotSaved = "ca_key_not_saved"
)

// keyRing selects the CA's issuers from what the repository knows about its keys. It keeps no
// durable state of its own, so any process of the CA can continue a key rollover.
type keyRing struct {
	settings *Config
	// alarms, repository and publisher are replaced between two nodes of the process.
	alarms     *daemon.Alarms
	repository *publication.Client
	publisher  *publisher.Publisher

	// mutex guards the fields below. It is never held during a request to the repository.
	mutex sync.Mutex
	// stored is the content of key_file and of certificatePath, which is certificate_file as of the last reload.
	stored          *rpki.Issuer
	certificatePath string
	keys            map[model.SKI]crypto.Signer
	state           keyState
	// writer replaces key_file and certificate_file.
	writer durable.TimeoutWriter
}

// keyState is an immutable, parsed api.CAKeys.
type keyState struct {
	api.CAKeys
	certified []*rpki.Certificate
	// succession is nil unless Rollover is in progress and concerns a certified key of this CA.
	succession *rpki.VerifiedSuccession
}

func (s keyState) findCertified(ski model.SKI) *rpki.Certificate {
	if index := slices.IndexFunc(s.certified, func(certificate *rpki.Certificate) bool { return certificate.SKI == ski }); index >= 0 {
		return s.certified[index]
	}
	return nil
}

// newMachine returns the CA's latest key rollover. It ignores an unfinished one of an earlier enrolment.
func (s keyState) newMachine(settings *Config) *succession.Machine {
	machine := &succession.Machine{IsTrustAnchor: settings.TrustAnchor}
	if s.succession != nil || !s.Rollover.IsInProgress() {
		machine.CARollover = s.Rollover.CARollover
	}
	machine.ASN = settings.ASN
	return machine
}

func newKeyRing(settings *Config, stored *rpki.Issuer) *keyRing {
	return &keyRing{
		settings: settings, stored: stored, certificatePath: settings.CertificateFile.String(), keys: map[model.SKI]crypto.Signer{},
	}
}

func (r *keyRing) getState() keyState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state
}

// refreshIssuers reads the repository and passes the resulting issuers to the publisher.
func (r *keyRing) refreshIssuers(ctx context.Context) error {
	read, err := r.repository.ReadCAKeys(ctx)
	if err != nil {
		return err
	}
	recreated, err := r.recreateRollover(ctx, read)
	if err != nil {
		return err
	}
	return r.updateState(func(known *api.CAKeys) {
		isLatest := read.Position.Compare(known.Position) >= 0
		// A concurrent read may be older, and a repository in a new epoch may have lost the record.
		if read.Rollover.Version < known.Rollover.Version || !isLatest && isRecreated(known.Rollover) {
			read.Rollover = known.Rollover
		}
		if isLatest && recreated != nil && !hasSwitchedTo(read.Rollover, recreated.NewSKI) {
			read.Rollover = *recreated
		}
		known.Rollover = read.Rollover
		if isLatest {
			*known = read
		}
	})
}

// setStored applies a reload of certificate_file.
func (r *keyRing) setStored(issuer *rpki.Issuer, certificatePath string) {
	_ = r.updateState(func(*api.CAKeys) { r.stored, r.certificatePath = issuer, certificatePath }) // It raises an alarm.
	if !issuer.Certificate.Equal(r.publisher.GetIssuer().Certificate.Certificate) {
		r.publisher.RequestReadBack() // The trust anchor may have published it since the last one.
	}
}

func (r *keyRing) updateState(update func(*api.CAKeys)) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := keyState{CAKeys: r.state.CAKeys}
	update(&state.CAKeys)
	for _, der := range state.Certificates {
		if certificate, err := rpki.ParseCertificate(der); err != nil {
			return err
		} else if certificate.GetEnrolmentSKI() == r.stored.Certificate.GetEnrolmentSKI() {
			state.certified = append(state.certified, certificate)
		}
	}
	record := state.Rollover
	if record.IsInProgress() && (state.findCertified(record.OldSKI) != nil || state.findCertified(record.NewSKI) != nil) {
		var err error
		state.succession, err = rpki.Succession(record.Succession).Verify()
		if err != nil {
			return err
		}
	}
	if state.succession != nil && record.Phase != api.CAPhaseRevoke &&
		record.NewSKI == r.stored.Certificate.SKI && state.findCertified(record.OldSKI) == nil {
		// `repo recover` has lost the end of the rollover, and the earlier phases need the destroyed key.
		state.Rollover.Phase, state.Rollover.PhaseStartedAt = api.CAPhaseRevoke, time.Now().UTC()
		state.Rollover.Version++
	}
	r.state = state
	var issuers []*rpki.Issuer
	var joined error
	for index, certificate := range r.selectCertificates() {
		issuer, err := r.getIssuer(certificate)
		joined = errors.Join(joined, err)
		if err == nil && len(issuers) == index {
			issuers = append(issuers, issuer)
		}
	}
	SetErrorAlarm(r.alarms, alarmCAKeyUnavailable, daemon.SeverityCritical, joined)
	if len(issuers) == 0 {
		return joined
	}
	// A missing second key must not keep the first from publishing a revocation.
	r.publisher.SetIssuers(issuers[0], issuers[1:]...)
	return nil
}

// selectCertificates returns the certificate of each key that needs a manifest, the issuing key first.
func (r *keyRing) selectCertificates() []*rpki.Certificate {
	state := r.state
	if state.succession == nil {
		if published := state.findCertified(r.stored.Certificate.SKI); published != nil {
			return []*rpki.Certificate{published}
		}
		if len(state.certified) == 0 {
			return []*rpki.Certificate{r.stored.Certificate}
		}
		return state.certified[:1]
	}
	previous, next := state.findCertified(state.Rollover.OldSKI), state.findCertified(state.Rollover.NewSKI)
	if r.settings.TrustAnchor && (state.Rollover.Phase != api.CAPhaseRevoke || next == nil) {
		previous = state.succession.Previous
		next = state.succession.Next
	}
	switch {
	case previous == nil:
		return []*rpki.Certificate{next}
	case next == nil:
		return []*rpki.Certificate{previous, state.succession.Next}
	case state.newMachine(r.settings).IsOldKeyIssuing():
		return []*rpki.Certificate{previous, next}
	default:
		return []*rpki.Certificate{next, previous}
	}
}

// getIssuer pairs certificate with its key. A member's certificate_file may be outdated or not yet published,
// whereas the trust anchor's is the source of what it publishes.
func (r *keyRing) getIssuer(certificate *rpki.Certificate) (*rpki.Issuer, error) {
	if certificate.SKI == r.stored.Certificate.SKI {
		if r.settings.TrustAnchor {
			return r.stored, nil
		}
		return NewIssuer(r.stored.Key, certificate), nil
	}
	if r.keys[certificate.SKI] == nil {
		if certificate.GetKeyLabel() == "" {
			return nil, fmt.Errorf("the repository expects CA key %X, which this CA has replaced", certificate.SKI)
		}
		key, err := DeriveKey(r.settings.KeyFile.String(), certificate.GetKeyLabel(), certificate.GetCAKey())
		if err != nil {
			return nil, err
		}
		r.keys[certificate.SKI] = key
	}
	return NewIssuer(r.keys[certificate.SKI], certificate), nil
}

// GetCertifiedIssuer returns the key that validators know. During a key rollover, GetIssuer may be ahead of it.
func (n *Node) GetCertifiedIssuer() (*rpki.Issuer, error) {
	n.keys.mutex.Lock()
	defer n.keys.mutex.Unlock()
	if certified := n.keys.state.certified; len(certified) > 0 {
		return n.keys.getIssuer(certified[0])
	}
	return n.keys.stored, nil
}

// addKey avoids a derivation, during which publications would wait.
func (r *keyRing) addKey(ski model.SKI, key crypto.Signer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keys[ski] = key
}

// saveIssuer replaces certificate_file and key_file once the stored key has no manifest to sign,
// which destroys that key. After a crash between the two, LoadIssuer derives the certificate's key.
func (r *keyRing) saveIssuer() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer func() { SetErrorAlarm(r.alarms, alarmCAKeyNotSaved, daemon.SeverityWarning, err) }()
	certificates := r.selectCertificates()
	if record := r.state.Rollover; len(certificates) > 1 && r.stored.Certificate.SKI != record.NewSKI {
		if previous := r.state.findCertified(record.OldSKI); previous != nil { // The files may precede an earlier rollover.
			certificates = []*rpki.Certificate{previous}
		}
	}
	if len(certificates) > 1 || certificates[0].GetKeyLabel() == "" {
		return nil
	}
	issuer, err := r.getIssuer(certificates[0])
	if err != nil {
		return err
	}
	if issuer.Certificate.SKI != r.stored.Certificate.SKI {
		path := r.certificatePath
		if err := r.writer.RunWrite(path, func() error { return WriteCertificate(path, issuer.Certificate) }); err != nil {
			return err
		}
		r.stored = issuer
	}
	if key, err := LoadKey(r.settings.KeyFile.String()); err != nil || CheckCertifiedKey(issuer.Certificate, key) == nil {
		return err
	}
	// The operator may have installed the files of a new enrolment for the next start.
	certificate, err := LoadPEMFile(r.certificatePath, ParseCertificatePEM)
	if err != nil || certificate.SKI != issuer.Certificate.SKI {
		return err
	}
	text, err := keystore.EncodeKey(issuer.Key)
	if err != nil {
		return err
	}
	path := r.settings.KeyFile.String()
	return r.writer.RunWrite(path, func() error { return durable.WriteFile(path, text, 0o600) })
}
