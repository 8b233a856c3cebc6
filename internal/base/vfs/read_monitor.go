package vfs

import (
	"container/list"
	"fmt"
	"sync"
	"time"
)

// ReadMonitor is an FS that knows which calls of OpenFile and ReadAt have not returned.
type ReadMonitor struct {
	FS
	mutex sync.Mutex
	// running holds a runningCall for each, the oldest first.
	running list.List
}

type runningCall struct {
	path      string
	startedAt time.Time
}

type monitoredFile struct {
	File
	monitor *ReadMonitor
	path    string
}

// NewReadMonitor returns a monitor of the calls that it passes to fileSystem.
func NewReadMonitor(fileSystem FS) *ReadMonitor { return &ReadMonitor{FS: fileSystem} }

// OpenFile implements FS.
func (m *ReadMonitor) OpenFile(path string, flag int) (File, error) {
	defer m.finishCall(m.startCall(path))
	file, err := m.FS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return &monitoredFile{File: file, monitor: m, path: path}, nil
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.finishCall(f.monitor.startCall(f.path))
	return f.File.ReadAt(buffer, offset)
}

// CheckStall returns an error if a call has been running for longer than timeout.
func (m *ReadMonitor) CheckStall(timeout time.Duration) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if oldest := m.running.Front(); oldest != nil {
		if call, _ := oldest.Value.(runningCall); time.Since(call.startedAt) > timeout {
			return fmt.Errorf("a read of %s has not returned for %s", call.path, time.Since(call.startedAt).Round(time.Second))
		}
	}
	return nil
}

func (m *ReadMonitor) startCall(path string) *list.Element {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.running.PushBack(runningCall{path, time.Now()})
}

func (m *ReadMonitor) finishCall(call *list.Element) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.running.Remove(call)
}
