package zookeeper

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/drill/workload"
)

// claimPrefixLength is the length of the random part of a claim's name, which precedes its sequence number.
const claimPrefixLength = 16

// lock follows ZooKeeper's lock recipe: each claim is an ephemeral sequential child of the lock's node,
// and the lowest one holds the lock. The create and the listing are pipelined, so an uncontended acquire
// takes one round trip. The name of a claim is never reused, so its existence is the fence.
type lock struct {
	session  *session
	nodePath string
}

func (s *session) Acquire(ctx context.Context, path string, onQueued func()) (workload.Lock, error) {
	prefix := fmt.Sprintf("%0*x", claimPrefixLength, rand.Uint64())
	var queue []string
	err := s.retryWithParents(ctx, path, func() (err error) {
		queue, err = s.createClaim(ctx, path, prefix)
		return err
	})
	if len(queue) > 1 {
		onQueued()
	}
	for index := 0; err == nil && index < len(queue)-1; index++ {
		err = s.waitForDeletion(ctx, path+"/"+queue[index])
	}
	if err != nil {
		go s.removeClaim(path, prefix)
		return nil, err
	}
	return &lock{session: s, nodePath: path + "/" + queue[len(queue)-1]}, nil
}

// createClaim returns the queue up to the new claim. After a lost connection it searches for the claim
// before it creates another.
func (s *session) createClaim(ctx context.Context, path, prefix string) ([]string, error) {
	for {
		bodies, err := s.callOnce(ctx, newCreate(path+"/"+prefix, nil, modeEphemeralSequential),
			newRead(operationGetChildren, path, false))
		if err == nil {
			if queue := selectQueue(bodies[1].readStrings(), prefix); len(queue) > 0 {
				return queue, nil
			}
			return nil, workload.ErrSessionExpired
		}
		if !errors.Is(err, errConnectionLost) {
			return nil, err
		}
		if queue, err := s.findClaim(ctx, path, prefix); err != nil || len(queue) > 0 {
			return queue, err
		}
	}
}

func (s *session) findClaim(ctx context.Context, path, prefix string) ([]string, error) {
	body, err := s.read(ctx, operationGetChildren, path)
	return selectQueue(body.readStrings(), prefix), err
}

// selectQueue returns the claims in order, up to and including the one with prefix, or none without it.
func selectQueue(claims []string, prefix string) []string {
	slices.SortFunc(claims, func(a, b string) int {
		return strings.Compare(a[claimPrefixLength:], b[claimPrefixLength:])
	})
	return claims[:slices.IndexFunc(claims, func(claim string) bool { return strings.HasPrefix(claim, prefix) })+1]
}

// removeClaim withdraws a failed acquire. It fails only if the session ends, which removes the claim too.
func (s *session) removeClaim(path, prefix string) {
	if queue, _ := s.findClaim(s.lifetime, path, prefix); len(queue) > 0 {
		_ = s.deleteNode(s.lifetime, path+"/"+queue[len(queue)-1])
	}
}

// waitForDeletion relies on claims never being modified, so the only event is the deletion.
func (s *session) waitForDeletion(ctx context.Context, nodePath string) error {
	for {
		notification, err := s.setWatch(ctx, nodePath, newRead(operationGetData, nodePath, true))
		if isNotFound(err) {
			return nil
		}
		if err != nil {
			return err
		}
		select {
		case _, isEvent := <-notification:
			if isEvent {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *lock) Check(ctx context.Context) error {
	_, err := l.session.read(ctx, operationExists, l.nodePath)
	if isNotFound(err) {
		return workload.ErrStaleLock
	}
	return err
}

func (l *lock) Release(ctx context.Context) error { return l.session.deleteNode(ctx, l.nodePath) }
