package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/sampler"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/server/localcell"
)

const (
	historyDirectory = "history"
	logDirectory     = "logs"
	profileDirectory = "profiles"
)

// MarkerFileName is an empty file that identifies the data directory of a run, which SIGKILL leaves behind.
const MarkerFileName = ".lockcell-drill"

// ResultDirectories lists the subdirectories of an output directory that hold result files.
var ResultDirectories = []string{historyDirectory, logDirectory, profileDirectory}

// run owns the processes, ports and files of one drill on this machine.
type run struct {
	config          Config
	request         OpenRequest
	system          system.System
	directory       string
	resultDirectory string
	ports           localcell.PortReservations
	sampler         *sampler.Sampler
	// shaper is nil unless the request needs one.
	shaper  *network.Shaper
	address netip.Addr
	// workers maps the index of a worker process to its *child.
	workers sync.Map

	mutex       sync.Mutex
	replicas    []*replica
	children    []*child
	resultPaths []string
	endpoints   []network.Endpoint
}

func newRun(config Config, request OpenRequest) (*run, error) {
	selected, err := system.Find(config.Systems, request.System)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(ValidateHost(request.Host), os.MkdirAll(config.DataDirectory, 0o755)); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(config.DataDirectory, "data-")
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(directory, MarkerFileName), nil, 0o600); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	created := &run{
		config: config, request: request, system: selected, directory: directory,
		resultDirectory: cmp.Or(config.ResultDirectory, directory),
		ports:           localcell.PortReservations{FirstPort: config.FirstPort, LastPort: config.LastPort},
	}
	created.sampler = sampler.Start(directory, created.listRunningProcesses)
	return created, nil
}

func (r *run) listReplicas() []*replica {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.replicas)
}

// prepareResultPath returns the absolute path of a result file and creates its directory.
func (r *run) prepareResultPath(elements ...string) (string, error) {
	path := filepath.Join(r.resultDirectory, filepath.Join(elements...))
	return path, os.MkdirAll(filepath.Dir(path), 0o755)
}

// SaveFiles writes c to files in directory whose names start with name.
func (c Credentials) SaveFiles(directory, name string) (system.TLSFiles, error) {
	if c.CA == nil {
		return system.TLSFiles{}, nil
	}
	base := filepath.Join(directory, name)
	files := system.TLSFiles{CA: base + "-ca.crt", Certificate: base + ".crt", Key: base + ".key"}
	return files, errors.Join(os.WriteFile(files.CA, c.CA, 0o600), c.Save(files.Certificate, files.Key))
}

// stopProcesses kills every process and removes the network faults.
func (r *run) stopProcesses() (err error) {
	r.mutex.Lock()
	replicas, children := r.replicas, r.children
	r.replicas, r.children = nil, nil
	r.mutex.Unlock()
	for _, replica := range replicas {
		err = errors.Join(err, replica.close())
	}
	for _, child := range children {
		err = errors.Join(err, child.kill())
	}
	return err
}

func (r *run) finish() ([]string, error) {
	err := r.stopProcesses()
	var paths []string
	for _, directory := range ResultDirectories {
		matches, globErr := fs.Glob(os.DirFS(r.resultDirectory), directory+"/*")
		paths, err = append(paths, matches...), errors.Join(err, globErr)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resultPaths = paths
	return paths, err
}

func (r *run) readResult(request ReadResultRequest) ([]byte, error) {
	r.mutex.Lock()
	paths := r.resultPaths
	r.mutex.Unlock()
	if request.FileIndex < 0 || request.FileIndex >= len(paths) {
		return nil, fmt.Errorf("result file %d of %d does not exist", request.FileIndex, len(paths))
	}
	file, err := os.Open(filepath.Join(r.resultDirectory, paths[request.FileIndex]))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	block, err := io.ReadAll(io.NewSectionReader(file, request.Offset, ResultBlockBytes))
	return s2.Encode(nil, block), err
}

func (r *run) close() error {
	r.sampler.Stop()
	return errors.Join(r.stopProcesses(), r.closeShaper(), r.ports.Close(), os.RemoveAll(r.directory))
}
