package state

import (
	"fmt"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxStandbyLag is the lag of a standby member from which there is a warning.
const maxStandbyLag = time.Second

// A sealed cell is being replaced by its standby members. It executes no command and no expiry, so every state from the
// seal on has all writes. It also answers no read, because the new cell may already have later ones.
const sealedText = "the cell is sealed for a planned move to its standby members"

func (m *Machine) isSealed() bool { return m.GetSubscribers().SealedBy != "" }

// refuseCommands answers the commands of a sealed cell. An earlier copy of one may have been executed.
func (m *Machine) refuseCommands(commands []*logwire.Command, output *Output) {
	for _, command := range commands {
		response := wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "%s", sealedText)
		result := Result{Token: command.Token, Response: response, EntryIndex: m.tx.Header.Index}
		output.Results = append(output.Results, result)
	}
}

func (m *Machine) addStandbyConditions(status *wire.ReplicaStatus) {
	listing, leaseClock := m.GetSubscribers(), m.Position().LeaseClock
	if listing.SealedBy != "" {
		status.AddCellCondition(wire.ConditionSeverity_REFUSING, "cell_sealed",
			"%s, so it refuses all requests; repeat `lockcell promote --planned`. If no member was promoted, "+
				"`lockcell member remove %s` cancels the move", sealedText, listing.SealedBy)
	}
	var descriptions []string
	for _, s := range listing.Subscribers {
		switch lag := s.GetLag(leaseClock); {
		case !s.IsStandby:
		case s.HasMissedRenewal(leaseClock):
			descriptions = append(descriptions, fmt.Sprintf("%s is unreachable and %v behind", s.Name,
				lag.Round(time.Second)))
		case !s.IsReady:
			descriptions = append(descriptions, s.Name+" is catching up")
		case lag > maxStandbyLag:
			descriptions = append(descriptions, fmt.Sprintf("%s is %v behind", s.Name, lag))
		}
	}
	if len(descriptions) > 0 {
		status.AddCellCondition(wire.ConditionSeverity_WARNING, "standby_lagging",
			"standby member %s; check its process, disk and network, or run `lockcell member remove` if it is gone",
			strings.Join(descriptions, ", "))
	}
}
