package memberlog

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

var (
	configuration = Author{Member: 64500, Actor: ActorConfiguration}
	operator      = Author{Member: 64500, Actor: "pathseal://as64500/operator/ann"}
	routerNames   = []string{"r1", "r2", "r3"}
	testPayloads  = []Payload{
		createPayload("0.0.0.0/0", 0, 0), createPayload("192.0.2.0/24", 24, 64500), createPayload("192.0.2.0/24", 32, 64500),
		createPayload("192.0.2.128/25", 25, 64500), createPayload("2001:db8::/33", 48, 64500), createPayload("::/0", 128, 1<<32-1),
	}
)

func createPayload(prefix string, maxLength uint8, asn uint32) Payload {
	return Payload{rpki.ROAPrefix{Prefix: netip.MustParsePrefix(prefix), MaxLength: maxLength}, asn}
}

// facts is the model of a file or a state: a flat map from "NAME/address", "NAME/asn", a payload's text or "freeze" to a value.
type facts map[string]string

func listFacts(routers Routers, roas ROAs, freeze string) facts {
	listed := facts{}
	for _, router := range routers {
		listed[router.Name+"/address"], listed[router.Name+"/asn"] = router.Address, fmt.Sprint(router.ASN)
	}
	for _, payload := range roas {
		listed[payload.String()] = "roa"
	}
	if freeze != "" {
		listed["freeze"] = freeze
	}
	return listed
}

func listFileFacts(file Version) facts {
	return listFacts(file.Routers, file.ROAs, map[bool]string{true: string(FreezeConfigured)}[file.Freeze])
}

type modelHost struct {
	file, applied Version
	// appliedFacts is the model of applied.
	appliedFacts facts
	backups      []Version
}

// modelRun applies random operations to a State and to its model.
type modelRun struct {
	t            *testing.T
	random       *rand.Rand
	state        State
	expected     facts
	certificates []model.SKI
	hosts        [3]modelHost
}

func (r *modelRun) drawName() string { return routerNames[r.random.IntN(len(routerNames))] }

func (r *modelRun) commitEvents(events ...authority.Event) {
	before := testutil.Must(Fold{}.EncodeState(r.state))
	next := Fold{}.ApplyCommit(r.state, &authority.Commit{Events: events})
	require.Equal(r.t, before, testutil.Must(Fold{}.EncodeState(r.state)), "the fold has modified its argument")
	encoded := testutil.Must(Fold{}.EncodeState(next))
	require.Equal(r.t, encoded, testutil.Must(Fold{}.EncodeState(next.ApplyEvents(events))), "a repeated commit has an effect")
	r.state = next
	if r.random.IntN(2) == 0 {
		r.state = testutil.Must(Fold{}.DecodeState(encoded))
	}
}

func (r *modelRun) editFile(file Version) Version {
	switch name := r.drawName(); r.random.IntN(6) {
	case 0, 1:
		file.Routers = file.Routers.storeRouter(Router{Name: name, Address: fmt.Sprint("host", r.random.IntN(2)), ASN: r.random.Uint32N(2)})
	case 2:
		file.Routers = file.Routers.removeRouter(name)
	case 3:
		file.Freeze = !file.Freeze
	default:
		payload := ROAs{testPayloads[r.random.IntN(len(testPayloads))]}
		if slices.Contains(file.ROAs, payload[0]) {
			file.ROAs = file.ROAs.RemovePayloads(payload)
		} else {
			file.ROAs = file.ROAs.AddPayloads(payload)
		}
	}
	return file
}

