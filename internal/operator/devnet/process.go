package devnet

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

const (
	// LogFileName is the file in a node's data directory that receives its output.
	LogFileName = "node.log"
	// stopTimeout is the time between stopSignal and SIGKILL.
	stopTimeout = 10 * time.Second
)

// process is a node that the devnet started.
type process struct {
	name, logPath string
	command       *exec.Cmd
	// exited is closed once command.ProcessState is set.
	exited chan struct{}
}

func startProcess(described Node) (*process, error) {
	p := &process{
		name: described.Name, logPath: filepath.Join(described.DataDirectory, LogFileName),
		command: exec.Command(described.Command[0], described.Command[1:]...), exited: make(chan struct{}),
	}
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = log, log, newProcessAttributes()
	if err := p.command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", p.name, err)
	}
	go func() {
		_ = p.command.Wait() // describeExit reports the result.
		close(p.exited)
	}()
	return p, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// describeExit returns the status of an exited process, with its error message if it failed.
func (p *process) describeExit() string {
	description := fmt.Sprintf("%s ended (%s); log: %s", p.name, p.command.ProcessState, p.logPath)
	if log, err := os.ReadFile(p.logPath); err == nil && p.command.ProcessState.ExitCode() == 1 {
		log = bytes.TrimSpace(log)
		description += "\n  " + string(log[bytes.LastIndexByte(log, '\n')+1:])
	}
	return description
}

// stopProcesses returns when all processes have exited.
func stopProcesses(processes []*process) {
	signalAll := func(signal os.Signal) {
		for _, p := range processes {
			_ = p.command.Process.Signal(signal) // It fails only for a process that has exited.
		}
	}
	signalAll(stopSignal)
	timer := time.AfterFunc(stopTimeout, func() { signalAll(os.Kill) })
	defer timer.Stop()
	for _, p := range processes {
		<-p.exited
	}
}
