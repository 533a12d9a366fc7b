// Package scenario owns what the simulator runs: a small federation with timed commands and faults, their
// generation from a seed, and the reduction of a failing scenario.
package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/config"
)

// ReplicaCount is the number of replicas of a lab.
const ReplicaCount = 5

// StandbyAnchorID is the node that Scenario.HasStandbyAnchor adds.
const StandbyAnchorID = "ca:ta-standby"

// Profile selects the faults and the rules of a scenario.
type Profile string

// The profiles.
const (
	// ProfilePromised stays within the assumptions and exceptions of docs/promises.md.
	ProfilePromised Profile = "promised"
	// ProfileUnrestricted adds disasters, and treats some documented exceptions as failures.
	ProfileUnrestricted Profile = "unrestricted"
	// ProfileRotations is ProfilePromised for 60 days, in which only the schedule starts rollovers.
	ProfileRotations Profile = "rotations"
	// ProfileRestores is any sequence of commands, crashes, restores and recoveries. Its model tracks which disks hold each write.
	ProfileRestores Profile = "restores"
)

// Profiles lists the profiles.
var Profiles = []Profile{ProfilePromised, ProfileUnrestricted, ProfileRotations, ProfileRestores}

// Action is what a Step does.
type Action string

// The operator's commands. All name a Router, or the network through that router.
const (
	ActionRollover     Action = "rollover"      // Flags go to 'rollover start'
	ActionQuarantine   Action = "quarantine"    // a rollover follows after Duration
	ActionRevoke       Action = "revoke"        // the key with which Router signs; Flags go to 'key revoke'
	ActionCARollover   Action = "ca_rollover"   // of the trust anchor if Router is empty, then with the flag --finish too
	ActionTakeover     Action = "takeover"      // of the trust anchor if Router is empty
	ActionRevokeMember Action = "revoke_member" // in the directory of the trust anchor in Nodes, or of the active one
	ActionCertify      Action = "certify"       // adds or removes an additional ASN, in the same directory
	ActionOrder        Action = "order"         // a federation-wide emergency; Flags go to 'rollover start'
	ActionFreeze       Action = "freeze"        // of every network if Router is empty
	ActionResume       Action = "resume"
	ActionToggleROA    Action = "toggle_roa" // adds or removes a ROA of the first network, in the files of Nodes
	ActionChangeROA    Action = "change_roa" // adds or removes the same ROA by a command
	ActionReload       Action = "reload"     // the unchanged files of Nodes, which are CAs of the first network

	ActionChangeEnrolment   Action = "change_enrolment"   // enrols or decommissions a router of the first network, which never connects
	ActionChangeASPA        Action = "change_aspa"        // sets or withdraws the ASPA of the first network
	ActionRevokeCredentials Action = "revoke_credentials" // of one more viewer of the first network
)

// KeyActions lists the commands that replace a router's key.
var KeyActions = []Action{ActionRollover, ActionQuarantine, ActionRevoke, ActionRevokeMember}

// The faults. All act on Nodes for Duration.
const (
	ActionStop      Action = "stop"       // SIGTERM
	ActionCrash     Action = "crash"      // SIGKILL
	ActionPowerLoss Action = "power_loss" // also loses writes that were not flushed
	ActionPause     Action = "pause"
	ActionPartition Action = "partition"
	ActionThrottle  Action = "throttle"
	ActionClock     Action = "clock"
	// ActionRecover runs 'repo recover' after applying Disk to the replicas other than Nodes, which it names in --without.
	ActionRecover Action = "recover"
)

// FaultActions lists the faults.
var FaultActions = []Action{
	ActionStop, ActionCrash, ActionPowerLoss, ActionPause, ActionPartition, ActionThrottle, ActionClock, ActionRecover,
}

// Values of Step.Disk.
const (
	DiskWiped    = "wiped"
	DiskRestored = "restored" // to new files
	// DiskRolledBack restores the files in place, like a disk image.
	DiskRolledBack = "rolled_back"
	// DiskDataRestored is DiskRestored without a CA's directory of keys and ROAs.
	DiskDataRestored = "data_restored"
)

// Values of Step.Scope. Each but the first selects one kind of the nodes' connections.
const (
	ScopeAll         = "all"
	ScopeCacheRouter = "cache_router"
	ScopeBGP         = "bgp"
	ScopeActivation  = "activation"
)

// Values of Step.Direction.
const (
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
)

// Step is one command or fault. No step refers to another, so any subset of a scenario's steps is a scenario.
type Step struct {
	// At counts from the first convergence.
	At config.Duration `json:"at"`
	// Phase also makes the step wait until a rollover of Router has reached that phase.
	Phase    string          `json:"phase,omitempty"`
	Action   Action          `json:"action"`
	Router   string          `json:"router,omitempty"`
	Flags    []string        `json:"flags,omitempty"`
	Nodes    []string        `json:"nodes,omitempty"`
	Duration config.Duration `json:"duration,omitzero"`
	Disk     string          `json:"disk,omitempty"`
	BackupAt config.Duration `json:"backup_at,omitzero"`
	// An empty Direction means both.
	Scope          string `json:"scope,omitempty"`
	Direction      string `json:"direction,omitempty"`
	BytesPerSecond int    `json:"bytes_per_second,omitempty"`
	OffsetSeconds  int    `json:"offset_seconds,omitempty"`
}

