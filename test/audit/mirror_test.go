package audit

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/client"
)

// followMirror records snapshots as listings. One that was not read by a request may be as old as the mirror.
func (a *actor) followMirror(cell *client.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), drawDuration(a.random, 20*time.Second))
	defer cancel()
	openedAt := readClock()
	mirror, err := cell.Mirror(ctx, hotDirectory)
	if err != nil {
		return
	}
	defer mirror.Close()
	for snapshot := mirror.ReadCached(); ; time.Sleep(drawDuration(a.random, 100*time.Millisecond)) {
		r := &record{Kind: kindList, Start: openedAt, request: request{Protocol: "mirror", Path: hotDirectory}}
		if a.random.IntN(2) == 0 {
			snapshot, err = mirror.WaitForChange(ctx, snapshot)
		} else {
			r.Start = readClock()
			snapshot, err = mirror.Read(ctx)
		}
		if err != nil {
			return
		}
		r.End, r.Outcome, r.Revision = readClock(), outcomeOK, uint64(snapshot.Revision())
		for path, mirrored := range snapshot.All() {
			version := convertFileInfo(path, mirrored.FileInfo)
			version.setContent(mirrored.Content)
			r.Files = append(r.Files, version)
		}
		slices.SortFunc(r.Files, func(a, b file) int { return strings.Compare(a.Path, b.Path) })
		a.appendRecord(r)
	}
}
