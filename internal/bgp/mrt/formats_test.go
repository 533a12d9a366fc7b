package mrt

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
)

// Fields in hexadecimal. The routes are to 198.51.100.0/24 and 2001:db8::/32.
const (
	hexIPv6Address  = "20010db8 00000000 00000000 00000001"
	hexNextHop      = "400304 c0000201"
	hexPath         = "400101 00 400206 0201 fa56ea00"
	hexTwoBytePath  = "400101 00 400204 0201 5ba0 c01106 0201 fa56ea00"
	hexLongerPath   = "400101 00 400206 0202 fbf4 fbf5"
	hexPeerAndTime  = "0000 00000000"
	hexTableDumpRow = "0000 0000 c6336400 18 01 00000000 c0000201 fbf4"

	ipv4Route = "198.51.100.0/24 192.0.2.1 [4200000000]"
	ipv6Route = "2001:db8::/32 2001:db8::1 [4200000000]"
)

// unusedASN is in no path of the test dumps.
const unusedASN = 65551

func addLength(digitCount int, field string) string {
	field = strings.ReplaceAll(field, " ", "")
	return fmt.Sprintf("%0*x%s", digitCount, len(field)/2, field)
}

// encodeRecord returns a record that ends with the attributes of its only entry.
func encodeRecord(recordType, subtype int, fields, attributes string) []byte {
	record, _ := hex.DecodeString(fmt.Sprintf("00000000%04x%04x%s", recordType, subtype, addLength(8, fields+addLength(4, attributes))))
	return record
}

func encodeIPv4Record(subtype int, attributes string) []byte {
	return encodeRecord(13, subtype, "00000000 18c63364 0001"+hexPeerAndTime, attributes)
}

var formatCases = map[string]struct {
	dump     []byte
	expected string
}{
	"TABLE_DUMP with a record per peer": {slices.Concat(
		encodeRecord(12, 1, hexTableDumpRow, hexLongerPath+hexNextHop),
		encodeRecord(12, 1, hexTableDumpRow, hexTwoBytePath+hexNextHop),
		encodeRecord(12, 1, hexTableDumpRow, hexLongerPath+hexNextHop)), ipv4Route},
	"TABLE_DUMP with a complete MP_REACH_NLRI": {encodeRecord(12, 2, "0000 0000"+hexIPv6Address+"20 01 00000000"+hexIPv6Address+"fbf4",
		hexTwoBytePath+"800e1a 000201 10"+hexIPv6Address+"00 2020010db8"), ipv6Route},
	"BGP4MP_ENTRY": {encodeRecord(16, 2,
		"fbf4 fbf5 0000 0001 c0000201 c0000202 0000 0001 00000000 000101 04c0000201 18c63364", hexTwoBytePath), ipv4Route},
	"IPv4 next hop in MP_REACH_NLRI": {encodeIPv4Record(2, hexPath+"800e05 04c0000201"), ipv4Route},
	"RIB_IPV4_UNICAST_ADDPATH":       {encodeRecord(13, 8, "00000000 18c63364 0001"+hexPeerAndTime+"00000007", hexPath+hexNextHop), ipv4Route},
	"RIB_IPV6_UNICAST_ADDPATH": {encodeRecord(13, 10, "00000000 2020010db8 0001"+hexPeerAndTime+"00000007",
		hexPath+"800e11 10"+hexIPv6Address), ipv6Route},
	"RIB_GENERIC": {encodeRecord(13, 6, "00000000 000101 18c63364 0001"+hexPeerAndTime, hexPath+hexNextHop), ipv4Route},
	"RIB_GENERIC_ADDPATH": {encodeRecord(13, 12, "00000000 000101 00000007 18c63364 0001"+hexPeerAndTime, hexPath+hexNextHop),
		ipv4Route},
	"attributes above 4096 bytes": {encodeIPv4Record(2, hexPath+hexNextHop+"d008"+addLength(4, strings.Repeat("fbf40001", 2000))), ipv4Route},
}

func listRoutes(t *testing.T, dump *Dump) (routes []string) {
	t.Helper()
	var update bgp.Update
	for body := range dump.Updates() {
		require.NoError(t, bgp.ParseUpdate(body, UpdateEncoding, &update))
		require.NoError(t, update.Malformed)
		prefix := slices.Concat(update.Announced[:]...)[0]
		routes = append(routes, fmt.Sprint(prefix, update.NextHop[prefix.Family], bgp.AppendASNs(nil, update.Attributes.ASPath)))
	}
	return routes
}

