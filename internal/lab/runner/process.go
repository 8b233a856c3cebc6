package runner

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/worker"
)

const (
	// commandTimeout bounds a write to a worker that has stopped reading.
	commandTimeout = 5 * time.Second
	logTailBytes   = 4096
)

// process is one run of a worker.
type process struct {
	command *exec.Cmd
	logPath string
	// isEnding is set before the runner ends the process on purpose.
	isEnding atomic.Bool
	// ready is closed when the worker runs its node, and exited when it is gone.
	ready, exited chan struct{}
	// applied has a value after each change of the worker's environment.
	applied chan struct{}

	inputMutex sync.Mutex
	input      *os.File
}

// startProcess starts a worker that the kernel kills when this process dies.
// The caller must call readEvents with the returned output.
func startProcess(argv []string, logPath string, processorCount int, spec worker.Spec) (*process, io.Reader, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, nil, err
	}
	defer log.Close()
	workerInput, input, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer workerInput.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdin, command.Stderr = workerInput, log
	// Without GOMAXPROCS each worker would start threads for all of the host's
	// cores. Its own process group keeps the terminal's SIGINT from it.
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", processorCount))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, nil, errors.Join(err, input.Close())
	}
	p := &process{command: command, logPath: logPath, input: input, ready: make(chan struct{}), exited: make(chan struct{}), applied: make(chan struct{}, 1)}
	p.send(spec)
	return p, output, nil
}

// send writes value to the worker. A failure means that the worker has exited or
// is paused, which readEvents and the fault timeline account for.
func (p *process) send(value any) {
	p.inputMutex.Lock()
	defer p.inputMutex.Unlock()
	if p.input.SetWriteDeadline(time.Now().Add(commandTimeout)) == nil {
		_ = json.NewEncoder(p.input).Encode(value)
	}
}

// readEvents passes the worker's events to handle and returns how the process
// ended. Waiting only after the end of its output costs no thread meanwhile.
func (p *process) readEvents(output io.Reader, handle func(worker.Event)) error {
	for decoder := json.NewDecoder(output); ; {
		var event worker.Event
		if decoder.Decode(&event) != nil {
			break
		}
		handle(event)
	}
	_, _ = io.Copy(io.Discard, output) // Only the end of the output matters.
	err := p.command.Wait()
	p.closeInput()
	return err
}

// closeInput makes the worker shut down.
func (p *process) closeInput() { _ = p.input.Close() } // It may be closed already.

// signal has no effect on a process that has exited.
func (p *process) signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// describeExit returns the exit status and the most telling line of the log's end.
func (p *process) describeExit(exitError error) string {
	log, err := os.ReadFile(p.logPath)
	if err != nil {
		return fmt.Sprintf("%v (%v)", exitError, err)
	}
	log = bytes.TrimSpace(log)
	start := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: ")))
	if start < 0 {
		start = bytes.LastIndexByte(log, '\n') + 1
	}
	return fmt.Sprintf("%v: %s", exitError, log[start:min(len(log), start+logTailBytes)])
}
