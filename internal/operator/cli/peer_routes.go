package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"slices"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/base/escape"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

const (
	streamBufferBytes = 64 << 10
	// maxRouteLineBytes exceeds the JSON of the largest UPDATE with every hop prepended 255 times.
	maxRouteLineBytes = 8 << 20
)

func newPeerRoutesCommand(kind, summary string) *cobra.Command {
	listRoutes := func(command *cobra.Command, router *fleet.Endpoint, arguments []string) error {
		query := url.Values{"kind": {kind}, "peer": arguments[:1], "within": arguments[1:]}
		return printRouteList(command, router, api.PathPeerRoutes+"?"+query.Encode(), headingReason)
	}
	command := newRouterQueryCommand(kind+" ROUTER PEER [COVERING_PREFIX]", summary, 2, listRoutes)
	command.Args = cobra.RangeArgs(2, 3)
	return command
}

// routeHeading is that of the last column, which has the reason or the peer.
type routeHeading string

const headingReason, headingPeer routeHeading = "REASON", "PEER"

// printRouteList prints the api.PeerRoute lines at path.
func printRouteList(command *cobra.Command, router *fleet.Endpoint, path string, lastHeading routeHeading) error {
	stream, err := router.OpenStream(command.Context(), path)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	printRoutes := lastHeading.printRoutesAsText
	if isJSON(command) {
		printRoutes = printPeerRoutesAsJSON
	}
	output := bufio.NewWriterSize(command.OutOrStdout(), streamBufferBytes)
	err = printRoutes(output, stream)
	if err := cmp.Or(err, output.Flush()); err != nil {
		return fmt.Errorf("the list of routes from %s is incomplete: %w", router, err)
	}
	return nil
}

// scanRouteLines calls visit with the JSON of each api.PeerRoute in stream.
func scanRouteLines(stream io.Reader, visit func(line []byte) error) error {
	scanner := bufio.NewScanner(stream)
	scanner.Buffer(make([]byte, streamBufferBytes), maxRouteLineBytes)
	for scanner.Scan() {
		if !bytes.HasSuffix(scanner.Bytes(), []byte("}")) {
			return cmp.Or(scanner.Err(), io.ErrUnexpectedEOF)
		}
		if err := visit(scanner.Bytes()); err != nil {
			return err
		}
	}
	return scanner.Err()
}

// printPeerRoutesAsJSON prints an array with one route on each line. After an error the array is not closed.
func printPeerRoutesAsJSON(output *bufio.Writer, stream io.Reader) error {
	separator, end := "[\n  ", "[]\n"
	err := scanRouteLines(stream, func(line []byte) error {
		_, _ = output.WriteString(separator) // The next write returns the same error.
		separator, end = ",\n  ", "\n]\n"
		_, err := escape.JSONWriter{Output: output}.Write(line)
		return err
	})
	if err == nil {
		_, err = output.WriteString(end)
	}
	return err
}

func (h routeHeading) printRoutesAsText(output *bufio.Writer, stream io.Reader) error {
	header := []string{"PREFIX", "STATE", "BEST", "NEXT HOP", "MED", "AS PATH", "COMMUNITIES", string(h)}
	table := newStreamingTable(output, header)
	var cells routeCells
	err := scanRouteLines(stream, func(line []byte) error {
		if err := cells.parseRoute(line); err != nil {
			return err
		}
		for _, cell := range cells {
			table.addCell(cell)
		}
		return table.endRow()
	})
	return cmp.Or(err, table.flushRows())
}

// The columns of a list of routes.
const (
	columnPrefix = iota
	columnState
	columnBest
	columnNextHop
	columnMED
	columnASPath
	columnCommunities
	columnReason
	routeColumnCount
)

// routeCells holds the text of each column in buffers that are reused.
type routeCells [routeColumnCount][]byte

// parseRoute reads the compact JSON of an api.PeerRoute. encoding/json would take most of a listing's time.
func (c *routeCells) parseRoute(line []byte) error {
	for column := range c {
		c[column] = c[column][:0]
	}
	// rest starts with the brace or comma before a quoted key.
	for rest := line; len(rest) > len(`,"`); {
		key, tail, _ := bytes.Cut(rest[len(`,"`):], []byte{':'})
		length := measureJSONValue(tail)
		if length <= 0 {
			return fmt.Errorf("the route %.200q is malformed", line)
		}
		if err := c.setField(bytes.TrimSuffix(key, []byte{'"'}), tail[:length]); err != nil {
			return err
		}
		rest = tail[length:]
	}
	return nil
}

func (c *routeCells) setField(key, value []byte) (err error) {
	switch string(key) {
	case "prefix":
		c.setText(columnPrefix, value)
	case "state":
		c.setText(columnState, value)
	case "best":
		c[columnBest] = append(c[columnBest], formatYesNo(string(value) == "true")...)
	case "next_hop":
		c.setText(columnNextHop, value)
	case "med":
		c.setText(columnMED, value)
	case "as_path":
		c.setText(columnASPath, value)
	case "communities":
		c.setText(columnCommunities, value)
	case "reason", "peer":
		var reason string
		err = json.Unmarshal(value, &reason)
		c[columnReason] = append(c[columnReason], reason...)
	}
	return err
}

// setText stores a value that has no escapes without its quotes and brackets, with spaces between the elements of an array.
func (c *routeCells) setText(column int, value []byte) {
	text := c[column]
	for _, character := range value {
		switch character {
		case '"', '[', ']':
		case ',':
			text = append(text, ' ')
		default:
			text = append(text, character)
		}
	}
	c[column] = text
}

// measureJSONValue returns the length of the scalar or flat array at the start of text, or at most 0 if it does not end.
func measureJSONValue(text []byte) int {
	switch {
	case len(text) == 0:
		return 0
	case text[0] == '[':
		return bytes.IndexByte(text, ']') + 1
	case text[0] != '"':
		return slices.IndexFunc(text, func(character byte) bool { return character == ',' || character == '}' })
	}
	for index := 1; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '"':
			return index + 1
		}
	}
	return 0
}
