//go:build linux

package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"

	"github.com/rookline/lockcell/internal/cli/supervisor"
	"github.com/rookline/lockcell/internal/protocol/apijson"
)

// The values of shardMessage.Type.
const (
	messageAcquired = "acquired"
	messageRevoke   = "revoke"
	messageReleased = "released"
	messageFailed   = "failed"
	messagePrepare  = "prepare"
	messagePrepared = "prepared"
	messageCancel   = "cancel"
)

const maxShardMessageBytes = 64 << 10

// shardMessage is one line to or from the COMMAND of "shards run".
type shardMessage struct {
	Type      string         `json:"type"`
	Index     int            `json:"index"`
	Lock      string         `json:"lock,omitempty"`
	Sequencer apijson.Uint64 `json:"sequencer,omitempty"`
	Message   string         `json:"message,omitempty"`
}

func (m shardMessage) getFailure() error {
	return errors.New(cmp.Or(m.Message, "the command reported a failure"))
}

// shardPipes are the standard input and output of COMMAND. No method waits for COMMAND.
type shardPipes struct {
	// unsent has at most one element: the lines that wait for COMMAND to read.
	unsent chan []byte
	// received has the messages of type messageReleased, messagePrepared and messageFailed.
	received      chan shardMessage
	isInputClosed bool
}

// startWithPipes starts the supervisor of command. Lines that are no valid message are reported to notes until exited is closed.
func startWithPipes(command *exec.Cmd, notes *printer, exited <-chan struct{}) (*shardPipes, *supervisor.Process, error) {
	commandInput, input, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer commandInput.Close()
	output, commandOutput, err := os.Pipe()
	if err != nil {
		return nil, nil, errors.Join(err, input.Close())
	}
	defer commandOutput.Close()
	command.Stdin, command.Stdout = commandInput, commandOutput
	process, err := supervisor.Start(command)
	if err != nil {
		return nil, nil, errors.Join(err, input.Close(), output.Close())
	}
	p := &shardPipes{unsent: make(chan []byte, 1), received: make(chan shardMessage)}
	go p.writeLines(input)
	go p.readLines(output, notes, exited)
	return p, process, nil
}

// sendMessage must not be called concurrently with itself or closeInput.
func (p *shardPipes) sendMessage(message shardMessage) {
	if p.isInputClosed {
		return
	}
	var lines []byte
	select {
	case lines = <-p.unsent:
	default:
	}
	p.unsent <- append(append(lines, formatJSON(message)...), '\n')
}

func (p *shardPipes) closeInput() {
	p.isInputClosed = true
	close(p.unsent)
}

func (p *shardPipes) writeLines(input *os.File) {
	defer input.Close()
	for lines := range p.unsent {
		_, _ = input.Write(lines) // A COMMAND that has closed its input answers no revoke, and is ended for that.
	}
}

func (p *shardPipes) readLines(output *os.File, notes *printer, exited <-chan struct{}) {
	defer output.Close()
	for reader := bufio.NewReaderSize(output, maxShardMessageBytes); ; {
		line, isTruncated, err := reader.ReadLine()
		if err != nil {
			return
		}
		line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
		if message, isValid := parseShardMessage(line); isValid && !isTruncated {
			select {
			case p.received <- message:
			case <-exited:
				return
			}
		} else if len(line) > 0 {
			notes.printNote(`ignored the output line %.200q, expected {"type":"released","index":N}; log to standard error`, line)
		}
		for isTruncated {
			_, isTruncated, _ = reader.ReadLine()
		}
	}
}

// parseShardMessage ignores unknown fields.
func parseShardMessage(line []byte) (message shardMessage, isValid bool) {
	fields := struct {
		Type, Message string
		Index         int
	}{Index: -1}
	isValid = json.Unmarshal(line, &fields) == nil && fields.Index >= 0 &&
		slices.Contains([]string{messageReleased, messagePrepared, messageFailed}, fields.Type)
	return shardMessage{Type: fields.Type, Index: fields.Index, Message: fields.Message}, isValid
}
