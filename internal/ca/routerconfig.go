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
	// Address is the host:port of the router's API.
	Address string `toml:"address,omitempty"`
	// DialsCA replaces Address for a router that connects to the CA.
	DialsCA bool `toml:"dials_ca,omitempty"`
	// ASN is the AS number for which the router signs. The default is the CA's.
	ASN uint32 `toml:"asn,omitempty"`
	// StandardRTR marks a router behind standard RTR caches, which cannot report.
	StandardRTR bool `toml:"standard_rtr,omitempty"`
	// External marks a router that generates its own keys and has no Pathseal API.
	External bool `toml:"external,omitempty"`
	// RTRAddress is the source address of an external router's RTR session. Without it, sessions are only counted.
	RTRAddress netip.Addr `toml:"rtr_address,omitempty"`
	// The optional commands of an external router are executable files. They print a
	// certification request for a new key, switch to a key, and stop signing with a revoked key.
	RequestCommand config.Path `toml:"request_command,omitempty"`
	SwitchCommand  config.Path `toml:"switch_command,omitempty"`
	StopCommand    config.Path `toml:"stop_command,omitempty"`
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
