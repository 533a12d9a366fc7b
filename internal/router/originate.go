package router

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// loadOriginations returns the prefixes of originate, also with an error, and those of originate_file.
func loadOriginations(settings *Config) (originations []api.Origination, err error) {
	for _, prefix := range settings.Originate {
		originations = append(originations, api.Origination{Prefix: prefix})
	}
	if settings.OriginateFile == "" {
		return originations, nil
	}
	prependCounts := indexPrependCounts(originations)
	err = config.ScanFields(settings.OriginateFile.String(), func(fields []string) error {
		origination, err := parseOrigination(fields)
		if err != nil {
			return err
		}
		prefix := bgp.PrefixFrom(origination.Prefix)
		if count, isListed := prependCounts[prefix]; isListed && count != origination.PrependCount {
			return fmt.Errorf("prefix %s is already listed with the prepend count %d", origination.Prefix, count)
		}
		prependCounts[prefix] = origination.PrependCount
		originations = append(originations, origination)
		return nil
	})
	return originations, err
}

func parseOrigination(fields []string) (origination api.Origination, err error) {
	origination.Prefix, err = policy.ParsePrefix(fields[0])
	if err != nil || len(fields) == 1 {
		return origination, err
	}
	count, err := strconv.ParseUint(fields[1], 10, 8)
	if err != nil || count > MaxPrependCount || len(fields) > 2 {
		return origination, fmt.Errorf("expected PREFIX [PREPEND_COUNT] with a count of at most %d", MaxPrependCount)
	}
	origination.PrependCount = uint8(count)
	return origination, nil
}

// diffOriginations returns the changes that turn previous into current.
func diffOriginations(previous, current []api.Origination) (changes []api.Origination) {
	if len(previous) == 0 {
		return current
	}
	if slices.Equal(previous, current) {
		return nil
	}
	remainingCounts := indexPrependCounts(previous)
	for _, origination := range current {
		if count, found := remainingCounts[bgp.PrefixFrom(origination.Prefix)]; !found || count != origination.PrependCount {
			changes = append(changes, origination)
		}
	}
	for _, origination := range current { // A list may repeat a prefix.
		delete(remainingCounts, bgp.PrefixFrom(origination.Prefix))
	}
	for _, origination := range previous {
		if _, isRemoved := remainingCounts[bgp.PrefixFrom(origination.Prefix)]; isRemoved {
			changes = append(changes, api.Origination{Prefix: origination.Prefix, Withdraw: true})
		}
	}
	return changes
}

// indexPrependCounts has keys without pointers, which the garbage collector need not scan.
func indexPrependCounts(originations []api.Origination) map[bgp.Prefix]uint8 {
	counts := make(map[bgp.Prefix]uint8, len(originations))
	for _, origination := range originations {
		counts[bgp.PrefixFrom(origination.Prefix)] = origination.PrependCount
	}
	return counts
}

func (r *router) handleOriginate(request *http.Request, originations []api.Origination) (struct{}, error) {
	const maxLoggedCount = 16
	httpapi.DescribeWrite(request, "prefix_count", len(originations), "prefixes", originations[:min(len(originations), maxLoggedCount)])
	for _, origination := range originations {
		if err := policy.ValidatePrefix(origination.Prefix); err != nil {
			return struct{}{}, httpapi.Errorf(http.StatusBadRequest, "%v", err)
		}
		if origination.PrependCount > MaxPrependCount {
			return struct{}{}, httpapi.Errorf(http.StatusBadRequest,
				"prepend_count %d exceeds %d", origination.PrependCount, MaxPrependCount)
		}
	}
	return struct{}{}, r.applyOriginations(originations, transition.CauseLocal)
}

// originationChunkSize is the number of originations in one transaction.
const originationChunkSize = 2048

func (r *router) applyOriginations(originations []api.Origination, cause transition.Cause) (err error) {
	update := r.table.Update
	if len(originations) > originationChunkSize {
		update = r.table.UpdateBulk
	}
	for chunk := range slices.Chunk(originations, originationChunkSize) {
		isOpen := update(cause, func(tx *rib.Tx) { err = r.originateChunk(tx, chunk) })
		if !isOpen || err != nil {
			return cmp.Or(err, errStopping)
		}
	}
	return nil
}

func (r *router) originateChunk(tx *rib.Tx, originations []api.Origination) error {
	r.originationCount.Add(1)
	for _, origination := range originations {
		route := rib.Announcement{Prefix: bgp.PrefixFrom(origination.Prefix), State: model.RouteLocal}
		if origination.Withdraw {
			if index, found := tx.FindPrefix(route.Prefix, 0); found {
				tx.Withdraw(r.local, index)
			}
			continue
		}
		attributes := policy.NewLocalAttributes(origination.PrependCount)
		outcome := rib.OutcomeTableFull
		route.Path = tx.InternPath(r.local, &attributes, &attributes)
		if route.Path != 0 {
			_, outcome = tx.Announce(r.local, &route)
			tx.ReleasePath(route.Path)
		}
		if outcome == rib.OutcomeTableFull {
			return httpapi.Errorf(http.StatusInsufficientStorage, "prefix %s was not added: the table is full", origination.Prefix)
		}
	}
	return nil
}
