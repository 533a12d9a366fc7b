package member

import (
	"crypto/rand"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/jointoken"
	"pathseal.example/pathseal/internal/report"
)

const (
	maxTokenLifetime = 30 * day
	// maxTokenCount bounds a member's unexpired tokens, used or not.
	maxTokenCount = report.MaxRoutersPerNetwork
)

func (m *joinServer) registerHandlers() {
	mux := m.Daemon.Mux
	// The federation holds a hosted member's keys anyway, and gives it its first token.
	allowWrite := func(server, caller identity.Identity) bool {
		return httpapi.AllowSameNetwork(identity.RoleOperator)(server, caller) ||
			m.IsHosted() && httpapi.AllowFederation(identity.RoleOperator)(server, caller)
	}
	httpapi.HandleJSON(mux, "POST "+api.PathJoinTokens, allowWrite, m.handleTokenRequest)
	httpapi.HandleJSON(mux, "POST "+api.PathJoinTokenRevoke, allowWrite, m.handleTokenRevocation)
	httpapi.HandleQuery(mux, "GET "+api.PathJoinTokens, httpapi.AllowRead, requireLease(m.member, m.handleTokenQuery))
	httpapi.HandleQuery(mux, "POST "+api.PathJoin, httpapi.AllowPublic, m.handleJoin)
}

func (m *joinServer) getTokenHolder(token memberlog.JoinToken) identity.Identity {
	return identity.Identity{ASN: m.Settings.ASN, Role: token.Role, Name: token.Name}
}

// findVoidingRevocation names the creator or the holder of an unused token if that was revoked after the issue, or returns "".
func (m *joinServer) findVoidingRevocation(token memberlog.JoinToken) string {
	switch credentials, holder := m.Daemon.Credentials, m.getTokenHolder(token); {
	case credentials.CheckChainRevocation(token.CreatorChain) != nil:
		return "its creator, " + token.CreatedBy
	case credentials.GetRevocationTime(holder).After(token.HolderRevokedAt):
		return holder.String()
	}
	return ""
}

func (m *joinServer) describeToken(token memberlog.JoinToken) api.JoinToken {
	described := api.JoinToken{
		ID: jointoken.FormatID(token.Digest), Holder: m.getTokenHolder(token),
		State: api.TokenUnused, CreatedBy: token.CreatedBy, ExpiresAt: token.ExpiresAt,
	}
	switch {
	case token.Use != nil:
		described.State, described.UsedAt, described.UsedFrom = api.TokenUsed, token.Use.Time, token.Use.Address
	case token.IsRevoked || m.findVoidingRevocation(token) != "":
		described.State = api.TokenRevoked
	case !m.Repository.EstimateTime().Before(token.ExpiresAt):
		described.State = api.TokenExpired
	}
	return described
}

func (m *joinServer) handleTokenQuery(*http.Request) ([]api.JoinToken, error) {
	state, _ := m.log.getState()
	tokens := []api.JoinToken{}
	for _, token := range state.JoinTokens {
		tokens = append(tokens, m.describeToken(token))
	}
	return tokens, nil
}

func (m *joinServer) checkTokenRequest(request *http.Request, input api.JoinTokenRequest) error {
	switch lifetime, isRouter := input.Lifetime.Duration(), input.Role == identity.RoleRouter; {
	case lifetime < time.Second || lifetime > maxTokenLifetime:
		return httpapi.Errorf(http.StatusBadRequest, "lifetime %s is not between 1s and %s", lifetime, maxTokenLifetime)
	case !isRouter && (input.RouterASN != 0 || input.Replace):
		return httpapi.Errorf(http.StatusBadRequest, "router_asn and replace require the role router")
	case identity.GetTerms(request.TLS.PeerCertificates[0]).NoRenewal:
		return httpapi.Errorf(http.StatusForbidden, "credentials that are not renewed cannot create tokens, whose credentials would outlive them")
	}
	_, err := m.loadJoinSettings(input.Role)
	return err
}

