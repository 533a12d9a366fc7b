package join

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/jointoken"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/view"
)

// The default addresses. The management APIs are local, and differ so that a router and a cache can share a host.
const (
	bgpPort          = "179"
	cachePort        = "3324"
	routerAPIAddress = "127.0.0.1:8443"
	cacheAPIAddress  = "127.0.0.1:8444"
)

// Settings is the part of a node's configuration that its operator decides.
type Settings struct {
	Listen, APIListen string
	Router            RouterSettings
}

// RouterSettings is the part of Settings that only a router has.
type RouterSettings struct {
	RouterID        netip.Addr
	SignatureFormat model.SignatureFormat
	Originate       []netip.Prefix
	Peers           []router.PeerConfig
	// Caches lists the addresses of the member's own caches, which precede those that the CA names.
	Caches []string
}

func (s Settings) isZero() bool { return reflect.ValueOf(s).IsZero() }

// addDefaultPort accepts a host, with or without the brackets of an IPv6 address, or host:port.
func addDefaultPort(address, port string) string {
	if _, _, err := net.SplitHostPort(address); err == nil {
		return address
	}
	return net.JoinHostPort(strings.Trim(address, "[]"), port)
}

// ParsePeer parses "ASN@HOST[:PORT]", where ASN may start with AS.
func ParsePeer(text, role string) (router.PeerConfig, error) {
	asnText, address, _ := strings.Cut(text, "@")
	asn, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(asnText), "AS"), 10, 32)
	if err != nil || address == "" {
		return router.PeerConfig{}, errors.New("expected ASN@HOST or ASN@HOST:PORT, such as 64501@192.0.2.2")
	}
	return router.PeerConfig{SessionConfig: router.SessionConfig{Address: addDefaultPort(address, bgpPort), ASN: uint32(asn), Role: role}}, nil
}

// check validates the configuration with a stand-in for the CA's response.
func (s Settings) check(token jointoken.Token, files layout) error {
	switch role := token.Holder.Role; {
	case files.configFile == "" && !s.isZero():
		return fmt.Errorf("the token is for the role %s, which takes only --directory", role)
	case role == identity.RoleCache && !reflect.ValueOf(s.Router).IsZero():
		return errors.New("the token is for a cache, which takes only --directory, --listen and --api-listen")
	case files.configFile == "":
		return nil
	}
	const address = "cache.invalid:" + cachePort
	response := api.JoinResponse{Caches: []api.JoinCache{{Address: address}}, Repository: []string{address}}
	return s.buildConfig(token, files, response, netip.Addr{}).Validate()
}

type validatedConfig interface{ Validate() error }

// buildConfig returns a router's or a cache's configuration. localAddress may be the zero Addr.
func (s Settings) buildConfig(token jointoken.Token, files layout, response api.JoinResponse, localAddress netip.Addr) validatedConfig {
	common := daemon.Common{DataDirectory: config.Path(files.dataDirectory), TLS: identity.NewFiles(files.relativeCredentials)}
	if response.Cycle.Duration() != daemon.DefaultCycle {
		common.Cycle = response.Cycle
	}
	if token.Holder.Role == identity.RoleCache {
		common.APIListen = cmp.Or(s.APIListen, cacheAPIAddress)
		return &cache.Config{
			Common: common, Listen: addDefaultPort(s.Listen, cachePort), Repository: response.Repository, Push: true,
			TALFile: config.Path(filepath.Join(files.relativeCredentials, ca.TALFileName)),
		}
	}
	common.APIListen = cmp.Or(s.APIListen, routerAPIAddress)
	settings := &router.Config{
		Common: common, ASN: cmp.Or(response.RouterASN, token.Holder.ASN), Listen: addDefaultPort(s.Listen, bgpPort), BGPsec: true,
		SignatureFormat: s.Router.SignatureFormat, Originate: s.Router.Originate, CAs: token.Addresses, Peers: slices.Clone(s.Router.Peers),
	}
	listenAddress, _ := netip.ParseAddrPort(settings.Listen)
	settings.RouterID = cmp.Or(s.Router.RouterID, selectRouterID(token.Holder, listenAddress.Addr(), localAddress))
	for index := range settings.Peers {
		if settings.Peers[index].ASN == settings.ASN {
			settings.Peers[index].Role = ""
		}
	}
	for _, address := range s.Router.Caches {
		settings.Caches = append(settings.Caches, view.CacheConfig{Address: addDefaultPort(address, cachePort)})
	}
	for _, named := range response.Caches {
		settings.Caches = slices.DeleteFunc(settings.Caches, func(own view.CacheConfig) bool { return own.Address == named.Address })
		settings.Caches = append(settings.Caches, view.CacheConfig{Address: named.Address, Identity: named.Identity})
	}
	return settings
}

// selectRouterID returns the first candidate that identifies this host, or else a number that holder determines (RFC 6286).
func selectRouterID(holder identity.Identity, candidates ...netip.Addr) netip.Addr {
	for _, candidate := range candidates {
		if candidate.Is4() && candidate.IsGlobalUnicast() {
			return candidate
		}
	}
	digest := sha256.Sum256([]byte(holder.String()))
	return netip.AddrFrom4([4]byte{10, digest[0], digest[1], digest[2]})
}
