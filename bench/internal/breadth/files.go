package breadth

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/rookline/lockcell/client"
)

const transactionLength = 16

var readOperations = []operation{
	{
		name: "get", variesSize: true, variesKey: true,
		goClient: func(c *call) error {
			file, err := c.cell.Get(c.ctx, c.path)
			c.output = file.Content
			return err
		},
		http: func(c *call) error { return c.getHTTP("files" + c.path) },
		cli:  func(c *call) error { return c.runCLI("get", c.path) },
		after: func(c *call) error {
			if !bytes.Equal(c.output, c.content) {
				return fmt.Errorf("the content of %q differs from what was written", c.path)
			}
			return nil
		},
	},
	{
		name: "stat", variesSize: true, variesKey: true,
		goClient: statFile,
		http:     func(c *call) error { return c.sendHTTP(http.MethodHead, "files"+c.path, nil) },
		cli:      func(c *call) error { return c.runCLI("stat", c.path) },
	},
	{
		name: "get not modified", variesSize: true, variesKey: true, before: statFile,
		goClient: func(c *call) error {
			_, _, err := c.cell.GetIfModified(c.ctx, c.path, c.revision)
			return err
		},
		http: func(c *call) error {
			return c.sendHTTP(http.MethodGet, "files"+c.path, nil, "If-None-Match", fmt.Sprintf(`"%d"`, c.revision))
		},
	},
	{
		name: "list 1,000 files",
		before: func(c *call) error {
			c.path = path.Dir(c.formatColdPath(smallFileBytes, 0))
			return nil
		},
		goClient: func(c *call) error { return getError(c.cell.List(c.ctx, c.path, client.ListOptions{})) },
		http:     func(c *call) error { return c.getHTTP("directories" + c.path) },
		cli:      func(c *call) error { return c.runCLI("ls", c.path) },
	},
}

var writeOperations = []operation{
	{
		name: "overwrite", variesSize: true, variesKey: true,
		goClient: putFile,
		http:     func(c *call) error { return c.sendHTTP(http.MethodPut, "files"+c.path, c.content) },
		cli:      func(c *call) error { return c.runCLI("put", c.path) },
	},
	{
		name: "create", variesSize: true,
		goClient: func(c *call) error { return getError(c.cell.Put(c.ctx, c.path, c.content, client.IfAbsent())) },
		http: func(c *call) error {
			return c.sendHTTP(http.MethodPut, "files"+c.path, c.content, "If-None-Match", "*")
		},
		cli: func(c *call) error { return c.runCLI("put", c.path, "--if-absent") },
	},
	{
		name: "create ephemeral",
		goClient: func(c *call) error {
			return getError(c.cell.Put(c.ctx, c.path, c.content, client.Ephemeral(c.sharedSession)))
		},
		http: func(c *call) error {
			return c.sendHTTP(http.MethodPut,
				fmt.Sprintf("files%s?ephemeral_session_id=%d", c.path, c.sharedSession.ID()), c.content)
		},
		after: deleteFile,
	},
	{
		name: "compare-and-swap", variesSize: true, before: putFile,
		goClient: func(c *call) error {
			return getError(c.cell.Put(c.ctx, c.path, c.content, client.IfRevision(c.revision)))
		},
		http: func(c *call) error {
			return c.sendHTTP(http.MethodPut, "files"+c.path, c.content, "If-Match", fmt.Sprintf(`"%d"`, c.revision))
		},
		cli: func(c *call) error { return c.runCLI("put", c.path, fmt.Sprint("--if-revision=", c.revision)) },
	},
	{
		name: "fenced write", variesSize: true,
		goClient: func(c *call) error {
			return getError(c.cell.Put(c.ctx, c.path, c.content, client.FencedBy(c.heldLock)))
		},
		http: func(c *call) error {
			return c.sendHTTP(http.MethodPut, fmt.Sprintf("files%s?lock=%s&sequencer=%d", c.path, c.heldLock.Path(),
				c.heldLock.Sequencer()), c.content)
		},
		cli: func(c *call) error {
			return c.runCLI("put", c.path, "--lock", c.heldLock.Path(),
				fmt.Sprint("--sequencer=", c.heldLock.Sequencer()))
		},
	},
	{
		name: "delete", variesSize: true, before: putFile,
		goClient: deleteFile,
		http:     func(c *call) error { return c.sendHTTP(http.MethodDelete, "files"+c.path, nil) },
		cli:      func(c *call) error { return c.runCLI("rm", c.path) },
	},
	{
		name: "transaction of 16 writes",
		goClient: func(c *call) error {
			var transaction client.Transaction
			for index := range transactionLength {
				transaction.Put(fmt.Sprint(c.path, "-", index), c.content)
			}
			return getError(c.cell.Commit(c.ctx, &transaction))
		},
		http: func(c *call) error {
			operations, encoded := make([]string, transactionLength), base64.StdEncoding.EncodeToString(c.content)
			for index := range operations {
				operations[index] = fmt.Sprintf(`{"type":"put","path":"%s-%d","content_base64":%q}`, c.path, index,
					encoded)
			}
			return c.postJSON("transactions", `{"operations":[%s]}`, strings.Join(operations, ","))
		},
	},
}

var watchOperations = []operation{
	{
		name: "watch: open and replay one event", before: putFile,
		goClient: func(c *call) error { return receiveGoEvent(c, c.revision-1, nil) },
		http:     func(c *call) error { return receiveHTTPEvent(c, fmt.Sprint("?after_revision=", c.revision-1), nil) },
		cli: func(c *call) error {
			return c.runCLI("watch", c.path, "--count=1", fmt.Sprint("--after-revision=", c.revision-1))
		},
	},
	{
		name:     "watch: write until its event",
		goClient: func(c *call) error { return receiveGoEvent(c, 0, startTimedWrite) },
		http:     func(c *call) error { return receiveHTTPEvent(c, "", startTimedWrite) },
	},
}

func statFile(c *call) error {
	info, err := c.cell.Stat(c.ctx, c.path)
	c.revision = info.ModifyRevision
	return err
}

func putFile(c *call) error {
	info, err := c.cell.Put(c.ctx, c.path, c.content)
	c.revision = info.ModifyRevision
	return err
}

func deleteFile(c *call) error { return getError(c.cell.Delete(c.ctx, c.path)) }

func startTimedWrite(c *call) error {
	c.start = time.Now()
	return putFile(c)
}

// receiveGoEvent opens a watch, runs onOpen if it is not nil, and waits for one event.
func receiveGoEvent(c *call, afterRevision client.Revision, onOpen step) error {
	watcher, err := c.cell.Watch(c.ctx, c.path, client.WatchOptions{AfterRevision: afterRevision})
	if err != nil {
		return err
	}
	defer watcher.Close()
	if err := onOpen.runIfSet(c); err != nil {
		return err
	}
	return getError(watcher.Next(c.ctx))
}

// receiveHTTPEvent is receiveGoEvent for the HTTP API.
func receiveHTTPEvent(c *call, query string, onOpen step) error {
	stream, err := c.openHTTP(http.MethodGet, "watch"+c.path+query, nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := onOpen.runIfSet(c); err != nil {
		return err
	}
	lines := bufio.NewScanner(stream)
	for lines.Scan() && lines.Text() != "event: error" {
		if strings.HasPrefix(lines.Text(), "data:") {
			return nil
		}
	}
	return errors.Join(errors.New("the watch ended without an event"), lines.Err())
}
