package audit

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/audit/checker"
)

func encodeTestRequest(t testing.TB, changes map[string][]encodedPartition, routers ...string) []byte {
	start, err := encodeRequest(&checkRequest{Evidence: []*checker.Evidence{{}}, AllSignatures: true})
	require.NoError(t, err)
	body := bytes.NewBuffer(start)
	require.NoError(t, writeChanges(body, routers, func(router string) (routerScan, error) {
		return routerScan{router, []byte("{}"), changes[router]}, nil
	}))
	return body.Bytes()
}

func TestRequestCarriesChangesAndRefusesTruncation(t *testing.T) {
	changes := map[string][]encodedPartition{"r1": {{0, []byte{1}}, {7, []byte{2, 3}}}, "r2": nil}
	body := encodeTestRequest(t, changes, "r1", "r2")
	request, traced, err := readRequest(bytes.NewReader(body))
	require.NoError(t, err)
	require.True(t, request.AllSignatures)
	for router, expected := range changes {
		scan, err := traced(router)
		require.NoError(t, err)
		require.Equal(t, routerScan{router, []byte("{}"), expected}, scan)
	}
	for size := range len(body) {
		if _, traced, err = readRequest(bytes.NewReader(body[:size])); err == nil {
			_, err = traced("r2")
		}
		require.Error(t, err, "size %d", size)
	}
}

func TestStoreReplacesEveryPartition(t *testing.T) {
	store, err := newChangeStore()
	require.NoError(t, err)
	defer store.closeFile()
	one, two := make(checker.Bursts, 1).Encode(), make(checker.Bursts, 2).Encode()
	require.NoError(t, store.writeScan(routerScan{"r1", []byte("r1"), []encodedPartition{{0, one}, {2, two}}}))
	require.NoError(t, store.writeScan(routerScan{"r2", []byte("r2"), []encodedPartition{{1, one}}}))
	// The transformation moves the changes of r1 to r2, and adds one in a partition that had none.
	require.NoError(t, store.replacePartitions(t.Context(), 4, func(index int, changes map[string]checker.Bursts) map[string]checker.Bursts {
		if index == 3 {
			changes["r1"] = make(checker.Bursts, 1)
		}
		return map[string]checker.Bursts{"r2": changes["r1"]}
	}))
	for router, expected := range map[string][]encodedPartition{"r1": nil, "r2": {{0, one}, {1, []byte{}}, {2, two}, {3, one}}} {
		scan, err := store.readRouter(router)
		require.NoError(t, err)
		require.Equal(t, routerScan{router, []byte(router), expected}, scan)
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add(encodeTestRequest(f, map[string][]encodedPartition{"r1": {{0, make(checker.Bursts, 2).Encode()}}}, "r1"))
	f.Fuzz(func(t *testing.T, body []byte) {
		request, traced, err := readRequest(bytes.NewReader(body))
		if err == nil {
			require.NotEmpty(t, request.Evidence)
			scan, _ := traced("r1")
			_, _ = scan.decodeActivity()
		}
	})
}
