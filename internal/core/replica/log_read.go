package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// ReadLog serves a request from Effects.ReadLog. It returns no entries if log has dropped them since the request.
func ReadLog(log raftlog.Log, request consensus.LogRead) ([]*raftpb.Entry, error) {
	entries, err := log.Entries(request.Low, request.High, request.MaxBytes)
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return nil, nil
	}
	return entries, err
}
