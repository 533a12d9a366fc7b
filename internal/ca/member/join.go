package member

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/jointoken"
)

const (
	maxJoinRequestBytes = 4 << 10
	// Unknown tokens cause at most one read of the log per minRefreshInterval, which ends after refreshTimeout.
	minRefreshInterval = 200 * time.Millisecond
	refreshTimeout     = 3 * time.Second
)

// joinServer serves the tokens and the joins of an active CA.
type joinServer struct {
	*member
	tlsService *tlsauthority.Service
	// useMutex serializes the uses of tokens, so that no certificate is recorded for the loser of a race.
	useMutex sync.Mutex

	// refreshMutex guards the start and the result of the last read of refreshLog.
	refreshMutex sync.Mutex
	refreshedAt  time.Time
	refreshErr   error
}

// refreshLog returns the result of a read of the log that started after the call. Concurrent calls share it.
func (m *joinServer) refreshLog(ctx context.Context) error {
	calledAt := time.Now()
	m.refreshMutex.Lock()
	defer m.refreshMutex.Unlock()
	if !m.refreshedAt.After(calledAt) {
		time.Sleep(time.Until(m.refreshedAt.Add(minRefreshInterval)))
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), refreshTimeout)
		defer cancel()
		m.refreshedAt = time.Now()
		_, m.refreshErr = m.log.Synchronize(ctx)
	}
	return m.refreshErr
}

// loadJoinSettings returns the answer to a host of role, without its certificate and roots.
func (m *joinServer) loadJoinSettings(role identity.Role) (response api.JoinResponse, err error) {
	settings, directory := m.GetLoadedConfig(), filepath.Dir(m.Settings.KeyFile.String())
	response.Cycle = settings.Cycle
	switch _, err = identity.LoadAuthority(directory); {
	case err != nil:
	case role == identity.RoleRouter && len(settings.Caches) == 0:
		return response, httpapi.Errorf(http.StatusPreconditionFailed,
			"this CA's configuration has no [[cache]] for a joining router: add the federation's caches, and reload it")
	case role == identity.RoleRouter:
		response.Caches = settings.Caches
	case role == identity.RoleCache:
		response.Repository = settings.Repository
		response.TAL, err = config.ReadText(filepath.Join(directory, ca.TALFileName), ca.MaxPEMBytes)
	}
	if err != nil {
		return response, httpapi.Errorf(http.StatusPreconditionFailed, "this CA's authority directory is incomplete: %v", err)
	}
	return response, nil
}

// checkToken returns the token of input if key may use it, or has used it. Otherwise the error names the cause.
func (m *joinServer) checkToken(state memberlog.State, input api.JoinRequest, key *x509.CertificateRequest) (memberlog.JoinToken, error) {
	token, isKnown := state.JoinTokens.FindToken(jointoken.Secret(input.Secret).ComputeDigest())
	refuseToken := func(format string, arguments ...any) (memberlog.JoinToken, error) {
		return token, httpapi.Errorf(http.StatusGone, format, arguments...)
	}
	credentials, expiresAt := m.Daemon.Credentials, cmp.Or(token.ExpiresAt, input.ExpiresAt)
	switch use := token.Use; {
	case use != nil && !bytes.Equal(use.PublicKey, key.RawSubjectPublicKeyInfo):
		return refuseToken("the token was already used at %s from %s", use.Time.Format(time.RFC3339), use.Address)
	case use != nil && !m.Repository.EstimateTime().Before(expiresAt):
		return refuseToken("the token expired at %s, after this host's interrupted use: create another, for a router with --replace",
			expiresAt.Format(time.RFC3339))
	case !m.Repository.EstimateTime().Before(expiresAt):
		return refuseToken("the token expired at %s", expiresAt.UTC().Format(time.RFC3339))
	case !isKnown:
		return refuseToken("the CA of AS%d does not know this token", m.Settings.ASN)
	case token.IsRevoked:
		return refuseToken("the token was revoked, by a command or by the decommissioning of its router")
	case use != nil && credentials.CheckChainRevocation(identity.DecodeChain(use.CertificatePEM)) != nil:
		return refuseToken("the token was already used, and the credentials that it gave are revoked")
	case use != nil:
		return token, nil
	}
	if revoked := m.findVoidingRevocation(token); revoked != "" {
		return refuseToken("the token was revoked with the credentials of %s", revoked)
	}
	return token, m.checkJoiningRouter(state, token)
}

func readJoinRequest(request *http.Request) (input api.JoinRequest, key *x509.CertificateRequest, err error) {
	if err := httpapi.ReadJSON(request, maxJoinRequestBytes, &input); err != nil {
		return input, nil, err
	}
	if key, err = x509.ParseCertificateRequest(input.CertificateRequest); err != nil || len(input.Secret) != len(jointoken.Secret{}) {
		return input, nil, httpapi.Errorf(http.StatusBadRequest, "secret or certificate_request is malformed")
	}
	return input, key, nil
}

