package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

// The files of a topology directory.
const (
	routersFile       = "routers.csv"
	relationshipsFile = "as-rel.txt"
	linksFile         = "links.csv"
	prefixesFile      = "pfx2as.txt"
)

const (
	maxRouterCount = 10_000
	asTrans        = 23456 // RFC 6793
)

// loader reads a topology directory.
type loader struct {
	topology       Topology
	networkIndexes map[uint32]int
	routers        map[string]definition[Router]
	relationships  map[[2]uint32]definition[inventory.Relationship]
	links          map[[2]string]bool
	originations   map[originationKey]bool
	// declared holds every relationship, and linked those that have a session.
	declared, linked *graph
	// Prefixes are skipped if no origin has a router.
	skippedPrefixCount, firstSkippedLine int
}

type definition[Value any] struct {
	value      Value
	lineNumber int
}

type originationKey struct {
	prefix netip.Prefix
	asn    uint32
}

// Load reads the four topology files in directory. The networks are those that have a router,
// so the CAIDA files may cover more. Every error is a config.InputError.
func Load(directory string) (*Topology, error) {
	l := &loader{
		networkIndexes: map[uint32]int{},
		routers:        map[string]definition[Router]{},
		relationships:  map[[2]uint32]definition[inventory.Relationship]{},
		links:          map[[2]string]bool{},
		originations:   map[originationKey]bool{},
	}
	routersPath, prefixesPath := filepath.Join(directory, routersFile), filepath.Join(directory, prefixesFile)
	if err := readCSV(routersPath, []string{"name", "asn", "signing"}, l.addRouter); err != nil {
		return nil, err
	}
	if len(l.routers) == 0 {
		return nil, config.NewFileError(routersPath, errors.New("the file lists no router"))
	}
	l.declared, l.linked = newGraph(len(l.networkIndexes)), newGraph(len(l.networkIndexes))
	if err := readLines(filepath.Join(directory, relationshipsFile), l.addRelationship); err != nil {
		return nil, err
	}
	if err := readCSV(filepath.Join(directory, linksFile), []string{"router_a", "router_b"}, l.addLink); err != nil {
		return nil, err
	}
	if err := readLines(prefixesPath, l.addPrefix); err != nil {
		return nil, err
	}
	if len(l.originations) == 0 {
		return nil, config.NewFileError(prefixesPath, errors.New("the file lists no prefix of a network in "+routersFile))
	}
	if l.skippedPrefixCount > 0 {
		l.topology.Warnings = append(l.topology.Warnings, fmt.Sprintf("%s:%d: skipped a prefix whose origin has no router in %s (%d in total)",
			prefixesPath, l.firstSkippedLine, routersFile, l.skippedPrefixCount))
	}
	l.checkReachability()
	return &l.topology, nil
}

// parseASN accepts reserved ASNs, which occur in CAIDA's files.
func parseASN(text string) (uint32, error) {
	asn, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(strings.TrimSpace(text)), "AS"), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("ASN %.40q is invalid: expected an integer up to 4294967295", text)
	}
	return uint32(asn), nil
}

// parseCAIDAASN also accepts the asdot notation of RFC 5396. In a CSV file, which may come from a
// spreadsheet, the dot could be a thousands separator.
func parseCAIDAASN(text string) (uint32, error) {
	if highText, lowText, hasDot := strings.Cut(strings.TrimSpace(text), "."); hasDot {
		high, highErr := strconv.ParseUint(highText, 10, 16)
		low, lowErr := strconv.ParseUint(lowText, 10, 16)
		if highErr == nil && lowErr == nil {
			return uint32(high<<16 | low), nil
		}
	}
	return parseASN(text)
}

func (l *loader) addRouter(lineNumber int, values []string) error {
	asn, err := parseASN(values[1])
	router := Router{Name: values[0], ASN: asn}
	if err := cmp.Or(identity.ValidateName(router.Name), err); err != nil {
		return err
	}
	if asn == 0 || asn == asTrans {
		return fmt.Errorf("ASN %d is reserved: a router cannot have it", asn)
	}
	switch strings.ToLower(values[2]) {
	case "true", "yes", "y", "1":
		router.Signing = true
	case "false", "no", "n", "0":
	default:
		return fmt.Errorf("signing %.40q is invalid: expected true or false", values[2])
	}
	if earlier, exists := l.routers[router.Name]; exists {
		return fmt.Errorf("duplicate router %q: line %d already defines it", router.Name, earlier.lineNumber)
	}
	if len(l.routers) == maxRouterCount {
		return fmt.Errorf("the file exceeds the limit of %d routers", maxRouterCount)
	}
	if _, exists := l.networkIndexes[asn]; !exists {
		l.networkIndexes[asn] = len(l.topology.Networks)
		l.topology.Networks = append(l.topology.Networks, Network{ASN: asn})
	}
	l.routers[router.Name] = definition[Router]{router, lineNumber}
	l.topology.Routers = append(l.topology.Routers, router)
	return nil
}

func sortPair[Value cmp.Ordered](first, second Value) [2]Value {
	return [2]Value{min(first, second), max(first, second)}
}

