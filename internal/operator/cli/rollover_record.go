package cli

import (
	"context"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// emergencyRecordDelay is how long a CA has to make an emergency durable before the command records it.
const emergencyRecordDelay = time.Second

// startEmergencyRecording appends each emergency of followers to the ledger if its CA has accepted it but cannot make it durable.
// Otherwise it would be lost with that CA. The result of the command still depends on the CA alone.
func startEmergencyRecording(ctx context.Context, followers []*rolloverFollower) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	followersByMember := map[uint32][]*rolloverFollower{}
	for _, follower := range followers {
		if member := follower.authority.GetIdentity().ASN; follower.request.Emergency {
			followersByMember[member] = append(followersByMember[member], follower)
		}
	}
	for member, pending := range followersByMember {
		go func() {
			for len(pending) > 0 && clock.Sleep(ctx, emergencyRecordDelay) {
				pending = recordEmergencies(ctx, member, pending)
			}
		}()
	}
	return stop
}

// recordEmergencies records the emergencies of one member together, and returns the followers whose emergency may still need that.
func recordEmergencies(ctx context.Context, member uint32, followers []*rolloverFollower) []*rolloverFollower {
	followers = slices.DeleteFunc(followers, func(follower *rolloverFollower) bool { return follower.hasReturned.Load() })
	if len(followers) == 0 {
		return nil
	}
	isRecorded := map[string]bool{}
	var undurable []api.Rollover
	for _, accepted := range fetchRollovers(ctx, followers) {
		if accepted.Durable || accepted.IsFinished() {
			isRecorded[accepted.ID] = true
		} else {
			undurable = append(undurable, accepted)
		}
	}
	for _, id := range followers[0].daemons.RecordEmergencies(ctx, member, undurable) {
		isRecorded[id] = true
	}
	return slices.DeleteFunc(followers, func(follower *rolloverFollower) bool { return isRecorded[follower.request.ID] })
}

// fetchRollovers returns the rollovers of followers for which the CA has answered within rolloverPollTimeout.
func fetchRollovers(ctx context.Context, followers []*rolloverFollower) []api.Rollover {
	ctx, cancel := context.WithTimeout(ctx, rolloverPollTimeout)
	defer cancel()
	rollovers := make([]api.Rollover, len(followers))
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentSearchCount)
	for index, follower := range followers {
		requests.Go(func() error {
			var accepted api.Rollover
			if follower.authority.Get(ctx, api.PathRollovers+"/"+url.PathEscape(follower.request.ID), &accepted) == nil {
				rollovers[index] = accepted
			}
			return nil
		})
	}
	_ = requests.Wait() // No request returns an error.
	return slices.DeleteFunc(rollovers, func(rollover api.Rollover) bool { return rollover.ID == "" })
}
