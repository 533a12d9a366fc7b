//go:build blackbox

package blackbox

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"
)

const pollInterval = 150 * time.Millisecond

// PDU types of RFC 8210.
const pduSerialQuery, pduResetQuery, pduIPv4Prefix, pduEndOfData, pduCacheReset, pduRouterKey, pduErrorReport = 1, 2, 4, 7, 8, 9, 10

func formatKey(ski []byte, asn int, publicKeyInfo []byte) string {
	return fmt.Sprintf("%x AS%d %x", ski, asn, publicKeyInfo)
}

func (l *lab) startLoop(ctx context.Context, interval time.Duration, step func()) {
	l.startTask(&l.clients, func() { repeatUntilDone(ctx, interval, step) })
}

// startDialer keeps one connection to a listener of the lab, and calls runSession for each.
func (l *lab) startDialer(ctx context.Context, address string, runSession func(context.Context, net.Conn)) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(l.host)}}
	l.startLoop(ctx, pollInterval, func() {
		if connection, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			sessionContext, cancel := context.WithCancel(ctx)
			defer cancel()
			context.AfterFunc(sessionContext, func() { _ = connection.Close() })
			runSession(sessionContext, connection)
		}
	})
}

// runRTRSession polls a cache until it reports an error, asks for a reset or disconnects.
func (l *lab) runRTRSession(connection net.Conn, cache string) {
	reader := bufio.NewReader(connection)
	query := []byte{1, pduResetQuery, 0, 0, 0, 0, 0, 8}
	for ; ; time.Sleep(pollInterval) {
		response := transfer{span: span{Start: time.Now()}, Cache: cache, Reset: query[1] == pduResetQuery}
		_, _ = connection.Write(query) // A failed write also fails the next read.
		for response.End.IsZero() {
			header := make(cursor, 8)
			if _, err := io.ReadFull(reader, header); err != nil {
				return
			}
			pduType := header.readInteger(2) & 0xff
			field := header.readBytes(2)
			body := make(cursor, header.readInteger(4)-8)
			if _, err := io.ReadFull(reader, body); err != nil || pduType == pduCacheReset || pduType == pduErrorReport {
				return
			}
			switch pduType {
			case pduIPv4Prefix:
				response.OriginChange += decodeOriginChange(body)
				if change := decodePayloadChange(body); change.ASN >= firstElement {
					response.PayloadChanges = append(response.PayloadChanges, change)
				}
			case pduRouterKey:
				ski := body.readBytes(20)
				asn := body.readInteger(4)
				response.Changes = append(response.Changes, keyChange{field[0] == 1, formatKey(ski, asn, body)})
			case pduEndOfData:
				response.ExpireInterval = time.Duration(binary.BigEndian.Uint32(body[12:])) * time.Second
				response.End, query = time.Now(), slices.Concat([]byte{1, pduSerialQuery}, []byte(field), encodeUint32(12),
					[]byte(body[:4]))
			}
		}
		appendEntry(&l.recorder, &l.Transfers, response)
	}
}

// decodeOriginChange returns 1 or -1 if an IPv4 Prefix PDU announces or withdraws network a as the origin of coveredPrefix.
func decodeOriginChange(body cursor) int {
	change, maxLength := decodePayloadChange(body), int(body[2])
	if change.ASN != asnA || !change.Prefix.Contains(coveredPrefix.Addr()) ||
		coveredPrefix.Bits() < change.Prefix.Bits() || coveredPrefix.Bits() > maxLength {
		return 0
	}
	return 2*int(body[0]&1) - 1
}

func decodePayloadChange(body cursor) payloadChange {
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte(body[4:8])), int(body[1]))
	return payloadChange{payload{prefix, binary.BigEndian.Uint32(body[8:])}, body[0]&1 == 1}
}

// fetchBody returns the body of a successful GET, or nil. A fault may cost an answer, so failures are not recorded.
func (l *lab) fetchBody(n node, path string) []byte {
	response, err := l.httpClient.Get("https://" + n.APIAddress + path)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}

func (l *lab) fetchJSON(n node, path string, result any) bool {
	return json.Unmarshal(l.fetchBody(n, path), result) == nil
}

