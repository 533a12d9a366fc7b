package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/lab/forge"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/policy"
)

// Validate applies defaults and checks everything that does not depend on a
// lab. Every error is a config.InputError.
func (s *Scenario) Validate() error {
	if s.CycleCount == 0 || checkTime("cycle_count", s.CycleCount) != nil {
		return &config.InputError{
			File: s.file, Err: fmt.Errorf("cycle_count is %v: expected above 0 and at most %d", s.CycleCount, MaxCycleCount),
		}
	}
	for _, prepending := range s.Prepending {
		if err := checkPrependCount(prepending.PrependCount); err != nil {
			return &config.InputError{File: s.file, Err: fmt.Errorf("prepending of AS%d: %w", prepending.ASN, err)}
		}
	}
	eventsByID := map[string]*Event{}
	for index := range s.Events {
		event := &s.Events[index]
		event.ID = cmp.Or(event.ID, fmt.Sprintf("#%d", index+1))
		if eventsByID[event.ID] != nil {
			return s.newEventError(event, errors.New("id is used twice"))
		}
		eventsByID[event.ID] = event
		if err := event.validateFields(); err != nil {
			return s.newEventError(event, err)
		}
	}
	for index := range s.Events {
		if err := s.Events[index].validateDependency(eventsByID); err != nil {
			return s.newEventError(&s.Events[index], err)
		}
	}
	return s.checkAcyclic(eventsByID)
}

func (s *Scenario) newEventError(event *Event, err error) error {
	return &config.InputError{File: s.file, Line: event.line, Err: fmt.Errorf("event %q: %w", event.ID, err)}
}

func (e *Event) validateFields() error {
	err := cmp.Or(checkChoice("type", e.Type, EventTypes...), checkTime("at", e.At))
	if e.Duration != nil {
		err = cmp.Or(err, checkTime("duration", *e.Duration))
	}
	if err != nil {
		return err
	}
	switch e.Type {
	case TypeScheduledRollover, TypeEmergencyRollover:
		if e.Quarantine && e.Type != TypeEmergencyRollover {
			return fmt.Errorf("quarantine requires the type %s", TypeEmergencyRollover)
		}
		return checkPresent("router", e.Router != "")
	case TypeFederationEmergency:
		return nil
	case TypeRouteChurn:
		for index, update := range e.Updates {
			err := cmp.Or(checkTime("time", update.Time), policy.ValidatePrefix(update.Prefix), checkPrependCount(update.PrependCount))
			if err != nil {
				return fmt.Errorf("update %d: %w", index+1, err)
			}
		}
		return checkPresent("updates", e.Updates != nil)
	case TypeCacheStaleness:
		return cmp.Or(checkPresent("caches", len(e.Caches) > 0), checkPresent("max_age", e.MaxAge != 0), checkTime("max_age", e.MaxAge))
	case TypePartition:
		e.Scope = cmp.Or(e.Scope, ScopeAll)
		return cmp.Or(checkPresent("isolated", len(e.Isolated) > 0),
			checkChoice("scope", e.Scope, ScopeRepository, ScopeCacheRouter, ScopeView, ScopeAll))
	case TypeCrash, TypePause:
		return cmp.Or(checkPresent("node", e.Node != ""), e.checkEarlierTime("backup_at", e.BackupAt),
			checkChoice("disk", cmp.Or(e.Disk, DiskIntact), DiskIntact, DiskWiped, DiskRestored))
	default:
		return e.validateInjection()
	}
}

func (e *Event) validateInjection() error {
	var err error
	switch {
	case e.Type == TypeReplayedUpdate:
		e.Expected = cmp.Or(e.Expected, ExpectedUnspecified)
		err = e.checkEarlierTime("captured_at", e.CapturedAt)
	case e.Mutation == forge.StripSignatures:
		e.Expected = cmp.Or(e.Expected, ExpectedUnsigned)
	case e.Mutation == forge.ResignAbsentRoute:
		e.Expected = cmp.Or(e.Expected, ExpectedNoEffect)
	default:
		e.Expected = cmp.Or(e.Expected, ExpectedRejected)
		err = checkChoice("mutation", e.Mutation, slices.Concat(forge.Mutations, forge.PackedMutations)...)
	}
	return cmp.Or(err, checkPresent("sender", e.Sender != ""), checkPresent("receiver", e.Receiver != ""),
		checkPresent("prefix", e.Prefix.IsValid()), policy.ValidatePrefix(e.Prefix),
		checkChoice("expected", e.Expected, ExpectedRejected, ExpectedUnsigned, ExpectedNoEffect, ExpectedUnspecified))
}

// checkEarlierTime checks a time that must not follow the start of the event.
func (e *Event) checkEarlierTime(name string, value float64) error {
	if e.After == nil && value > e.At {
		return fmt.Errorf("%s %v is later than at %v", name, value, e.At)
	}
	return checkTime(name, value)
}

func (e *Event) validateDependency(eventsByID map[string]*Event) error {
	if e.After == nil {
		return nil
	}
	other := eventsByID[e.After.Event]
	phases := allPhases
	if other == nil {
		return fmt.Errorf("after.event %q is not the id of an event", e.After.Event)
	}
	if !other.isRollover() {
		phases = []string{PhaseStarted, PhaseFinished}
	}
	return cmp.Or(checkChoice("after.phase", e.After.Phase, phases...), checkTime("after.delay", e.After.Delay))
}

func (s *Scenario) checkAcyclic(eventsByID map[string]*Event) error {
	reachedFrom := map[*Event]*Event{}
	for index := range s.Events {
		first := &s.Events[index]
		event := first
		for event.After != nil && reachedFrom[event] == nil {
			reachedFrom[event] = first
			event = eventsByID[event.After.Event]
		}
		if reachedFrom[event] == first {
			return s.newEventError(event, errors.New("after is a circular dependency"))
		}
	}
	return nil
}

func checkPresent(name string, isPresent bool) error {
	if isPresent {
		return nil
	}
	return fmt.Errorf("%s is required", name)
}

func checkChoice(name, value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q: expected one of %s", name, value, strings.Join(choices, ", "))
}

func checkTime(name string, cycles float64) error {
	if cycles >= 0 && cycles <= MaxCycleCount {
		return nil
	}
	return fmt.Errorf("%s is %v: expected 0 to %d cycles", name, cycles, MaxCycleCount)
}

func checkPrependCount(count uint8) error {
	if count <= router.MaxPrependCount {
		return nil
	}
	return fmt.Errorf("prepend count %d exceeds %d", count, router.MaxPrependCount)
}
