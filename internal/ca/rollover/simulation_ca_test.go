package rollover

import (
	"encoding/json"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// simulatedCA is one process of the CA. It drives a Machine as the daemon does.
type simulatedCA struct {
	machine *Machine
	// base is the publication point as last read or written, or nil if it must be read back.
	base                       *simulatedView
	readBackAt                 time.Time
	repositoryBusy, routerBusy bool
}

func (s *simulation) startCA(disk []byte) {
	var state State
	if disk != nil {
		s.checkInvariant(json.Unmarshal(disk, &state) == nil, "the persisted state does not decode")
	}
	s.ca = &simulatedCA{machine: NewMachine(testASN, "a", state, testPolicy, s.generateID)}
}

// copyDisk returns what the CA has persisted: its state after the last input.
func (s *simulation) copyDisk() []byte {
	disk, err := json.Marshal(s.ca.machine.State)
	s.checkInvariant(err == nil, "the state does not encode")
	return disk
}

// applyInput feeds an input to a process, unless that process has crashed.
func (s *simulation) applyInput(process *simulatedCA, input func(*Machine)) {
	if process != s.ca {
		return
	}
	machine := process.machine
	input(machine)
	machine.Advance(s.now)
	if machine.NeedsKey() {
		machine.AddStandby(createMaterial(s.generateID(), s.now), s.now)
	}
	for _, event := range machine.TakeEvents() {
		s.checkEvent(event)
	}
	s.checkSwitch(machine)
}

func (s *simulation) pollCA() {
	process := s.ca
	s.applyInput(process, func(*Machine) {})
	s.callRepository(process)
	if process.machine.recovered {
		s.callRouter(process)
		s.queryGates(process)
	}
}

func (s *simulation) callRepository(process *simulatedCA) {
	base := process.base
	if s.now.Sub(process.readBackAt) > ReadBackCycles*testCycle {
		base = nil
	}
	if process.repositoryBusy || base != nil && !slices.ContainsFunc(process.machine.Keys, func(key *Key) bool { return !key.IsAcknowledged() }) {
		return
	}
	var keys []Key
	for _, key := range process.machine.Keys {
		keys = append(keys, *key)
	}
	process.repositoryBusy = true
	failCall := func() { process.repositoryBusy, process.base = false, nil }
	s.sendMessage(func() {
		if base != nil && !s.commitPublication(base, keys) {
			failCall()
			return
		}
		view := s.repository
		s.sendMessage(func() {
			process.repositoryBusy, process.base = false, view
			s.applyInput(process, func(machine *Machine) {
				if base == nil {
					process.readBackAt = s.now
					machine.Recover(ReadBack{view.published, view.revoked}, s.now)
					return
				}
				for _, key := range keys {
					machine.AcknowledgeKey(key.SKI, key.State == api.KeyRevoked, view.position, s.now)
				}
			})
		}, failCall)
	}, failCall)
}

func (s *simulation) callRouter(process *simulatedCA) {
	if process.routerBusy {
		return
	}
	var ski model.SKI
	if key := process.machine.GetDelivery(); key != nil {
		s.checkInvariant(key.PrivateKey != nil, "a key without its private half is to be delivered")
		ski = key.SKI
	}
	process.routerBusy = true
	failCall := func() {
		process.routerBusy = false
		s.applyInput(process, func(machine *Machine) { machine.ObserveFailure(s.now) })
	}
	s.sendMessage(func() {
		if process != s.ca || s.now.Before(s.ownerUnreachableUntil) {
			failCall()
			return
		}
		if !ski.IsZero() && ski != s.ownerStatus.DeliveredSKI {
			s.checkDelivery(ski)
			s.ownerStatus.DeliveredSKI, s.ownerStatus.History = ski, append(slices.Clone(s.ownerStatus.History), ski)
			s.updateSigningKey()
		}
		status := s.ownerStatus
		s.sendMessage(func() {
			process.routerBusy = false
			s.applyInput(process, func(machine *Machine) { machine.ObserveRouter(status, s.now) })
		}, failCall)
	}, failCall)
}

func (s *simulation) queryGates(process *simulatedCA) {
	gates := process.machine.ListGates(s.now)
	if len(gates) == 0 {
		return
	}
	s.sendMessage(func() {
		var probes []api.Probe
		var evidence []api.GateEvidence
		for _, gate := range gates {
			if gate.Probe.Wave != 0 {
				probes = append(probes, gate.Probe)
			}
			evidence = append(evidence, s.aggregator.EvaluateGate(testASN, gate, 0, s.now))
		}
		s.aggregator.SetProbes(testASN, probes, s.now.Add(testCycle))
		s.sendMessage(func() {
			s.applyInput(process, func(machine *Machine) {
				for index, gate := range gates {
					machine.ApplyEvidence(gate, evidence[index], s.now)
				}
			})
		}, nil)
	}, nil)
}