// applyDifference is the model of a reload: only a fact that differs between the two versions changes.
func (r *modelRun) applyDifference(previous, next facts) {
	isRequested := r.expected["freeze"] == string(FreezeRequested)
	for _, name := range routerNames {
		address, asn := name+"/address", name+"/asn"
		if r.expected[address] == "" && next[address] != "" && (next[address] != previous[address] || next[asn] != previous[asn]) {
			r.expected[address], r.expected[asn] = next[address], next[asn] // An edited table enrols its router again.
		}
	}
	for name, value := range next {
		if previous[name] != value {
			r.expected[name] = value
		}
	}
	maps.DeleteFunc(r.expected, func(name, _ string) bool { return previous[name] != "" && next[name] == "" })
	if isRequested {
		r.expected["freeze"] = string(FreezeRequested)
	}
}

func (r *modelRun) startHost(host *modelHost) {
	before := maps.Clone(r.expected)
	events, next := configuration.PlanStart(r.state, host.applied, host.file)
	r.commitEvents(events...)
	host.applied = Version{}
	require.NoError(r.t, json.Unmarshal(testutil.Must(json.Marshal(next)), &host.applied))
	fileFacts := listFileFacts(host.file)
	maps.DeleteFunc(host.appliedFacts, func(name, value string) bool { return value != "roa" && name != "freeze" && fileFacts[name] == "" })
	maps.Copy(fileFacts, host.appliedFacts)
	r.applyDifference(host.appliedFacts, fileFacts)
	host.appliedFacts = fileFacts
	for name := range before {
		require.Contains(r.t, r.expected, name, "a start has removed something")
	}
}

func (r *modelRun) runOperation() {
	host := &r.hosts[r.random.IntN(len(r.hosts))]
	switch choice := r.random.IntN(14); choice {
	case 0, 1, 2, 3:
		host.backups = append(host.backups, host.file)
		host.file = r.editFile(host.file)
	case 4: // The file of another host, or an outdated one.
		other := &r.hosts[r.random.IntN(len(r.hosts))]
		host.file = append(slices.Clip(other.backups), other.file)[r.random.IntN(len(other.backups)+1)]
	case 5, 6:
		r.commitEvents(configuration.PlanReload(r.state, host.applied, host.file)...)
		r.applyDifference(host.appliedFacts, listFileFacts(host.file))
		host.applied, host.appliedFacts = host.file, listFileFacts(host.file)
	case 7, 8:
		r.startHost(host)
	case 9: // A restored host adopts its file.
		host.applied, host.appliedFacts = host.file, listFileFacts(host.file)
		events, _ := configuration.PlanStart(r.state, host.applied, host.file)
		require.Empty(r.t, events)
	case 10:
		r.commitEvents(configuration.PlanReplacement(r.state, host.file)...)
		r.applyDifference(maps.Clone(r.expected), listFileFacts(host.file))
		require.Empty(r.t, DescribeDifferences(r.state, host.file))
	case 11:
		isFrozen := r.random.IntN(2) == 0
		r.commitEvents(operator.SetFreeze(isFrozen))
		delete(r.expected, "freeze")
		if isFrozen {
			r.expected["freeze"] = string(FreezeRequested)
		}
	case 12:
		name := r.drawName()
		r.commitEvents(operator.RemoveRouter(name))
		delete(r.expected, name+"/address")
		delete(r.expected, name+"/asn")
	default:
		ski := model.SKI{byte(r.random.IntN(4))}
		if index := slices.Index(r.certificates, ski); index >= 0 {
			r.commitEvents(operator.RevokeCertificate(ski))
			r.certificates = slices.Delete(r.certificates, index, index+1)
		} else {
			r.commitEvents(operator.IssueCertificate(Certificate{"r1", ski, ski[:]}))
			r.certificates = append(r.certificates, ski)
		}
	}
	require.Equal(r.t, r.expected, listFacts(r.state.Routers, r.state.ROAs, string(r.state.Freeze)))
	require.Len(r.t, r.state.Certificates, len(r.certificates))
	for index, ski := range r.certificates {
		require.Equal(r.t, Certificate{"r1", ski, ski[:]}, r.state.Certificates[index])
	}
	require.Equal(r.t, len(configuration.PlanReplacement(r.state, host.file)) == 0, len(DescribeDifferences(r.state, host.file)) == 0)
}

