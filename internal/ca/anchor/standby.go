package anchor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// runStandby does the work of a trust anchor that needs no lease, whenever the epoch, the ledger or its certified key has changed.
// It changes no member's certification. It gives the directory what a takeover needs after a recovery of the repository.
func runStandby(ctx context.Context, n *ca.Node) error {
	a := &anchorDaemon{Node: n, directory: membersDirectory(n.Settings.MembersDirectory)}
	type inputVersion struct {
		epoch, ledgerPosition uint64
		certifiedSKI          model.SKI
	}
	var attempted inputVersion
	var retryAt time.Time
	backOff := retry.NewBackOff(min(n.Settings.Cycle.Duration(), ca.RecordTimeout))
	for clock.Sleep(ctx, directoryPollInterval) {
		version := inputVersion{epoch: a.GetEpoch(), ledgerPosition: a.Ledger.GetView().GetPosition()}
		if issuer, err := a.GetCertifiedIssuer(); err == nil {
			version.certifiedSKI = issuer.Certificate.SKI
		}
		if version.epoch == 0 || version == attempted && (retryAt.IsZero() || time.Now().Before(retryAt)) {
			continue
		}
		attempted, retryAt = version, time.Time{}
		if err := a.synchronizeStandby(ctx); err == nil {
			backOff.Reset()
		} else if ctx.Err() == nil {
			a.Daemon.Logger.Warn("synchronizing the standby's directory with the repository failed", "error", err)
			retryAt = time.Now().Add(backOff.NextBackOff())
		}
	}
	return nil
}

func (a *anchorDaemon) synchronizeStandby(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ca.AcknowledgementTimeout)
	defer cancel()
	successions, err := a.directory.loadSuccessions()
	if err == nil {
		err = a.exchangeTrust(ctx, api.Trust{Successions: successions}, trustVersion{})
	}
	a.reconcileMutex.Lock()
	defer a.reconcileMutex.Unlock()
	in, _ := a.readInputs() // An invalid file raises an alarm after a takeover.
	return errors.Join(err, a.storeRolledCertificates(ctx, in), a.appendEarlierRequests(ctx, in))
}

// storeRolledCertificates stores the published certificate of each member whose CA key rollover the directory lacks.
// The standby's copy of the ledger ends the previous key, so a takeover after a recovery would otherwise withdraw the member.
func (a *anchorDaemon) storeRolledCertificates(ctx context.Context, in memberInputs) error {
	missingSKIs := map[uint32][]model.SKI{}
	for _, member := range in.ledger.ListMembers() {
		stored := in.stored.current[member.ASN]
		request, hasRequest := in.stored.requests[member.ASN]
		isRevoking := hasRequest && slices.Contains(new(memberSet).listRequestedEnrolments(in, request), member.EnrolmentSKI)
		hasRolled := member.IsCertified() && !slices.Contains(member.CAKeys, member.EnrolmentSKI)
		if hasRolled && !isRevoking && (stored == nil || in.isKeyEnded(stored)) {
			missingSKIs[member.ASN] = member.CAKeys
		}
	}
	if len(missingSKIs) == 0 {
		a.Daemon.Alarms.Clear(alarmMembersNotSaved)
		return nil
	}
	point, err := a.Repository.ReadPoint(ctx, nil)
	if err != nil {
		return err
	}
	var published []*rpki.Certificate
	for uri, der := range point.Objects {
		if path.Ext(uri) != rpki.CertificateExtension {
			continue
		}
		// Once it is active, this process signs what the directory holds, so the repository is not trusted.
		certificate, err := rpki.ParseCertificate(der)
		if err != nil || certificate.CheckIssuer(a.GetIssuer().Certificate) != nil {
			continue
		}
		published = append(published, certificate)
	}
	next := memberCertificates{current: maps.Clone(in.stored.current), revoked: slices.Clone(in.stored.revoked)}
	for asn, skis := range missingSKIs {
		if certificate := findFirstPublished(published, asn, skis); certificate != nil {
			if replaced := next.current[asn]; replaced != nil {
				next.addRevoked(replaced)
			}
			next.current[asn] = certificate
			delete(missingSKIs, asn)
		}
	}
	isChanged := !maps.EqualFunc(next.current, in.stored.current, isSameSerial)
	if isChanged && !a.changeDirectory(func() error { return a.directory.storeMembers(in.stored, next) }) {
		return fmt.Errorf("%s is locked or cannot be written", a.directory)
	}
	if len(missingSKIs) > 0 {
		return fmt.Errorf("the repository has no certificate for the current CA key of the ASNs %v", slices.Sorted(maps.Keys(missingSKIs)))
	}
	return nil
}

// findFirstPublished returns the certificate of member asn for the first of skis that has one, or nil.
// The ledger never ends the key of a lost rollover, which has none.
func findFirstPublished(published []*rpki.Certificate, asn uint32, skis []model.SKI) *rpki.Certificate {
	for _, ski := range skis {
		for _, certificate := range published {
			if certificate.SKI == ski && ca.GetMemberASN(certificate) == asn {
				return certificate
			}
		}
	}
	return nil
}

// appendEarlierRequests records the time of each pending revocationRequest that another host has repeated since.
func (a *anchorDaemon) appendEarlierRequests(ctx context.Context, in memberInputs) error {
	var entries []ledger.Entry
	for _, request := range in.stored.requests {
		entries = append(entries, new(memberSet).convertRequest(in, request)...)
	}
	entries = slices.DeleteFunc(entries, func(entry ledger.Entry) bool { return !in.ledger.IsEarlierRevocationRequest(&entry) })
	_, err := a.Repository.AppendEntries(ctx, entries...)
	return err
}