// readRetirements fills Retirements from the ledger of the first replica.
func (l *lab) readRetirements() {
	retirements := map[string]time.Time{}
	for after, position := 0, -1; after != position; {
		var page struct {
			Position, Next int
			Entries        []struct {
				SKI, Cause string
				Time       time.Time
			}
		}
		response, err := l.httpClient.Post("https://"+l.nodes[l.findNodeIndex("replica:0")].APIAddress+"/v1/ledger/entries", "application/json",
			strings.NewReader(fmt.Sprintf(`{"kinds": ["key_revoked"], "after": %d, "limit": 1000}`, after)))
		l.requireSuccess(err)
		l.requireSuccess(errors.Join(json.NewDecoder(response.Body).Decode(&page), response.Body.Close()))
		for _, entry := range page.Entries {
			if entry.Cause == "scheduled" {
				retirements[entry.SKI] = entry.Time
			}
		}
		after, position = page.Next, page.Position
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.Retirements = retirements
}

// rrdpElement is any element of an RRDP file (RFC 8182).
type rrdpElement struct {
	XMLName  xml.Name
	Session  string        `xml:"session_id,attr"`
	Serial   int           `xml:"serial,attr"`
	URI      string        `xml:"uri,attr"`
	Hash     string        `xml:"hash,attr"`
	Content  string        `xml:",chardata"`
	Children []rrdpElement `xml:",any"`
}

// startRRDPClient polls one replica. It fetches every delta, and the snapshot after each failure and every 16 serials.
func (l *lab) startRRDPClient(ctx context.Context, replica node) {
	hasDelta := map[int]bool{}
	nextSnapshotSerial := 0
	session := ""
	firstDeltaSerial := 2
	l.startLoop(ctx, pollInterval, func() {
		var notification rrdpElement
		start := time.Now()
		if xml.Unmarshal(l.fetchBody(replica, "/rrdp/notification.xml"), &notification) != nil {
			nextSnapshotSerial = 0
			return
		}
		appendEntry(&l.recorder, &l.Reads, repositoryRead{span{start, time.Now()}, replica.ID, notification.Session, notification.Serial})
		if session != "" && session != notification.Session { // "repo recover" discards the deltas.
			hasDelta = map[int]bool{}
			nextSnapshotSerial = 0
			firstDeltaSerial = notification.Serial + 1
		}
		session = notification.Session
		// A notification file lists only as many deltas as fit in the size of the snapshot.
		for serial := firstDeltaSerial; serial <= notification.Serial; serial++ {
			if !hasDelta[serial] {
				notification.Children = append(notification.Children,
					rrdpElement{Serial: serial, URI: fmt.Sprintf("/rrdp/%s/%d/delta.xml", notification.Session, serial)})
			}
		}
		for _, file := range notification.Children {
			isSnapshot := file.XMLName.Local == "snapshot"
			if hasDelta[file.Serial] || isSnapshot && notification.Serial < nextSnapshotSerial {
				continue
			}
			location, err := url.Parse(file.URI)
			l.requireSuccess(err)
			body := l.fetchBody(replica, location.Path)
			if body == nil {
				return
			}
			if isSnapshot {
				file.Serial, nextSnapshotSerial = notification.Serial, notification.Serial+16
			} else {
				hasDelta[file.Serial] = true
			}
			appendEntry(&l.recorder, &l.Documents, document{replica.ID, file.Hash, file.Serial, isSnapshot, body})
		}
	})
}

// startSampler queries a router as an operator does. Half of the queries are about recently injected prefixes.
func (l *lab) startSampler(ctx context.Context, n node) {
	prefixes := slices.Collect(maps.Keys(l.Topology.Origins))
	l.startLoop(ctx, pollInterval, func() {
		s := sample{span: span{Start: time.Now()}, Router: n.Name, Prefix: prefixes[rand.IntN(len(prefixes))]}
		if injections := l.copyRecord().Injections; len(injections) > 0 && rand.IntN(2) == 0 {
			s.Prefix = injections[len(injections)-1-rand.IntN(min(len(injections), 32))].Prefix
		}
		if l.fetchJSON(n, "/v1/view", &s.View) && l.fetchJSON(n, "/v1/routes?prefix="+s.Prefix.String(), &s) &&
			l.fetchJSON(n, "/v1/peers", &s.Peers) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			s.End = time.Now()
			s.CrashCount = l.crashCounts[n.ID]
			l.Samples = append(l.Samples, s)
		}
	})
}
