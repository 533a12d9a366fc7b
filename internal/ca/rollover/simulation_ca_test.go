package rollover

import (
	"encoding/json"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// simulatedDisk is a CA's data directory.
type simulatedDisk struct {
	state []byte
	lease api.LeaseID
}

// simulatedHost runs one of the network's two CA processes.
type simulatedHost struct {
	process *simulatedCA
	backup  simulatedDisk
	// A paused host receives its messages when it resumes. One that is cut off reaches only the router.
	pausedUntil, cutOffUntil time.Time
}

// simulatedCA is one process of the CA. It drives a Machine as the daemon does.
type simulatedCA struct {
	host    *simulatedHost
	machine *Machine
	// lease is the one from the disk until hasLease.
	lease                api.LeaseID
	hasLease, isTakeover bool
	// createdSKIs holds the keys that this process generated. hasSeenRouterKey means that the router has shown it a key.
	createdSKIs      []model.SKI
	hasSeenRouterKey bool
	// hasSeenEmptiedOwner means that the last response from the router, sent at ownerRespondedAt, showed no key.
	hasSeenEmptiedOwner bool
	ownerRespondedAt    time.Time
	// base is the publication point as last read or written, or nil if it must be read back.
	base               *simulatedView
	readBackAt         time.Time
	acknowledgedRecord *State
	// ledger is the process's copy, or nil before its first read-back.
	ledger                     *Ledger
	appendBusy, ledgerReadBusy bool
	// roaRetryAt is the earliest time of the next publication of ROAs.
	roaRetryAt                                       time.Time
	leaseBusy, publisherBusy, recordBusy, routerBusy bool
}

func (s *simulation) decodeState(encoded []byte) (state State) {
	s.checkInvariant(encoded == nil || json.Unmarshal(encoded, &state) == nil, "the persisted state does not decode")
	return state
}

func (s *simulation) encodeState(state *State) []byte {
	encoded, err := json.Marshal(state)
	s.checkInvariant(err == nil, "the state does not encode")
	return encoded
}

func (s *simulation) startCA(host *simulatedHost, disk simulatedDisk) {
	host.process = &simulatedCA{host: host, lease: disk.lease,
		machine: NewMachine("a", s.decodeState(disk.state), testPolicy, s.generateID)}
}

// copyDisk returns what a host has persisted: its state after the last input.
func (s *simulation) copyDisk(host *simulatedHost) simulatedDisk {
	if process := host.process; process.machine.recovered {
		process.machine.UpdateRecord(process.lease, testPolicy.HistoryLimit)
	}
	return simulatedDisk{s.encodeState(&host.process.machine.State), host.process.lease}
}

// applyInput feeds an input to a process, unless that process has ended.
func (s *simulation) applyInput(process *simulatedCA, input func(*Machine)) {
	if process != process.host.process {
		return
	}
	if delay := process.host.pausedUntil.Sub(s.now); delay > 0 {
		s.scheduleAction(delay, func() { s.applyInput(process, input) })
		return
	}
	machine := process.machine
	input(machine)
	if process.ledger != nil {
		machine.ApplyLedger(process.ledger, s.now)
	}
	machine.Advance(s.now)
	if machine.IsKeyCreationDue(s.now) {
		material := createMaterial(s.generateID(), s.now)
		process.createdSKIs = append(process.createdSKIs, material.SKI)
		machine.AddStandby(material, s.now)
	}
	s.checkProcess(process)
}

func (s *simulation) pollCA(host *simulatedHost) {
	process := host.process
	if s.now.Before(host.pausedUntil) {
		return
	}
	s.applyInput(process, func(*Machine) {})
	s.requestLease(process, false)
	if process.hasLease {
		s.runPublisher(process)
	}
	if process.machine.recovered {
		s.writeRecord(process)
		s.exchangeEntries(process)
		s.callRouter(process)
		s.queryGates(process)
	}
}

// sendRequest makes one call at a time per isBusy. serve runs at the server and returns the
// input that its response causes, or nil if it refuses. onFailure is the input otherwise.
func (s *simulation) sendRequest(process *simulatedCA, isBusy *bool, serve func() func(*Machine), onFailure func(*Machine)) {
	if *isBusy {
		return
	}
	*isBusy = true
	finishCall := func(input func(*Machine)) func() {
		return func() {
			s.applyInput(process, func(machine *Machine) {
				*isBusy = false
				input(machine)
			})
		}
	}
	s.sendMessage(func() {
		input := serve()
		if input == nil {
			input = onFailure
		}
		s.sendMessage(finishCall(input), finishCall(onFailure))
	}, finishCall(onFailure))
}

func (s *simulation) callRepository(process *simulatedCA, isBusy *bool, serve func() func(*Machine), onFailure func(*Machine)) {
	if !s.now.Before(process.host.cutOffUntil) && !s.now.Before(s.repositoryDownUntil) {
		s.sendRequest(process, isBusy, serve, onFailure)
	}
}

func ignoreFailure(*Machine) {}

func (s *simulation) requestLease(process *simulatedCA, isForced bool) {
	s.callRepository(process, &process.leaseBusy, func() func(*Machine) {
		if !process.hasLease && s.holder != process && (isForced || process.lease == s.lease || s.now.After(s.leaseExpiresAt)) {
			process.isTakeover = process.lease != s.lease
			s.holder = process
			s.lease = api.LeaseID{Epoch: 1, Counter: s.lease.Counter + 1}
		}
		if s.holder != process {
			return func(*Machine) {
				if process.hasLease {
					s.startCA(process.host, s.copyDisk(process.host))
				}
			}
		}
		// Renewals are as slow as other messages here, so the lease allows for that.
		s.leaseExpiresAt = s.now.Add(testCycle/2 + 4*s.maxMessageDelay)
		lease := s.lease
		return func(*Machine) { process.lease, process.hasLease = lease, true }
	}, ignoreFailure)
}

// runPublisher reads back, publishes the keys or, with nothing else to do, publishes ROAs.
func (s *simulation) runPublisher(process *simulatedCA) {
	base, lease := process.base, process.lease
	discardBase := func(*Machine) { process.base = nil }
	switch {
	case process.publisherBusy:
	case base == nil || s.now.Sub(process.readBackAt) > ReadBackCycles*testCycle:
		s.callRepository(process, &process.publisherBusy, func() func(*Machine) { return s.serveReadBack(process) }, discardBase)
	case slices.ContainsFunc(process.machine.Keys, func(key *Key) bool { return !key.IsAcknowledged() }):
		keys := cloneItems(process.machine.Keys)
		s.callRepository(process, &process.publisherBusy, func() func(*Machine) {
			if lease != s.lease || !s.commitPublication(base, keys) {
				return nil
			}
			view := s.repository
			return func(machine *Machine) {
				process.base = view
				for _, key := range keys {
					machine.AcknowledgeKey(key.SKI, key.State == api.KeyRevoked, view.position, s.now)
				}
			}
		}, discardBase)
	case s.now.Before(s.roaFaultUntil) && s.now.After(process.roaRetryAt):
		process.roaRetryAt = s.now.Add(testCycle / 2)
		s.callRepository(process, &process.publisherBusy, func() func(*Machine) {
			s.stallROAPublication(base, lease)
			return nil
		}, discardBase)
	}
}

// stallROAPublication models a publication of ROAs that is refused, or committed after its timeout.
func (s *simulation) stallROAPublication(base *simulatedView, lease api.LeaseID) {
	s.scheduleAction(s.drawDuration(testCycle), func() {
		if s.random.IntN(2) == 0 && base == s.repository && lease == s.lease {
			s.repository = new(*base)
			s.repository.position.Serial++
		}
	})
}

func (s *simulation) serveReadBack(process *simulatedCA) func(*Machine) {
	view := s.repository
	deliverLedger := s.serveLedger(process)
	readBack := ReadBack{Published: view.published, RevokedSerials: view.revoked}
	if !process.machine.recovered {
		readBack.IsTakeover = process.isTakeover
		if s.record != nil {
			readBack.Record = new(s.decodeState(s.encodeState(s.record)))
		}
	}
	return func(machine *Machine) {
		if readBack.IsTakeover {
			s.counts[countTakeovers]++
		}
		process.base, process.readBackAt = view, s.now
		deliverLedger(machine)
		machine.Recover(readBack, s.now)
	}
}

func (s *simulation) writeRecord(process *simulatedCA) {
	record := process.machine.UpdateRecord(process.lease, testPolicy.HistoryLimit)
	if record == process.acknowledgedRecord {
		return
	}
	s.callRepository(process, &process.recordBusy, func() func(*Machine) {
		if process.lease != s.lease {
			return nil
		}
		s.record = record
		s.checkRecord(record)
		return func(machine *Machine) {
			process.acknowledgedRecord = record
			machine.AcknowledgeRecord(record)
		}
	}, ignoreFailure)
}

func (s *simulation) callRouter(process *simulatedCA) {
	var ski model.SKI
	if key := process.machine.GetDelivery(); key != nil {
		s.checkInvariant(key.PrivateKey != nil, "a key without its private half is to be delivered")
		ski = key.SKI
	}
	stoppedSKIs := process.machine.ListStoppedKeys()
	predecessor, isLate := process.machine.DeliveredSKI, false
	serve := func() func(*Machine) {
		status := &s.ownerStatus
		if process != process.host.process || s.now.Before(s.ownerUnreachableUntil) || process.lease.Compare(status.Lease) < 0 ||
			isLate && (predecessor != status.DeliveredSKI || slices.Contains(status.StoppedSKIs, ski)) {
			return nil
		}
		status.Lease = process.lease
		if process.lease.Compare(s.highestOwnerLease) > 0 {
			s.highestOwnerLease = process.lease
		}
		for _, stopped := range stoppedSKIs {
			if !slices.Contains(status.StoppedSKIs, stopped) {
				status.StoppedSKIs = append(slices.Clone(status.StoppedSKIs), stopped)
			}
		}
		if !ski.IsZero() && ski != status.DeliveredSKI {
			s.checkDelivery(process, ski)
			status.DeliveredSKI = ski
			status.ActivatedAt = s.now
			status.History = append(slices.Clone(status.History), ski)
		}
		s.updateSigningKey()
		response, respondedAt := *status, s.now
		return func(machine *Machine) {
			process.hasSeenEmptiedOwner, process.ownerRespondedAt = response.DeliveredSKI.IsZero(), respondedAt
			process.hasSeenRouterKey = process.hasSeenRouterKey || !response.DeliveredSKI.IsZero()
			machine.ObserveRouter(response, s.now)
		}
	}
	s.sendRequest(process, &process.routerBusy, func() func(*Machine) {
		if s.hasLateDeliveries && !ski.IsZero() && s.random.IntN(3) == 0 {
			isLate = true
			s.disturbDelivery(serve)
			return nil
		}
		return serve()
	}, func(machine *Machine) { machine.ObserveFailure(s.now) })
}

func (s *simulation) queryGates(process *simulatedCA) {
	gates := process.machine.ListGates(s.now)
	if len(gates) == 0 {
		return
	}
	s.callRepository(process, new(bool), func() func(*Machine) {
		s.aggregator.SetProbes(testASN, gates, s.now, s.now.Add(testCycle))
		var evidence []api.GateEvidence
		for _, gate := range gates {
			evidence = append(evidence, s.aggregator.EvaluateGate(testASN, gate, s.now))
		}
		return func(machine *Machine) {
			for index, gate := range gates {
				machine.ApplyEvidence(gate, evidence[index], s.now)
			}
		}
	}, ignoreFailure)
}