func (m *joinServer) handleTokenRequest(request *http.Request, input api.JoinTokenRequest) (_ api.JoinToken, err error) {
	token := jointoken.Token{
		Holder: identity.Identity{ASN: m.Settings.ASN, Role: input.Role, Name: input.Name}, Addresses: input.Addresses,
		Pin: m.Daemon.Credentials.GetPin(),
	}
	if err := token.Validate(); err != nil {
		return api.JoinToken{}, httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	if err := m.checkTokenRequest(request, input); err != nil {
		return api.JoinToken{}, err
	}
	if err := m.tlsService.RefreshRevocations(request.Context()); err != nil {
		return api.JoinToken{}, err
	}
	_, _ = rand.Read(token.Secret[:]) // It never fails.
	author := m.newAuthor(request)
	logged := memberlog.JoinToken{
		Digest: token.Secret.ComputeDigest(), Role: input.Role, Name: input.Name, CreatedBy: author.Actor, MayReplace: input.Replace,
		HolderRevokedAt: m.Daemon.Credentials.GetRevocationTime(token.Holder), RouterASN: input.RouterASN,
	}
	if _, err := m.normalizeRouterASN(input.RouterASN); err != nil {
		return api.JoinToken{}, err
	}
	for _, certificate := range request.TLS.PeerCertificates {
		logged.CreatorChain = append(logged.CreatorChain, certificate.Raw)
	}
	err = m.commitPlan(request.Context(), func(state memberlog.State) ([]authority.Event, error) {
		logged.CreatedAt = m.Repository.EstimateTime().UTC()
		logged.ExpiresAt = logged.CreatedAt.Add(input.Lifetime.Duration()).Round(time.Second)
		if len(state.JoinTokens.SelectUnexpired(logged.CreatedAt)) >= maxTokenCount {
			return nil, httpapi.Errorf(http.StatusTooManyRequests, "AS%d has the maximum of %d unexpired tokens", author.Member, maxTokenCount)
		}
		return []authority.Event{author.IssueToken(logged)}, m.checkJoiningRouter(state, logged)
	})
	if err != nil {
		return api.JoinToken{}, err
	}
	described := m.describeToken(logged)
	httpapi.DescribeWrite(request, "token", described.ID, "holder", described.Holder.String())
	token.ExpiresAt = logged.ExpiresAt
	described.Token = token.Encode()
	return described, nil
}

// checkJoiningRouter returns an error if token is a router's, and state does not allow its name or its AS number.
func (m *joinServer) checkJoiningRouter(state memberlog.State, token memberlog.JoinToken) error {
	if token.Role != identity.RoleRouter {
		return nil
	}
	if !token.MayReplace && state.Routers.HasRouter(token.Name) {
		return httpapi.Errorf(http.StatusPreconditionFailed,
			"router %q is already enrolled: to give it a new host or new credentials, create a token with --replace", token.Name)
	}
	if _, err := m.normalizeRouterASN(m.buildJoinedRouter(state, token, api.JoinRequest{}).ASN); err != nil {
		return httpapi.Errorf(http.StatusPreconditionFailed, "router %q: %v: create a token with another --router-asn", token.Name, err)
	}
	return nil
}

func (m *joinServer) handleTokenRevocation(request *http.Request, input api.JoinTokenRevocation) (described api.JoinToken, err error) {
	err = m.commitPlan(request.Context(), func(state memberlog.State) ([]authority.Event, error) {
		index := slices.IndexFunc(state.JoinTokens, func(token memberlog.JoinToken) bool { return jointoken.FormatID(token.Digest) == input.ID })
		if index < 0 {
			return nil, httpapi.Errorf(http.StatusNotFound, "AS%d has no token with that ID; 'pathseal token list' shows them", m.Settings.ASN)
		}
		if described = m.describeToken(state.JoinTokens[index]); described.State == api.TokenUsed {
			return nil, httpapi.Errorf(http.StatusPreconditionFailed, "token %s has been used from %s: revoke the credentials of %s instead",
				described.ID, described.UsedFrom, described.Holder)
		}
		described.State = api.TokenRevoked
		return []authority.Event{m.newAuthor(request).RevokeToken(state.JoinTokens[index].Digest)}, nil
	})
	httpapi.DescribeWrite(request, "token", described.ID)
	return described, err
}
