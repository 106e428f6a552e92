package cli

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

// testTerminal is the master side of a pseudoterminal.
type testTerminal struct {
	t      *testing.T
	master *os.File
	// unmatched is the output after the last match of waitForText.
	unmatched string
}

// startOnTerminal runs commandLine as the leader of a session. $LOCK in it expands to "lockcell lock".
func (r commandRunner) startOnTerminal(commandLine ...string) *testTerminal {
	r.t.Helper()
	descriptor, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(r.t, err)
	master := os.NewFile(uintptr(descriptor), "terminal")
	require.NoError(r.t, master.SetReadDeadline(time.Now().Add(celltest.Timeout)))
	require.NoError(r.t, unix.IoctlSetPointerInt(descriptor, unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(descriptor, unix.TIOCGPTN)
	require.NoError(r.t, err)
	device, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(r.t, err)
	defer device.Close()
	command := exec.CommandContext(r.t.Context(), celltest.FindProgram(r.t, commandLine[0]), commandLine[1:]...)
	command.Env = append(os.Environ(), "TERM=dumb", "HISTFILE=", "LC_ALL=C", "PS1=prompt:$?>", "LOCK="+celltest.GetBinary(r.t)+" lock "+r.flags[0])
	command.Stdin, command.Stdout, command.Stderr = device, device, device
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	require.NoError(r.t, command.Start())
	r.t.Cleanup(func() {
		require.NoError(r.t, master.Close())
		_ = command.Wait() // The end of the test has killed it.
	})
	return &testTerminal{t: r.t, master: master}
}

// sendInput types input and waits for each of expectedTexts in turn.
func (t *testTerminal) sendInput(input string, expectedTexts ...string) {
	t.t.Helper()
	_, err := t.master.WriteString(input)
	require.NoError(t.t, err)
	for _, expected := range expectedTexts {
		t.waitForText(expected)
	}
}

func (t *testTerminal) waitForText(expected string) {
	t.t.Helper()
	for buffer := make([]byte, 4096); !strings.Contains(t.unmatched, expected); {
		count, err := t.master.Read(buffer)
		require.NoError(t.t, err, "expected %q in %q", expected, t.unmatched)
		t.unmatched += string(buffer[:count])
	}
	_, t.unmatched, _ = strings.Cut(t.unmatched, expected)
}

// readLineScript prints 0 as the difference if its process group is the foreground group of the terminal.
const readLineScript = `set -- $(cat /proc/$$/stat); echo "difference=$(($5 - $8))."; read line; echo "read=$line."`

func TestLockInAnInteractiveShell(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	shell := runner.startOnTerminal("bash", "--norc", "--noediting", "-i")
	shell.waitForText("prompt:0>")

	statusPath := t.TempDir() + "/status"
	shell.sendInput("$LOCK /a --lease=1m -- $LOCK /b --lease=1m -- sh -c 'ln -s /proc/$$/status "+statusPath+"; "+readLineScript+"'\n", "difference=0.")
	shell.sendInput("\x1a", "Stopped", "prompt:148>")
	// The shell waits only for its own child to stop. Until the script has stopped too, its read(2) can consume input.
	celltest.WaitUntil(t, func() error {
		status, err := os.ReadFile(statusPath)
		if err == nil && !strings.Contains(string(status), "State:\tT") {
			return fmt.Errorf("the script has status %q, expected state T", status)
		}
		return err
	})
	shell.sendInput("fg\n", "$LOCK /a")
	shell.sendInput("text\n", "read=text.", "prompt:0>")

	// Ctrl-C ends the whole script, and not the command that it runs in the background.
	shell.sendInput(`bash -c '$LOCK /b -- sh -c "echo background=\$((1)); exec sleep 60" & read; while :; do $LOCK /a -- cat; done'`+"\n", "background=1")
	shell.sendInput("\necho\n", "echo", "echo")
	shell.sendInput("\x03", "prompt:130>")
	require.Empty(t, runner.getLock("/a").Holders)
	runner.start("lock", "/b", "--try", "--", "true").wait().requireExit(exitLockHeld, "")
	_, holderID, _ := strings.Cut(runner.getLock("/b").Holders[0].SessionName, ":")
	shell.sendInput("kill "+holderID+"\n", "prompt:0>")
	runner.waitForOutput("is free", "locks", "show", "/b")
}

func TestSuspendKeyIsIgnoredWithoutJobControl(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	// The forwarded signal proves that the supervisor has finished starting the command.
	terminal := runner.startOnTerminal("sh", "-c", `export HOLDER=$$; exec $LOCK /a -- sh -c 'trap "isReady=1" USR1; kill -USR1 $HOLDER; until [ "$isReady" ]; do sleep 0.1; done; `+readLineScript+`'`)
	terminal.waitForText("difference=0.")
	terminal.sendInput("\x1a", "^Z")
	terminal.sendInput("text\n", "read=text.")
}
