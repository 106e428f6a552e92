package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/system"
)

func TestNewLeaderEndsTheTermAndTheServiceOfASilentLeader(t *testing.T) {
	m := newMonitor(3)
	m.applyStatus(0, system.Status{IsReady: true, IsPrimary: true, Term: 1})
	m.applyStatus(1, system.Status{IsReady: true})
	m.applyStatus(2, system.Status{IsReady: true})
	first := m.GetView()
	require.Equal(t, 2, first.SelectFollower([]int{0, 2, 1}))
	m.applyStatus(1, system.Status{IsReady: true})
	require.Same(t, first, m.GetView())

	m.applyStatus(2, system.Status{IsReady: true, IsPrimary: true, Term: 2})
	require.Error(t, first.Term.Err())
	require.Error(t, first.Services[0].Err())
	require.NoError(t, first.Services[1].Err())

	// The deposed leader resumes and still claims its old term.
	m.applyStatus(0, system.Status{IsReady: true, IsPrimary: true, Term: 1})
	require.Equal(t, 2, m.GetView().Leader)
	require.Equal(t, []int{1}, m.GetView().Followers)
	m.applyStatus(0, system.Status{IsReady: true})
	require.Equal(t, []int{0, 1}, m.GetView().Followers)

	m.applyStatus(2, system.Status{})
	require.Equal(t, NoLeader, m.GetView().Leader)
}
