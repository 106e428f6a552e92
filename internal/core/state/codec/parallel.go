package codec

import "golang.org/x/sync/errgroup"

// RunInParallel runs each of tasks in a goroutine, waits for all, and returns the first error.
func RunInParallel(tasks ...func() error) error {
	var group errgroup.Group
	for _, task := range tasks {
		group.Go(task)
	}
	return group.Wait()
}