// Router is a row of routers.csv.
type Router struct {
	Name    string `json:"name"`
	ASN     uint32 `json:"asn"`
	Signing bool   `json:"signing,omitempty"`
}

// Topology is the input of 'lab init --topology'.
type Topology struct {
	Routers []Router `json:"routers"`
	// Relationships and Links are the rows of as-rel.txt and links.csv.
	Relationships      []string `json:"relationships"`
	Links              []string `json:"links"`
	PrefixesPerNetwork int      `json:"prefixes_per_network"`
}

// Scenario determines a run completely.
type Scenario struct {
	Profile Profile `json:"profile"`
	// Seed determines the keys, the latencies of disks and timers, and the order of goroutines.
	Seed  uint64          `json:"seed"`
	Cycle config.Duration `json:"cycle"`
	// LabFlags go to 'lab init'.
	LabFlags         []string `json:"lab_flags"`
	HasStandbyAnchor bool     `json:"standby_anchor,omitempty"`
	// RoundTrip, if set, separates the sites: each member, and each of the federation's nodes. The operator is at the first router's.
	RoundTrip config.Duration `json:"round_trip,omitzero"`
	// MinDuration is how long the federation runs even if all steps have ended.
	MinDuration config.Duration `json:"min_duration,omitzero"`
	// PauseWhenIdle pauses every node from a cycle after a step until half a cycle before the next, which saves CPU.
	PauseWhenIdle bool     `json:"pause_when_idle,omitempty"`
	Topology      Topology `json:"topology"`
	Steps         []Step   `json:"steps"`
}

// Parse reads the output of Format.
func Parse(text []byte) (s Scenario, err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&s)
	return s, err
}

// Format returns JSON with one step per line.
func (s Scenario) Format() string {
	var lines []string
	for _, step := range s.Steps {
		lines = append(lines, "\n  "+step.String())
	}
	s.Steps = nil
	header, _ := json.Marshal(s) // No field can fail.
	header = bytes.Replace(header, []byte(`"topology":{`), []byte("\n \"topology\":{"), 1)
	return fmt.Sprintf("%s\n \"steps\":[%s\n]}\n", bytes.TrimSuffix(header, []byte(`"steps":null}`)), strings.Join(lines, ","))
}

func (s Step) String() string {
	text, _ := json.Marshal(s) // No field can fail.
	return string(text)
}

// HasBackup reports whether the step restores the backup of BackupAt.
func (s Step) HasBackup() bool { return s.Disk != "" && s.Disk != DiskWiped }

// CountReplicas returns how many of Nodes are replicas.
func (s Step) CountReplicas() int {
	return len(slices.DeleteFunc(slices.Clone(s.Nodes), func(id string) bool { return !strings.HasPrefix(id, "replica:") }))
}

// CanLoseWrites reports whether the steps replace the disks of more replicas than the repository tolerates.
func (s Scenario) CanLoseWrites() bool {
	return s.HasStep(func(step Step) bool {
		return step.Action == ActionRecover && (step.Disk != "" || len(step.Nodes) > 0) ||
			step.Disk != "" && step.CountReplicas() > ReplicaCount/2
	})
}

// HasStep reports whether matches is true for a step.
func (s Scenario) HasStep(matches func(Step) bool) bool { return slices.ContainsFunc(s.Steps, matches) }

// IsAuditable reports whether the audit's assumptions hold: it needs every acknowledged write, compares the
// timestamps of routers and CAs, knows one trust anchor, and learns of revocations only from the members' CAs.
func (s Scenario) IsAuditable() bool {
	return !s.CanLoseWrites() && !s.HasStandbyAnchor && !s.HasStep(func(step Step) bool {
		return step.Action == ActionRevokeMember ||
			step.Action == ActionClock && step.CountReplicas() < len(step.Nodes) || slices.Contains(step.Flags, "--as-federation")
	})
}

// Finding is a violation of a rule.
type Finding struct {
	Rule string `json:"rule"`
	// At counts from the first convergence.
	At     time.Duration `json:"at"`
	Detail string        `json:"detail"`
}

func (f Finding) String() string {
	return fmt.Sprintf("%s at %v: %s", f.Rule, f.At.Round(time.Millisecond), f.Detail)
}

// Result is the outcome of a run.
type Result struct {
	// Findings holds the first finding of each rule.
	Findings        []Finding     `json:"findings"`
	VirtualDuration time.Duration `json:"virtual_duration"`
	// AcknowledgedCount counts the commands that succeeded, and RevokedKeyCount the revocations that the model has checked.
	AcknowledgedCount int `json:"acknowledged_count"`
	RevokedKeyCount   int `json:"revoked_key_count"`
	// ReturnedCount counts the writes that the repository had lost, and that the model then required from a holder.
	ReturnedCount int `json:"returned_count"`
	// RecordCount counts the revocation records that the model has required on the disks of routers.
	RecordCount int `json:"record_count"`
}

// ViolatesRule reports whether there is a finding for rule.
func (r Result) ViolatesRule(rule string) bool {
	return slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Rule == rule })
}