// handleJoin needs no client certificate. A request without a valid token writes nothing.
func (m *joinServer) handleJoin(request *http.Request) (response api.JoinResponse, err error) {
	input, key, err := readJoinRequest(request)
	if err != nil {
		return response, err
	}
	unavailable := httpapi.Errorf(http.StatusServiceUnavailable, "this CA does not reach the repository")
	if lease := m.Lease.GetStatus(); lease.State != api.LeaseActive || lease.Error != "" || !m.waitForRecovery(request.Context()) {
		return response, unavailable
	}
	state, _ := m.log.getState()
	token, err := m.checkToken(state, input, key)
	if token.Digest == "" { // A successor that this CA does not know of may have issued it.
		if m.refreshLog(request.Context()) != nil {
			return response, unavailable
		}
		state, _ = m.log.getState()
		token, err = m.checkToken(state, input, key)
	}
	if described := m.describeToken(token); token.Digest != "" {
		httpapi.SetActor(request, described.Holder.String())
		httpapi.DescribeWrite(request, "token", described.ID, "created_by", token.CreatedBy)
	}
	if err != nil {
		return response, err
	}
	if err := key.CheckSignature(); err != nil {
		return response, httpapi.Errorf(http.StatusBadRequest, "certificate_request: %w", err)
	}
	if response, err = m.loadJoinSettings(token.Role); err != nil {
		return response, err
	}
	if response.TAL != nil { // The directory has the locator of the member's admission.
		trust, err := m.Repository.ReadTrust(request.Context())
		if err != nil {
			return api.JoinResponse{}, unavailable
		}
		if response.TAL, err = ca.UpdateLocator(response.TAL, trust); err != nil {
			return api.JoinResponse{}, httpapi.Errorf(http.StatusServiceUnavailable, "this CA's %s: %w", ca.TALFileName, err)
		}
	}
	// A router is known by its name, so an earlier host with that name could otherwise dial, and get the next signing key.
	if token, err = m.useToken(request, input, key); err == nil && token.Use.RevokesEarlier {
		httpapi.DescribeWrite(request, "revokes_earlier", true)
		err = m.tlsService.RevokeEarlierLeaves(request.Context(), token.Use.CertificatePEM)
	}
	if err == nil { // The use has read the repository's revocations, which may retire a root.
		response.RootPEM, err = m.tlsService.LoadRoots()
	}
	if err != nil {
		return api.JoinResponse{}, err
	}
	response.CertificatePEM = token.Use.CertificatePEM
	if state, _ = m.log.getState(); token.Role == identity.RoleRouter {
		response.RouterASN = m.buildJoinedRouter(state, token, input).ASN
	}
	return response, nil
}

// buildJoinedRouter returns the enrolment of a router after its join. It keeps the enrolled settings that the join does not replace.
func (m *joinServer) buildJoinedRouter(state memberlog.State, token memberlog.JoinToken, input api.JoinRequest) memberlog.Router {
	enrolled, _ := state.Routers.FindRouter(token.Name)
	router := memberlog.Router{Name: token.Name, ASN: cmp.Or(token.RouterASN, enrolled.ASN)}
	if router.ASN == m.Settings.ASN {
		router.ASN = 0
	}
	if input.IsConfigKept { // A new configuration dials the CA and has Pathseal caches.
		router.Address, router.StandardRTR = enrolled.Address, enrolled.StandardRTR
	}
	return router
}

// useToken returns token with its use. That, the certificate's record and a router's enrolment are one commit,
// which precedes the certificate's release.
func (m *joinServer) useToken(request *http.Request, input api.JoinRequest, key *x509.CertificateRequest) (memberlog.JoinToken, error) {
	m.useMutex.Lock()
	defer m.useMutex.Unlock()
	state, _ := m.log.getState()
	token, err := m.checkToken(state, input, key)
	if err != nil || token.Use != nil {
		return token, err
	}
	// No CA knows that a name is new, because any copy of the authority directory can issue a certificate.
	leaf := identity.LeafRequest{
		Role: token.Role, Name: token.Name, PublicKey: key.PublicKey,
		SupersedesEarlier: token.Role == identity.RoleRouter,
	}
	chain, err := m.tlsService.IssueCertificate(request.Context(), leaf)
	if err == nil { // A revocation that precedes the certificate does not cover it, so the commit must know of it.
		err = m.tlsService.RefreshRevocations(request.Context())
	}
	if err != nil {
		return token, err
	}
	record, err := identity.DescribeChain(chain.CertificatePEM)
	if err != nil {
		return token, err
	}
	use := memberlog.TokenUse{
		Time: m.Repository.EstimateTime().UTC(), PublicKey: key.RawSubjectPublicKeyInfo, CertificatePEM: chain.CertificatePEM,
		RevokesEarlier: leaf.SupersedesEarlier,
	}
	use.Address, _, _ = net.SplitHostPort(request.RemoteAddr)
	author := memberlog.Author{Member: m.Settings.ASN, Actor: token.CreatedBy, Now: time.Now}
	err = m.commitPlan(request.Context(), func(state memberlog.State) (events []authority.Event, err error) {
		if token, err = m.checkToken(state, input, key); err != nil || token.Use != nil {
			return nil, err
		}
		if token.Use = &use; token.Role == identity.RoleRouter {
			events, err = planEnrolment(author, state, m.buildJoinedRouter(state, token, input))
		}
		events = append(events, author.RecordTLSCertificates(state, []identity.CertificateRecord{record}, use.Time)...)
		return append(events, author.UseToken(token.Digest, use)), err
	})
	return token, err
}

// refuseJoins makes a standby tell a joining host, which has no certificate, to try the next CA.
func refuseJoins(n *ca.Node) {
	httpapi.HandleQuery(n.Daemon.Mux, "POST "+api.PathJoin, httpapi.AllowPublic, func(*http.Request) (struct{}, error) {
		return struct{}{}, httpapi.Errorf(http.StatusConflict, "this CA is a standby")
	})
}
