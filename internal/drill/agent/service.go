package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/version"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// previousRunTimeout is how long a new run waits for the cleanup of the previous one.
const previousRunTimeout = 20 * time.Second

// service implements the methods of protocol.go, in the form that net/rpc requires.
type service struct {
	// ctx ends with the runner's connection.
	ctx    context.Context
	server *Server
	run    atomic.Pointer[run]
}

func (s *service) useRun(use func(*run) error) error {
	run := s.run.Load()
	if run == nil {
		return errors.New("no run is open")
	}
	return use(run)
}

func (s *service) useReplica(name string, use func(*replica) error) error {
	return s.useRun(func(r *run) error {
		for _, replica := range r.listReplicas() {
			if replica.listen.Name == name {
				return use(replica)
			}
		}
		return fmt.Errorf("replica %q is not on this machine", name)
	})
}

func (s *service) useAllReplicas(use func(*replica) error) error {
	return s.useRun(func(r *run) error {
		for _, replica := range r.listReplicas() {
			if err := use(replica); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *service) OpenRun(request OpenRequest, reply *OpenReply) error {
	if request.ProtocolVersion != ProtocolVersion {
		return fmt.Errorf("the runner has protocol version %d and the agent %d", request.ProtocolVersion, ProtocolVersion)
	}
	ctx, cancel := context.WithTimeout(s.ctx, previousRunTimeout)
	defer cancel()
	if err := s.server.runPermit.Acquire(ctx, 1); err != nil {
		return errors.New("the agent is executing another run")
	}
	run, err := newRun(s.server.config, request)
	if err != nil {
		s.server.runPermit.Release(1)
		return err
	}
	s.run.Store(run)
	*reply = OpenReply{Version: version.String(), CoreCount: runtime.GOMAXPROCS(0)}
	if err := checkPrivileges(&request); err != nil {
		return err
	}
	reply.ShaperAddress, err = run.openShaper(ctx)
	return err
}

func (s *service) ReadClock(_ control.Empty, reply *time.Duration) error {
	*reply = clock.Now()
	return nil
}

func (s *service) CreateReplica(request CreateReplicaRequest, reply *system.Member) error {
	return s.useRun(func(r *run) (err error) {
		*reply, err = r.createReplica(s.ctx, request)
		return err
	})
}

func (s *service) SetMembers(members []system.Member, _ *control.Empty) error {
	return s.useAllReplicas(func(r *replica) error { return r.setMembers(s.ctx, members) })
}

func (s *service) SetNetworkRules(rules network.Rules, _ *control.Empty) error {
	return cmp.Or(
		s.useRun(func(r *run) error { return r.setShaperRules(rules) }),
		s.useAllReplicas(func(r *replica) error { return r.setNetworkRules(s.ctx, rules) }))
}

func (s *service) ControlReplica(request ControlRequest, reply *ControlReply) error {
	return s.useReplica(request.Replica, func(r *replica) error {
		if err := r.applyAction(s.ctx, request.Action); err != nil {
			return fmt.Errorf("%s replica %s: %w", request.Action, request.Replica, err)
		}
		if process := r.process.Load(); process != nil {
			reply.ProcessID = process.ID()
		}
		return nil
	})
}

func (s *service) ChangeDisk(request ChangeDiskRequest, _ *control.Empty) error {
	return s.useReplica(request.Replica, func(r *replica) error { return r.changeDisk(request.Disk, request.Seed) })
}

func (s *service) ObserveReplica(name string, reply *Observation) error {
	return s.useReplica(name, func(r *replica) (err error) {
		*reply, err = r.observeStatus(s.ctx)
		return err
	})
}

func (s *service) SampleReplica(name string, reply *history.ResourceSample) error {
	return s.useReplica(name, func(r *replica) error {
		*reply = r.sampleResources(s.ctx)
		return nil
	})
}

func (s *service) Administer(request AdministerRequest, _ *control.Empty) error {
	return s.useReplica(request.Replica, func(r *replica) error {
		admin, isSupported := r.admin.(system.MembershipAdmin)
		if !isSupported {
			return fmt.Errorf("system %s does not support membership changes", r.run.system.Name())
		}
		return admin.Administer(s.ctx, request.Action, request.Member)
	})
}

func (s *service) SendPromotionRequest(request PromotionRequest, reply *[]byte) error {
	return s.useReplica(request.Replica, func(r *replica) error {
		admin, isSupported := r.admin.(system.PromotionAdmin)
		if !isSupported {
			return fmt.Errorf("system %s does not support a promotion", r.run.system.Name())
		}
		decoded := new(wire.Request)
		if err := proto.Unmarshal(request.Request, decoded); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(s.ctx, IdleTimeout/2)
		defer cancel()
		response, err := admin.SendPromotionRequest(ctx, decoded)
		if err == nil {
			*reply, err = proto.Marshal(response)
		}
		return err
	})
}

func (s *service) ProfileReplica(request ProfileRequest, _ *control.Empty) error {
	return s.useReplica(request.Replica, func(r *replica) error { return r.captureProfile(s.ctx, request) })
}

func (s *service) StartWorkerProcess(request StartWorkerRequest, _ *control.Empty) error {
	return s.useRun(func(r *run) error { return r.startWorkerProcess(s.ctx, request) })
}

func (s *service) useWorkerProcess(index int, use func(*child) error) error {
	return s.useRun(func(r *run) error {
		worker, exists := r.workers.Load(index)
		if !exists {
			return fmt.Errorf("worker process %d is not on this machine", index)
		}
		return use(worker.(*child))
	})
}

func (s *service) Execute(request ExecuteRequest, reply *WorkerResult) error {
	return s.useWorkerProcess(request.Index, func(worker *child) (err error) {
		*reply, err = callChild(s.ctx, worker, executeInWorker, request.Operation)
		return err
	})
}

func (s *service) StopWorkerProcess(index int, _ *control.Empty) error {
	return s.useWorkerProcess(index, func(worker *child) error { return worker.stop(s.ctx) })
}

func (s *service) FinishRun(_ control.Empty, reply *[]string) error {
	return s.useRun(func(r *run) (err error) {
		*reply, err = r.finish()
		return err
	})
}

func (s *service) ReadResult(request ReadResultRequest, reply *[]byte) error {
	return s.useRun(func(r *run) (err error) {
		*reply, err = r.readResult(request)
		return err
	})
}