func (l *loader) addRelationship(lineNumber int, line string) error {
	line, _, _ = strings.Cut(line, "#")
	fields := strings.Split(line, "|")
	if len(fields) < 3 || len(fields) > 4 {
		return fmt.Errorf("expected provider|customer|-1 or peer|peer|0, found %.80q", line)
	}
	first, firstErr := parseCAIDAASN(fields[0])
	second, secondErr := parseCAIDAASN(fields[1])
	if err := cmp.Or(firstErr, secondErr); err != nil {
		return err
	}
	pair := sortPair(first, second)
	relationship := inventory.Relationship{A: first, B: second}
	switch kind := strings.TrimSpace(fields[2]); {
	case first == second:
		return fmt.Errorf("AS%d has a relationship with itself", first)
	case kind == "0":
		relationship = inventory.Relationship{A: pair[0], B: pair[1], Peering: true}
	case kind != "-1":
		return fmt.Errorf("relationship %.40q is invalid: expected -1 (provider to customer) or 0 (peers)", kind)
	}
	indexA, hasA := l.networkIndexes[relationship.A]
	indexB, hasB := l.networkIndexes[relationship.B]
	switch earlier, exists := l.relationships[pair]; {
	case !hasA || !hasB || earlier.value == relationship:
		return nil
	case exists:
		return fmt.Errorf("the relationship of AS%d and AS%d conflicts with line %d", first, second, earlier.lineNumber)
	case !relationship.Peering && l.declared.computeCustomerPathLengths(indexA)[indexB] != unreachable:
		return fmt.Errorf("provider cycle: AS%d is already an indirect customer of AS%d", first, second)
	}
	l.declared.addRelationship(indexA, indexB, relationship.Peering)
	l.relationships[pair] = definition[inventory.Relationship]{relationship, lineNumber}
	l.topology.Relationships = append(l.topology.Relationships, relationship)
	return nil
}

func (l *loader) addLink(_ int, names []string) error {
	for _, name := range names {
		if _, exists := l.routers[name]; !exists {
			return fmt.Errorf("unknown router %.140q: it is not in %s", name, routersFile)
		}
	}
	first, second := l.routers[names[0]].value, l.routers[names[1]].value
	relationship, isRelated := l.relationships[sortPair(first.ASN, second.ASN)]
	switch pair := sortPair(first.Name, second.Name); {
	case first.ASN == second.ASN:
		return fmt.Errorf("routers %q and %q are both in AS%d: list only eBGP sessions, because iBGP is a full mesh",
			first.Name, second.Name, first.ASN)
	case !isRelated:
		return fmt.Errorf("AS%d (%s) and AS%d (%s) have no relationship in %s", first.ASN, first.Name, second.ASN, second.Name, relationshipsFile)
	case !l.links[pair]:
		l.links[pair] = true
		l.linked.addRelationship(l.networkIndexes[relationship.value.A], l.networkIndexes[relationship.value.B], relationship.value.Peering)
		l.topology.Links = append(l.topology.Links, inventory.Link{RouterA: first.Name, RouterB: second.Name})
	}
	return nil
}

func (l *loader) addPrefix(lineNumber int, line string) error {
	line, _, _ = strings.Cut(line, "#")
	fields := strings.Fields(line)
	if len(fields) != 3 {
		return fmt.Errorf("expected address, length and ASN separated by tabs, found %.80q", line)
	}
	address, err := netip.ParseAddr(fields[0])
	if err != nil || address.Zone() != "" {
		return fmt.Errorf("address %.60q is invalid: expected an IPv4 or IPv6 address", fields[0])
	}
	length, err := strconv.ParseUint(fields[1], 10, 8)
	prefix := netip.PrefixFrom(address, int(length))
	if err != nil || !prefix.IsValid() {
		return fmt.Errorf("prefix length %.40q is invalid: expected 0 to %d", fields[1], address.BitLen())
	}
	hasOrigin := false
	// CAIDA joins multiple origins with "_", and the members of an AS set with ",".
	for origin := range strings.SplitSeq(strings.ReplaceAll(fields[2], ",", "_"), "_") {
		asn, err := parseCAIDAASN(origin)
		if err != nil {
			return err
		}
		index, hasRouter := l.networkIndexes[asn]
		hasOrigin = hasOrigin || hasRouter
		if key := (originationKey{prefix, asn}); hasRouter && !l.originations[key] {
			if address.Is4In6() {
				return fmt.Errorf("prefix %s is IPv4-mapped: write it as an IPv4 prefix", prefix)
			}
			if prefix != prefix.Masked() {
				return fmt.Errorf("prefix %s has host bits set: its network is %s", prefix, prefix.Masked())
			}
			l.originations[key] = true
			l.topology.Networks[index].Prefixes = append(l.topology.Networks[index].Prefixes, api.Origination{Prefix: prefix})
		}
	}
	if !hasOrigin {
		l.skippedPrefixCount++
		l.firstSkippedLine = cmp.Or(l.firstSkippedLine, lineNumber)
	}
	return nil
}

// checkReachability warns about the first network that cannot reach another's prefixes.
func (l *loader) checkReachability() {
	for origin, network := range l.topology.Networks {
		if other := slices.Index(l.linked.computePathLengths(origin), unreachable); other >= 0 && len(network.Prefixes) > 0 {
			l.topology.Warnings = append(l.topology.Warnings, fmt.Sprintf(
				"not every router can reach every prefix: AS%d has no valley-free path to AS%d", l.topology.Networks[other].ASN, network.ASN))
			return
		}
	}
}