func TestEveryTableFormatIsRead(t *testing.T) {
	for name, test := range formatCases {
		dump, err := ReadDump(bytes.NewReader(test.dump), unusedASN)
		require.NoError(t, err, name)
		require.Equal(t, []string{test.expected}, listRoutes(t, dump), name)
		require.Empty(t, dump.SkippedCounts, name)
	}
}

func TestUnusableEntriesAreCounted(t *testing.T) {
	unusable := slices.Concat(encodeIPv4Record(2, ""), encodeIPv4Record(2, ""), encodeIPv4Record(2, hexPath),
		encodeIPv4Record(3, hexPath+hexNextHop), encodeIPv4Record(2, hexNextHop), encodeIPv4Record(2, hexPath+hexNextHop+"40c800"))
	dump, err := ReadDump(bytes.NewReader(slices.Concat(unusable, encodeIPv4Record(2, hexPath+hexNextHop))), unusedASN)
	require.NoError(t, err)
	require.Equal(t, []string{ipv4Route}, listRoutes(t, dump))
	require.Equal(t, map[string]int{
		errNoAttributes.Error(): 2, errNoNextHop.Error(): 1, errOtherFamily.Error(): 1, "ORIGIN is missing": 1,
		"unknown well-known attribute 200": 1,
	}, dump.SkippedCounts)

	_, err = ReadDump(bytes.NewReader(unusable), unusedASN)
	require.ErrorContains(t, err, "no usable route")
	require.ErrorContains(t, err, "no BGP attributes (2)")
}

func TestFaultyFileNamesTheCause(t *testing.T) {
	var archive bytes.Buffer
	dump := encodeExample()
	writer := gzip.NewWriter(&archive)
	_, _ = writer.Write(dump)
	require.NoError(t, writer.Close())
	directory := t.TempDir()
	readFile := func(name string, content []byte) error {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		_, err := ReadFile(filepath.Join(directory, name), unusedASN)
		return err
	}
	require.NoError(t, readFile("table.GZ", archive.Bytes()))
	for length := range archive.Len() {
		require.ErrorIs(t, readFile("table.gz", archive.Bytes()[:length]), errTruncatedFile, length)
	}
	require.ErrorIs(t, readFile("table.bz2", nil), errTruncatedFile)
	require.ErrorIs(t, readFile("table.bz2", []byte("BZh91AY&SY")), errTruncatedFile)
	require.ErrorIs(t, readFile("table", dump[:headerSize]), errTruncatedFile)
	require.ErrorIs(t, readFile("table", dump[:len(dump)-1]), errTruncatedFile)
	require.ErrorContains(t, readFile("table", archive.Bytes()), "must end in .gz")
	require.ErrorContains(t, readFile("updates", encodeRecord(16, 4, "", "")), "log of BGP messages")
}

func encodeTable(prefixCount int) []byte {
	var encoder Encoder
	attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, 64500, 5)}
	for index := range prefixCount {
		encoder.BeginPrefix(bgp.Prefix{High: uint64(index) << 40, Bits: 24})
		encoder.AppendRoute(0, &attributes, netip.MustParseAddr("192.0.2.1").As16())
	}
	return encoder.Buffer
}

func TestOversizeDumpAllocatesLittleMoreThanTheLimit(t *testing.T) {
	const limit = 8 * chunkSize
	table := encodeTable(limit / 50)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readLimitedDump(bytes.NewReader(table), unusedASN, limit)
	runtime.ReadMemStats(&after)
	require.ErrorContains(t, err, "exceed the limit")
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(limit*5/4))
}

func TestDumpOfSeveralChunksKeepsEveryRoute(t *testing.T) {
	const prefixCount = chunkSize / 40
	dump, err := ReadDump(bytes.NewReader(encodeTable(prefixCount)), unusedASN)
	require.NoError(t, err)
	dump, err = ReadDump(dump.NewReader(), unusedASN)
	require.NoError(t, err)
	require.Len(t, dump.chunks, 2)
	require.Len(t, slices.Compact(listRoutes(t, dump)), prefixCount)
}

// FuzzReadDump checks that the selected routes survive the upload to a router.
func FuzzReadDump(f *testing.F) {
	f.Add(encodeExample())
	for _, test := range formatCases {
		f.Add(test.dump)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if dump, err := ReadDump(bytes.NewReader(data), unusedASN); err == nil {
			uploaded, err := ReadDump(dump.NewReader(), unusedASN)
			require.NoError(t, err)
			require.Equal(t, listRoutes(t, dump), listRoutes(t, uploaded))
		}
	})
}
