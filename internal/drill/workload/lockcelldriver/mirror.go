package lockcelldriver

import (
	"context"
	"errors"

	"github.com/rookline/lockcell/client"
)

func (c *nativeClient) Mirror(ctx context.Context, directory string, observe func(contents [][]byte)) error {
	mirror, err := c.client.Mirror(ctx, directory)
	if err != nil {
		return err
	}
	snapshot := mirror.ReadCached()
	observe(listContents(snapshot))
	c.background.Go(func() {
		defer mirror.Close()
		for {
			if next, err := mirror.WaitForChange(context.Background(), snapshot); err == nil {
				snapshot = next
				observe(listContents(snapshot))
			} else if errors.Is(err, client.ErrClosed) {
				return
			}
		}
	})
	return nil
}

func listContents(snapshot *client.Snapshot) [][]byte {
	contents := make([][]byte, 0, snapshot.Len())
	for _, file := range snapshot.All() {
		contents = append(contents, file.Content)
	}
	return contents
}
