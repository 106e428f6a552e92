package shards

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/rookline/lockcell/client"
)

// The names below a group's directory. A member's name is its session ID.
const (
	settingsFile = "/settings"
	// membersDirectory has one empty ephemeral file for each member.
	membersDirectory = "/members"
	// assignmentsDirectory has one file for each member, written by the coordinator.
	assignmentsDirectory = "/assignments"
	shardLocksDirectory  = "/shards"
	coordinatorLock      = "/coordinator"
	// Every member waits for candidateLock, so a group always has a candidate for coordinator.
	candidateLock = "/candidate"
)

// LockPath returns the lock of a shard of the group at groupPath. Client.GetLock on it returns the
// shard's owner, with that worker's Config.Value.
func LockPath(groupPath string, shardIndex int) string {
	return groupPath + shardLocksDirectory + "/" + strconv.Itoa(shardIndex)
}

func getAssignmentPath(groupPath, memberName string) string {
	return groupPath + assignmentsDirectory + "/" + memberName
}

// settings is the content of settingsFile.
type settings struct {
	ShardCount         int `json:"shard_count"`
	MaxShardsPerWorker int `json:"max_shards_per_worker"`
}

func (c Config) getSettings() settings {
	return settings{ShardCount: c.ShardCount, MaxShardsPerWorker: c.MaxShardsPerWorker}
}

// assignment is the content of an assignment file.
type assignment struct {
	Shards []int `json:"shards"`
	// IsCandidate makes the member campaign for coordinator for the rest of its membership.
	IsCandidate bool `json:"candidate,omitempty"`
}

// verifySettings creates the group's settings file, or checks that it agrees with config.
func verifySettings(ctx context.Context, cell *client.Client, session *client.Session, config Config) error {
	expected, path := config.getSettings(), config.Path+settingsFile
	for {
		actual, err := readJSON[settings](ctx, cell, path)
		if err == nil && actual != expected {
			return fmt.Errorf("%w: %+v, but group %q has %+v", client.ErrInvalidArgument, expected, config.Path, actual)
		}
		if errors.Is(err, client.ErrNotFound) {
			_, err = cell.Put(ctx, path, encodeJSON(expected), client.IfAbsent(), client.InSession(session))
		}
		if !errors.Is(err, client.ErrRevisionMismatch) {
			return err
		}
	}
}

func readJSON[T settings | assignment](ctx context.Context, cell *client.Client, path string) (value T, err error) {
	file, err := cell.Get(ctx, path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(file.Content, &value); err != nil {
		return value, fmt.Errorf("decode %q: %w", path, err)
	}
	return value, nil
}

func encodeJSON[T settings | assignment](value T) []byte {
	content, _ := json.Marshal(value) // These types always encode.
	return content
}
