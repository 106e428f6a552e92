// Package promotion drives the standby members of a cell through the steps that make them its successor. It keeps no
// state of its own: each round reads the status of all members and takes the next step, so a run can end anywhere and
// be repeated. See journal/decisions/standby-members.md.
package promotion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	pollInterval = 50 * time.Millisecond
	callTimeout  = 15 * time.Second
	// obstacleTimeout is how long a run that has changed nothing tolerates what a restart or a failover can explain.
	obstacleTimeout = 2 * time.Second
	// cellCheckInterval is the time after which a run checks the replaced cell again, until the new one is formed.
	cellCheckInterval = 2 * time.Second
	// sealConfirmationTime is how long a confirmation of the seal counts while no voter answers.
	sealConfirmationTime = 15 * time.Second
)

// Options describe one run.
type Options struct {
	// Endpoints are the client addresses of the members.
	Endpoints []string
	// Call sends one copy of request. It is called concurrently.
	Call func(ctx context.Context, endpoint string, request *wire.Request) (*wire.Response, error)
	// IsPlanned seals the running cell first, so that no write is lost.
	IsPlanned bool
	// MinGeneration and GrantDelay are as in a restore. A sealed state knows every lease, so it needs no GrantDelay.
	MinGeneration uint64
	GrantDelay    time.Duration
	// ReportWait, if not nil, gets the reason for each wait.
	ReportWait func(reason error)
}

// Result describes the new cell.
type Result struct {
	// Status is that of a ready voter. It has the promotion.
	Status *wire.ReplicaStatus
	// WasComplete says that an earlier run had taken all steps.
	WasComplete bool
}

// RefusalError reports a mistake that no wait corrects.
type RefusalError struct{ error }

func refuse(format string, arguments ...any) error {
	return RefusalError{fmt.Errorf(format, arguments...)}
}

// IncompleteError reports that a run has ended after a step may have taken effect.
type IncompleteError struct{ error }

func (e IncompleteError) Unwrap() error { return e.error }

type member struct {
	endpoint string
	*wire.ReplicaStatus
}

type run struct {
	Options
	startedAt time.Time
	// hasChanged is set before the first step is sent.
	hasChanged bool
	// cellCheckedAt is when this run last found the replaced cell sealed or silent, and sealConfirmedAt when sealed.
	// The latter is zero if that confirmation has expired.
	cellCheckedAt, sealConfirmedAt time.Time
	// clientAddressByName keeps what the members forget in the step FREEZE.
	clientAddressByName map[string]string
	// wasSilent has the names of the members that were without a primary for wire.PromotionSilence during this run.
	// The step FREEZE restarts that time.
	wasSilent map[string]bool
}

// Run returns once all members are ready voters of the new cell. Unless the error is an IncompleteError, it has changed
// nothing.
func Run(ctx context.Context, options Options) (Result, error) {
	if count := len(options.Endpoints); !wire.IsPromotionSize(count) {
		return Result{}, refuse(
			"--endpoints has %d addresses, expected those of 3 or 5 standby members, and of no voter", count)
	}
	r := &run{
		Options: options, startedAt: time.Now(), wasSilent: map[string]bool{}, clientAddressByName: map[string]string{},
	}
	var lastErr error
	for {
		status, err := r.takeStep(ctx)
		if err == nil {
			return Result{status, !r.hasChanged}, nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if errors.As(err, new(RefusalError)) || clock.Sleep(ctx, pollInterval) != nil {
			if r.hasChanged {
				lastErr = IncompleteError{lastErr}
			}
			return Result{}, lastErr
		}
		if r.ReportWait != nil {
			r.ReportWait(err)
		}
	}
}

// reportObstacle returns a refusal if the run has changed nothing and has lasted obstacleTimeout.
func (r *run) reportObstacle(format string, arguments ...any) error {
	if !r.hasChanged && time.Since(r.startedAt) > obstacleTimeout {
		return refuse(format, arguments...)
	}
	return fmt.Errorf(format, arguments...)
}

// takeStep returns an error until the promotion is complete.
func (r *run) takeStep(ctx context.Context) (*wire.ReplicaStatus, error) {
	members, err := r.queryMembers(ctx)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(members, func(m member) bool { return m.Promotion.GetIndex() != 0 }); index >= 0 {
		return r.finish(ctx, members, members[index])
	}
	plan, err := r.checkMembers(members)
	if err != nil {
		return nil, err
	}
	following := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return m.Promotion.HasMembersOf(plan) })
	if len(following) > 0 {
		return nil, r.freeze(ctx, members, following, plan)
	}
	if err := checkAgreement(members); err != nil {
		return nil, err
	}
	plan.IsPlanned, err = r.checkReplacedCell(members)
	if err != nil {
		return nil, err
	}
	r.cellCheckedAt = time.Now()
	if plan.IsPlanned {
		r.sealConfirmedAt = r.cellCheckedAt
	}
	r.describeFinalState(plan, members)
	return nil, r.sendStep(ctx, members, wire.Promote_RESTORE, plan)
}

func newStatusRequest() *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}}
}

