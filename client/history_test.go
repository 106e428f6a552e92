package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestStatAtSelectsTheVersionByTimeAndByAge(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const writeInterval = 10 * time.Second
		f := newFixture(t)
		var versions []client.FileInfo
		for _, content := range []string{"a", "bb", "ccc"} {
			versions = append(versions, f.putFile("/file", content))
			time.Sleep(writeInterval)
		}
		for index, expected := range versions {
			age := time.Duration(len(versions)-index)*writeInterval - writeInterval/2
			for _, point := range []client.Point{client.AtTime(time.Now().Add(-age)), client.AtAge(age)} {
				actual, err := f.StatAt(f.getContext(), "/file", point)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "age %v", age)
			}
		}
		for _, future := range []client.Point{client.AtTime(time.Now().Add(time.Hour)), client.AtAge(-time.Hour)} {
			require.ErrorIs(t, getError(f.StatAt(f.getContext(), "/file", future)), client.ErrInvalidArgument)
		}
	})
}

func TestRemoveHistoryRetentionLeavesOnlyTheDefault(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		listRetentions := func() []client.HistoryUsage {
			retentions, err := f.ListHistoryRetentions(f.getContext())
			require.NoError(t, err)
			return retentions
		}
		defaultRetention := listRetentions()[0].HistoryRetention
		retention := client.HistoryRetention{Path: "/config", Duration: time.Hour, MaxBytes: 1 << 20}
		require.NoError(t, f.SetHistoryRetention(f.getContext(), retention))
		require.Contains(t, listRetentions(), client.HistoryUsage{HistoryRetention: retention})

		require.NoError(t, f.RemoveHistoryRetention(f.getContext(), retention.Path))
		require.Equal(t, []client.HistoryUsage{{HistoryRetention: defaultRetention}}, listRetentions())
	})
}
