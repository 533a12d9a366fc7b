package memberlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

const aspaCustomer = 64500

func createASPAVersion(providers ...uint32) Version {
	return Version{ASPAs: ASPAs{}.ApplyChange(ASPA{Record: aspa.NewRecord(aspaCustomer, providers)})}
}

func requestProviders(providers ...uint32) State {
	return State{}.ApplyEvents([]authority.Event{Author{Actor: "operator"}.ChangeASPA(aspa.NewRecord(aspaCustomer, providers))})
}

func TestReloadAndStartSubmitTheirPartOfAChangedASPA(t *testing.T) {
	author := Author{Member: aspaCustomer, Actor: ActorConfiguration}
	for name, test := range map[string]struct{ state, applied, file, afterReload, afterStart []uint32 }{
		"new table":               {nil, nil, []uint32{1}, []uint32{1}, nil},
		"deleted table":           {[]uint32{1}, []uint32{1}, nil, nil, []uint32{1}},
		"outdated file":           {[]uint32{2}, []uint32{1}, []uint32{1}, []uint32{2}, []uint32{2}},
		"replaced provider":       {[]uint32{1, 3}, []uint32{1}, []uint32{2}, []uint32{2, 3}, []uint32{1, 2, 3}},
		"first provider":          {[]uint32{0}, []uint32{0}, []uint32{2}, []uint32{2}, []uint32{2}},
		"no provider":             {[]uint32{1}, []uint32{1}, []uint32{0}, []uint32{0}, []uint32{1}},
		"withdrawn by a command":  {nil, []uint32{1}, []uint32{1, 2}, []uint32{1, 2}, nil},
		"last provider of a list": {[]uint32{2}, []uint32{1, 2}, []uint32{1}, []uint32{1}, []uint32{2}},
	} {
		state, applied, file := requestProviders(test.state...), createASPAVersion(test.applied...), createASPAVersion(test.file...)
		getProviders := func(state State) []uint32 { return state.ASPAs.GetRecord(aspaCustomer).Providers }
		require.Equal(t, test.afterReload, getProviders(state.ApplyEvents(author.PlanReload(state, applied, file))), name)
		events, next := author.PlanStart(state, applied, file)
		state = state.ApplyEvents(events)
		require.Equal(t, test.afterStart, getProviders(state), name)
		require.Equal(t, test.afterReload, getProviders(state.ApplyEvents(author.PlanReload(state, next, file))), name)
	}
}

func TestFileNeedNotListARequestedASPA(t *testing.T) {
	author, state := Author{Actor: ActorConfiguration}, requestProviders(1)
	require.Empty(t, DescribeDifferences(state, Version{}))
	require.Empty(t, author.PlanReplacement(state, Version{}))

	file := createASPAVersion(2)
	require.Equal(t, []string{"set the providers of AS64500 to [2]"}, DescribeDifferences(state, file))
	state = state.ApplyEvents(author.PlanReplacement(state, file))
	require.Equal(t, file.ASPAs, state.ASPAs)
	require.Equal(t, []string{"withdraw the ASPA of AS64500"}, DescribeDifferences(state, Version{}))
}