// queryMembers returns the members in order of name.
func (r *run) queryMembers(ctx context.Context) ([]member, error) {
	members := make([]member, len(r.Endpoints))
	for index, endpoint := range r.Endpoints {
		members[index].endpoint = endpoint
	}
	if err := r.callAll(ctx, members, newStatusRequest(), obstacleTimeout); err != nil {
		return nil, r.reportObstacle("%w", err)
	}
	slices.SortFunc(members, func(a, b member) int { return strings.Compare(a.Name, b.Name) })
	for index, m := range members {
		for _, listed := range m.Members {
			r.clientAddressByName[listed.Name] = cmp.Or(listed.ClientAddress, r.clientAddressByName[listed.Name])
		}
		r.wasSilent[m.Name] = m.isSilent() || r.wasSilent[m.Name] && m.Primary == ""
		switch {
		case index > 0 && m.Name == members[index-1].Name:
			return nil, refuse("endpoints %s and %s both have the name %q, expected different standby members",
				members[index-1].endpoint, m.endpoint, m.Name)
		case m.Role == wire.RoleRecovering && len(m.Members) == 0 && m.Promotion == nil,
			m.Standby == nil && m.Promotion != nil && m.Promotion.Index == 0:
			return nil, fmt.Errorf("%s is not ready: %s", m.Name, m.Problem)
		case m.Standby == nil && m.Promotion == nil:
			return nil, refuse("%s at %s has the role %s, expected a member with --role standby",
				m.Name, m.endpoint, m.Role)
		}
	}
	return members, nil
}

// callAll stores each returned status in its element of members.
func (r *run) callAll(ctx context.Context, members []member, request *wire.Request, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	failures := make([]error, len(members))
	var calls sync.WaitGroup
	for index, m := range members {
		calls.Go(func() {
			response, err := r.Call(ctx, m.endpoint, &wire.Request{Operation: request.Operation})
			if err != nil {
				failures[index] = fmt.Errorf("endpoint %s: %w", m.endpoint, err)
			} else if status := response.GetStatus(); status != nil {
				members[index].ReplicaStatus = status
			}
		})
	}
	calls.Wait()
	return cmp.Or(failures...)
}

// sendStep returns the reason for the next wait.
func (r *run) sendStep(ctx context.Context, members []member, step wire.Promote_Step, plan *wire.Promotion) error {
	r.hasChanged = true
	request := &wire.Request{Operation: &wire.Request_Promote{Promote: &wire.Promote{Step: step, Promotion: plan}}}
	return cmp.Or(r.callAll(ctx, members, request, callTimeout), fmt.Errorf("the step %v is in progress", step))
}

// finish continues after restored has taken the step RESTORE, which fixes the promotion.
func (r *run) finish(ctx context.Context, members []member, restored member) (*wire.ReplicaStatus, error) {
	plan := restored.Promotion
	hasName := func(m member, planned *wire.PeerAddress) bool { return m.Name == planned.Name }
	if !slices.EqualFunc(members, plan.Members, hasName) {
		return nil, refuse("%s was already promoted as one of %s; --endpoints must list exactly those",
			restored.Name, FormatNames(plan))
	}
	if r.IsPlanned && !plan.IsPlanned {
		return nil, refuse("%s was already promoted without --planned, and lacks all writes after revision %d; "+
			"repeat the command without --planned to accept that", restored.Name, plan.Revision)
	}
	isFormed := slices.ContainsFunc(members, func(m member) bool { return m.Standby == nil && m.CellId != 0 })
	if !isFormed && time.Since(r.cellCheckedAt) > cellCheckInterval {
		if err := r.askReplacedVoters(ctx, plan); err != nil {
			return nil, err
		}
		r.cellCheckedAt = time.Now()
	}
	isAhead := func(m member) bool { return m.Standby != nil && m.AppliedIndex > plan.Index }
	if index := slices.IndexFunc(members, isAhead); index >= 0 && !isFormed {
		return nil, r.reportObstacle("%s has followed the old cell beyond index %d, to which %s is promoted. If the "+
			"old cell serves, restart %[3]s with an empty data directory. Otherwise stop the members, run "+
			"`lockcell backup extract` on the data directory of %[1]s, and restore that backup file",
			members[index].Name, plan.Index, restored.Name)
	}
	for _, m := range members {
		switch {
		case isFormed || m.Standby == nil || m.Promotion.GetIndex() != 0:
		case !slices.ContainsFunc(members, func(source member) bool {
			return source.Standby != nil && source.AppliedIndex == plan.Index
		}) && m.AppliedIndex == 0 && m.Role == wire.RoleStandby:
			return nil, r.reportObstacle("%s no longer has the state at index %d to which %s is promoted. If the old "+
				"cell serves, restart %[3]s with an empty data directory. Otherwise restart the other members "+
				"with --role voter and only those in --peers, and run `lockcell init` on them. Then restart %[1]s "+
				"with --role voter, an empty data directory and all in --peers, and run `lockcell member add`",
				m.Name, plan.Index, restored.Name)
		case m.Promotion.HasMembersOf(plan):
			return nil, r.sendStep(ctx, []member{m}, wire.Promote_RESTORE, plan)
		default:
			frozen := &wire.Promotion{CellId: plan.CellId, Members: plan.Members}
			return nil, r.sendStep(ctx, []member{m}, wire.Promote_FREEZE, frozen)
		}
	}
	if !isFormed {
		r.hasChanged = true
		initialization := &wire.InitializeCell{IsSealConfirmed: !r.sealConfirmedAt.IsZero()}
		request := &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: initialization}}
		return nil, cmp.Or(r.callAll(ctx, members[:1], request, callTimeout), errors.New("the cell is being formed"))
	}
	for _, m := range members {
		if !m.Ready || m.Standby != nil {
			return nil, fmt.Errorf("%s is not a ready voter: %s", m.Name, m.Problem)
		}
	}
	if generation := members[0].Generation; generation < r.MinGeneration {
		return nil, refuse("an earlier promotion has given the cell generation %d, expected at least %d",
			generation, r.MinGeneration)
	}
	return members[0].ReplicaStatus, nil
}

// FormatNames lists the members of promotion.
func FormatNames(promotion *wire.Promotion) string {
	var names []string
	for _, promoted := range promotion.Members {
		names = append(names, promoted.Name)
	}
	return strings.Join(names, ", ")
}
