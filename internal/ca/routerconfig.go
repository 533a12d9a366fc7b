package ca

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
)

// RouterConfig enrols one signing router.
type RouterConfig struct {
	// Name is the name in the router's TLS certificate.
	Name string `toml:"name"`
	// Address is the router's `api_listen`. Omit it with `dials_ca` or `external`.
	Address string `toml:"address,omitempty"`
	// DialsCA marks a router that connects to the CA, through its own setting `ca`.
	DialsCA bool `toml:"dials_ca,omitempty"`
	// ASN is the AS number for which the router signs. Default: the CA's `asn`.
	ASN uint32 `toml:"asn,omitempty"`
	// StandardRTR marks a router that has only standard RTR caches, and so cannot report its view to the gates.
	StandardRTR bool `toml:"standard_rtr,omitempty"`
	// External marks another vendor's router, which generates its own keys.
	External bool `toml:"external,omitempty"`
	// RTRAddress is the source address of an external router's RTR session. Without it, sessions are only counted.
	RTRAddress netip.Addr `toml:"rtr_address,omitempty"`
	// RequestCommand is an executable that makes an external router generate a key, and prints its certification request.
	RequestCommand config.Path `toml:"request_command,omitempty"`
	// SwitchCommand is an executable that makes an external router sign with the key `$PATHSEAL_SKI`, and re-advertise every route.
	SwitchCommand config.Path `toml:"switch_command,omitempty"`
	// StopCommand is an executable that makes an external router stop signing with the revoked key `$PATHSEAL_SKI`, and re-advertise its
	// routes unsigned.
	StopCommand config.Path `toml:"stop_command,omitempty"`
}

// IsReporting reports whether the router sends the reports that rollover gates wait for.
func (r RouterConfig) IsReporting() bool { return !r.StandardRTR && !r.External }

// Validate checks the name, and how the CA reaches the router.
func (r RouterConfig) Validate() error {
	return cmp.Or(identity.ValidateName(r.Name), r.validateAccess())
}

func (r RouterConfig) validateAccess() error {
	switch {
	case r.External && r.Address != "":
		return errors.New("external = true excludes address")
	case r.DialsCA && (r.External || r.Address != ""):
		return errors.New("dials_ca = true excludes address and external")
	case r.External:
		return nil
	case r.RTRAddress.IsValid():
		return errors.New("rtr_address requires external = true")
	case cmp.Or(r.RequestCommand, r.SwitchCommand, r.StopCommand) != "":
		return errors.New("request_command, switch_command and stop_command require external = true")
	case r.DialsCA:
		return nil
	}
	return daemon.ValidateAddress("address", r.Address)
}

func validateRouters(routers []RouterConfig) error {
	if len(routers) > report.MaxRoutersPerNetwork {
		return fmt.Errorf("%d routers exceed the limit of %d", len(routers), report.MaxRoutersPerNetwork)
	}
	names := map[string]bool{}
	for index, router := range routers {
		if err := router.Validate(); err != nil {
			return fmt.Errorf("router %q: %w", router.Name, config.AtIndex(err, "router", index))
		}
		if names[router.Name] {
			return config.AtIndex(fmt.Errorf("router %q is listed twice", router.Name), "router", index)
		}
		names[router.Name] = true
	}
	return nil
}
