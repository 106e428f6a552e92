package breadth

import (
	"slices"
	"time"
)

type step func(*call) error

func (s step) runIfSet(c *call) error {
	if s == nil {
		return nil
	}
	return s(c)
}

func chainSteps(steps ...step) step {
	return func(c *call) error {
		for _, next := range steps {
			if err := next(c); err != nil {
				return err
			}
		}
		return nil
	}
}

// operation is one row of the table, or one for each variant.
type operation struct {
	name string
	// variesSize runs it with small and large files. variesKey runs it on one existing file and on
	// random existing files; without it, each call has a new path.
	variesSize, variesKey bool
	// before and after are not timed.
	before, after step
	// An interface that lacks the operation has no step.
	goClient, http, cli step
}

type variant struct {
	sizeBytes int
	isCold    bool
}

func listOperations() []operation {
	return slices.Concat(readOperations, writeOperations, watchOperations, lockOperations, sessionOperations)
}

func (op *operation) listVariants() []variant {
	all := []variant{{smallFileBytes, false}, {smallFileBytes, true}, {largeFileBytes, false}, {largeFileBytes, true}}
	return slices.DeleteFunc(all, func(v variant) bool {
		return v.isCold && !op.variesKey || v.sizeBytes == largeFileBytes && !op.variesSize
	})
}

func (op *operation) formatName(v variant) string {
	name := op.name
	if op.variesSize {
		name += map[int]string{smallFileBytes: ", 256 B", largeFileBytes: ", 256 KiB"}[v.sizeBytes]
	}
	if op.variesKey {
		name += map[bool]string{false: ", hot", true: ", cold"}[v.isCold]
	}
	return name
}

func (op *operation) runOnce(c *call, timed step) (time.Duration, error) {
	if err := op.before.runIfSet(c); err != nil {
		return 0, err
	}
	c.start = time.Now()
	err := timed(c)
	latency := time.Since(c.start)
	if err == nil {
		err = op.after.runIfSet(c)
	}
	return latency, err
}
