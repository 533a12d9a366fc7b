// Package memberlog owns the state of one member's enrolment: the events of its log, the fold over them, and the rule
// that turns a change of a configuration file into events. It contains no I/O, reads no clock and has no global state.
//
// Revocations, emergencies and quarantines are events too. Their state is the ledger's, which is the union of all logs.
package memberlog

import (
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
)

// Router is what every CA of a member must know about an enrolled router. An external router's commands stay in each
// host's file, so the log never decides what a CA executes.
type Router struct {
	Name    string `json:"name"`
	Address string `json:"address,omitempty"`
	// ASN is 0 for the member's own.
	ASN         uint32 `json:"asn,omitempty"`
	StandardRTR bool   `json:"standard_rtr,omitempty"`
	External    bool   `json:"external,omitempty"`
	// IsRequested means that a request has enrolled the router, so no file needs to list it.
	IsRequested bool `json:"is_requested,omitempty"`
	// EnrolledAt is when the current enrolment was decided, or zero if that is unknown. A change of settings keeps it.
	EnrolledAt time.Time `json:"enrolled_at,omitzero"`
}

// Routers is sorted by name, and immutable.
type Routers []Router

// SortRouters sorts routers, whose names must differ, in place.
func SortRouters(routers []Router) Routers {
	slices.SortFunc(routers, func(left, right Router) int { return strings.Compare(left.Name, right.Name) })
	return routers
}

func (r Routers) findIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(r, name, func(router Router, name string) int { return strings.Compare(router.Name, name) })
}

// FindRouter returns the router with the given name.
func (r Routers) FindRouter(name string) (router Router, isFound bool) {
	if index, isFound := r.findIndex(name); isFound {
		return r[index], true
	}
	return Router{}, false
}

// HasRouter reports whether a router has the given name.
func (r Routers) HasRouter(name string) bool {
	_, isFound := r.findIndex(name)
	return isFound
}

func (r Routers) storeRouter(router Router) Routers {
	if enrolled, isEnrolled := r.FindRouter(router.Name); isEnrolled {
		router.EnrolledAt = enrolled.EnrolledAt
	}
	others := r.removeRouter(router.Name)
	index, _ := others.findIndex(router.Name)
	return slices.Concat(others[:index], Routers{router}, others[index:])
}

func (r Routers) removeRouter(name string) Routers {
	if index, isFound := r.findIndex(name); isFound {
		return slices.Concat(r[:index], r[index+1:])
	}
	return r
}

// Freeze says who has stopped the schedule.
type Freeze string

// The values of Freeze. Only a command ends FreezeRequested.
const (
	FreezeNone       Freeze = ""
	FreezeConfigured Freeze = "configured"
	FreezeRequested  Freeze = "requested"
)

// Certificate is that of an unrevoked router key. With it, any CA of the member can publish the key again.
type Certificate struct {
	Router  string    `json:"router"`
	SKI     model.SKI `json:"ski"`
	Content []byte    `json:"content"`
}

// State is what a member has decided. It is immutable, and its size does not depend on the length of the log.
type State struct {
	Routers Routers `json:"routers,omitempty"`
	ROAs    ROAs    `json:"roas,omitempty"`
	// RequestedROAs is the part of ROAs that commands have added, and that a file therefore need not list.
	RequestedROAs ROAs   `json:"requested_roas,omitempty"`
	ASPAs         ASPAs  `json:"aspas,omitempty"`
	Freeze        Freeze `json:"freeze,omitempty"`
	// Certificates is in order of issue.
	Certificates []Certificate `json:"certificates,omitempty"`
	JoinTokens   JoinTokens    `json:"join_tokens,omitempty"`
	// TLSCertificates describes the credentials of the member's nodes and operators.
	TLSCertificates identity.Inventory `json:"tls_certificates,omitempty"`
}

// IsFrozen reports whether the schedule is stopped.
func (s State) IsFrozen() bool { return s.Freeze != FreezeNone }
