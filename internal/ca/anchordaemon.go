package ca

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
)

// memberCertificates is a set of member certificates, the current ones keyed by ASN.
type memberCertificates struct {
	current map[uint32]*rpki.Certificate
	revoked []*rpki.Certificate
}

// getMemberASN returns the ASN that a member certificate holds, or 0 if it holds none.
func getMemberASN(certificate *rpki.Certificate) uint32 {
	return cmp.Or(certificate.Resources.ListASNs(1)...)
}

func isMemberFileName(name string) bool {
	extension := filepath.Ext(name)
	return name == filepath.Base(name) && (extension == memberExtension || extension == revokedExtension)
}

// readMembersDirectory returns every valid file even if others fail, so one bad file costs the other members nothing.
func readMembersDirectory(directory string, anchor *rpki.Certificate) (memberCertificates, error) {
	members := memberCertificates{current: map[uint32]*rpki.Certificate{}}
	entries, joined := os.ReadDir(directory)
	for _, entry := range entries {
		if !isMemberFileName(entry.Name()) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		certificate, err := loadPEMFile(path, parseCertificatePEM)
		switch {
		case err != nil:
			joined = errors.Join(joined, err)
		case certificate.CheckIssuer(anchor) != nil || getMemberASN(certificate) == 0:
			joined = errors.Join(joined, config.NewFileError(path, errors.New("not a member certificate of this trust anchor")))
		case filepath.Ext(path) == revokedExtension:
			members.revoked = append(members.revoked, certificate)
		default:
			members.current[getMemberASN(certificate)] = certificate
		}
	}
	return members, joined
}

func (c memberCertificates) describeMembers() []api.Member {
	members := []api.Member{}
	for index, certificate := range slices.AppendSeq(slices.Clone(c.revoked), maps.Values(c.current)) {
		members = append(members, api.Member{
			ASN: getMemberASN(certificate), SKI: certificate.SKI, ExpiresAt: certificate.NotAfter, Revoked: index < len(c.revoked),
		})
	}
	slices.SortStableFunc(members, func(x, y api.Member) int { return cmp.Compare(x.ASN, y.ASN) })
	return members
}

// anchorDaemon publishes the trust anchor's members directory.
type anchorDaemon struct {
	*node

	mutex sync.Mutex
	// retained holds the certificates that were last read back or ordered. They stay published
	// until they are replaced or revoked, so a lost or outdated directory withdraws no member.
	retained       map[uint32]*rpki.Certificate
	revokedSerials publisher.RevocationSet
	acknowledged   []api.Member
}

func (n *node) runTrustAnchor(ctx context.Context) error {
	anchor := newAnchorDaemon(n)
	n.setReloadHook(func(*memberSettings) error { return anchor.orderPublication() })
	return n.runTasks(ctx, anchor.watchDirectory, anchor.recoverMembers, nil)
}

func newAnchorDaemon(shared *node) *anchorDaemon {
	a := &anchorDaemon{node: shared, acknowledged: []api.Member{}}
	httpapi.HandleQuery(shared.daemon.Mux, "GET "+api.PathMembers, httpapi.AllowRead, func(*http.Request) ([]api.Member, error) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.acknowledged, nil
	})
	return a
}

// recoverMembers is the trust anchor's recoverFunc.
func (a *anchorDaemon) recoverMembers(_ context.Context, readBack publisher.ReadBack) error {
	a.mutex.Lock()
	a.retained, a.revokedSerials = map[uint32]*rpki.Certificate{}, maps.Clone(readBack.Revocations)
	for _, certificate := range readBack.Certificates {
		a.retained[getMemberASN(certificate)] = certificate
	}
	a.mutex.Unlock()
	_ = a.orderPublication() // It raises an alarm, and publishes the files that are valid.
	return nil
}

// orderPublication reads the members directory and passes the result to the publisher.
func (a *anchorDaemon) orderPublication() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	members, err := readMembersDirectory(a.settings.MembersDirectory.String(), a.getIssuer().Certificate)
	setErrorAlarm(a.daemon.Alarms, alarmMembersUnreadable, daemon.SeverityWarning, err)
	if a.retained == nil {
		return err // The first read-back calls again.
	}
	a.mergeMembers(members)
	members.current = a.retained
	order := &publisher.Desired{Certificates: map[string][]byte{}, RevokedSerials: map[string]time.Time{}}
	for _, certificate := range members.revoked {
		order.RevokedSerials[publisher.FormatSerial(certificate.SerialNumber)] = certificate.NotAfter
	}
	var expiring []string
	for asn, certificate := range members.current {
		order.Certificates[formatMemberFileName(asn)] = certificate.Raw
		if time.Until(certificate.NotAfter) < certificateAlarmMargin {
			expiring = append(expiring, fmt.Sprintf("AS%d", asn))
		}
	}
	slices.Sort(expiring)
	a.setListAlarm(alarmMemberExpiring, "member certificates expire within 60 days", expiring)
	described := members.describeMembers()
	order.Acknowledge = func(context.Context, model.Position) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.acknowledged = described
		a.daemon.SetReady(true)
	}
	a.publisher.SetDesired(order)
	return err
}

func (a *anchorDaemon) mergeMembers(members memberCertificates) {
	hasRevokedKey := func(certificate *rpki.Certificate) bool {
		return slices.ContainsFunc(members.revoked, func(revoked *rpki.Certificate) bool { return revoked.SKI == certificate.SKI })
	}
	previous := maps.Clone(a.retained)
	maps.DeleteFunc(a.retained, func(_ uint32, certificate *rpki.Certificate) bool { return hasRevokedKey(certificate) })
	for asn, certificate := range members.current {
		if !a.revokedSerials.HasCertificate(certificate) && !hasRevokedKey(certificate) {
			a.retained[asn] = certificate
		}
	}
	for asn, certificate := range previous {
		if current := a.retained[asn]; current == nil || !current.Equal(certificate.Certificate) {
			a.revokedSerials.AddSerial(publisher.FormatSerial(certificate.SerialNumber), time.Now(), certificate.NotAfter)
		}
	}
}

// watchDirectory republishes when the members directory changes, and hourly for the expiry alarm.
func (a *anchorDaemon) watchDirectory(ctx context.Context) error {
	const pollInterval = 500 * time.Millisecond
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var modifiedAt, nextReadAt time.Time
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		info, err := os.Stat(a.settings.MembersDirectory.String())
		if changed := err == nil && !info.ModTime().Equal(modifiedAt); changed {
			// Timestamps are coarse, so one more read follows for a change in the same tick.
			modifiedAt, nextReadAt = info.ModTime(), time.Now()
		} else if time.Now().After(nextReadAt) {
			nextReadAt = time.Now().Add(time.Hour)
		} else {
			continue
		}
		_ = a.orderPublication() // It raises an alarm.
	}
}