func newModelRun(t *testing.T, seed uint64) *modelRun {
	run := &modelRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), expected: facts{}}
	for index := range run.hosts {
		run.hosts[index].appliedFacts = facts{}
	}
	return run
}

func TestStateMatchesAModelOfEditsReloadsStartsAndRestores(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			run := newModelRun(t, seed)
			for range 150 {
				run.runOperation()
			}
		})
	}
}

// After a fork, each payload has the value of the later branch if that names it, and otherwise that of the lost one.
func TestReplayOfLostROAChangesMatchesAModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawROAs := func() ROAs {
		return SortPayloads(slices.DeleteFunc(slices.Clone(testPayloads), func(Payload) bool { return random.IntN(2) == 0 }))
	}
	for range 2000 {
		base, lost, applied, later := drawROAs(), drawROAs(), drawROAs(), drawROAs()
		laterEvents := configuration.PlanReload(State{}, Version{ROAs: applied}, Version{ROAs: later})
		state := State{ROAs: base}.ApplyEvents(laterEvents)
		versions := authority.Versions{}.ApplyEvents(Fold{}, authority.Versions{}.AssignVersions(Fold{}, laterEvents, 20))
		lostEvents := authority.Versions{}.AssignVersions(Fold{}, configuration.PlanReload(State{}, Version{ROAs: base}, Version{ROAs: lost}), 10)
		state = state.ApplyEvents(versions.SelectLater(Fold{}, lostEvents...))
		for _, payload := range testPayloads {
			expected := slices.Contains(later, payload)
			if expected == slices.Contains(applied, payload) {
				expected = slices.Contains(lost, payload)
			}
			require.Equal(t, expected, slices.Contains(state.ROAs, payload))
		}
	}
}

func TestOnlyANewRemovalTableDecommissionsARouterAtAStart(t *testing.T) {
	state := State{Routers: Routers{{Name: "r1"}}}
	file := Version{Removals: []Removal{{"r1", time.Unix(1, 0)}}}
	events, applied := configuration.PlanStart(state, Version{}, file)
	require.Empty(t, state.ApplyEvents(events).Routers)
	events, _ = configuration.PlanStart(state, applied, file)
	require.Empty(t, events, "the router has been enrolled again")
}

func TestRemovalTableDoesNotUndoALaterEnrolment(t *testing.T) {
	enrolAt := func(state State, second int64) State {
		author := Author{Now: func() time.Time { return time.Unix(second, 0) }}
		return state.ApplyEvents(author.EnrolRouter(Router{Name: "r1"}))
	}
	state, applied := enrolAt(enrolAt(State{}, 10), 20), Version{Routers: Routers{{Name: "r1"}}}
	require.Empty(t, DescribeDifferences(state, applied))
	for second, expectedCount := range map[int64]int{9: 1, 11: 0} {
		file := Version{Removals: []Removal{{"r1", time.Unix(second, 0)}}}
		events, _ := configuration.PlanStart(state, applied, file)
		require.Len(t, state.ApplyEvents(events).Routers, expectedCount, "start")
		require.Len(t, state.ApplyEvents(configuration.PlanReload(state, applied, file)).Routers, expectedCount, "reload")
	}
}

func FuzzDecodeState(f *testing.F) {
	f.Add(testutil.Must(Fold{}.EncodeState(State{Routers: Routers{{Name: "r1"}}, ROAs: SortPayloads(slices.Clone(testPayloads))})))
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		if state, err := (Fold{}).DecodeState(checkpoint); err == nil {
			require.Equal(t, state.ROAs, testutil.Must(Fold{}.DecodeState(testutil.Must(Fold{}.EncodeState(state)))).ROAs)
			require.True(t, slices.IsSortedFunc(state.ROAs, comparePayloads))
		}
	})
}
