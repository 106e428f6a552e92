package helm_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	namespace     = "locks"
	namespacePath = "/api/v1/namespaces/" + namespace
	syncInterval  = 100 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

// fakeKubelet runs the container of each scheduled pod as a process, in a root directory that has only the binary, its
// libraries and the pod's volumes. Each pod has a loopback address, on which it listens instead of the wildcard
// address. Only fully qualified names resolve, as in another namespace.
type fakeKubelet struct {
	plane                          *controlPlane
	binary, subnet, tmpfsDirectory string
	imageVariables                 map[string]string

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// The keys of these maps are the names of pods.
	addresses map[string]string
	processes map[string]*podProcess
	// maxStoppedCount is the most pods that were deleted and not yet ready again at one time.
	stoppedPods     map[string]bool
	maxStoppedCount int
	// lastError is that of the latest synchronization.
	lastError error
}

type podProcess struct {
	pod       pod
	variables map[string]string
	// process is lockcell, and exited is closed after exitError has been set.
	process   *os.Process
	exited    chan struct{}
	exitError error
	// isUnreachable keeps the pod's status unchanged, as after the loss of its node.
	isUnreachable bool
}

// startFakeKubelet assigns the pods addresses that start with subnet, such as "127.1.2".
func startFakeKubelet(t *testing.T, plane *controlPlane, subnet string) *fakeKubelet {
	t.Helper()
	dockerfile, err := os.ReadFile("../Dockerfile")
	require.NoError(t, err)
	tmpfsDirectory, err := os.MkdirTemp("/dev/shm", "lockcell-test-")
	require.NoError(t, err)
	k := &fakeKubelet{
		plane: plane, binary: celltest.GetBinary(t), subnet: subnet, tmpfsDirectory: tmpfsDirectory,
		imageVariables: map[string]string{}, addresses: map[string]string{}, processes: map[string]*podProcess{},
		stoppedPods: map[string]bool{},
	}
	for _, match := range regexp.MustCompile(`(LOCKCELL_\w+)=(\S+)`).FindAllStringSubmatch(string(dockerfile), -1) {
		k.imageVariables[match[1]] = match[2]
	}
	var loop sync.WaitGroup
	loop.Go(func() {
		for clock.Sleep(t.Context(), syncInterval) == nil {
			k.synchronize(t.Context())
		}
	})
	t.Cleanup(func() {
		loop.Wait()
		for name, running := range k.processes {
			running.stop(syscall.SIGKILL)
			if t.Failed() {
				log, _ := os.ReadFile(plane.getPath("pods", name, "log"))
				t.Logf("the log of %s:\n%s", name, celltest.FormatLogTail(string(log)))
			}
		}
		require.NoError(t, os.RemoveAll(tmpfsDirectory))
	})
	return k
}

func (k *fakeKubelet) synchronize(ctx context.Context) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var pods objectList[pod]
	k.lastError = k.plane.request(ctx, http.MethodGet, namespacePath+"/pods", nil, &pods)
	for _, current := range pods.Items {
		k.lastError = errors.Join(k.lastError, k.synchronizePod(ctx, &current))
	}
}

func (k *fakeKubelet) synchronizePod(ctx context.Context, current *pod) error {
	name := current.Metadata.Name
	path, running := namespacePath+"/pods/"+name, k.processes[name]
	switch {
	case current.Spec.NodeName == "" || running != nil && running.isUnreachable:
		return nil
	case current.Metadata.DeletionTimestamp != "":
		if running != nil {
			running.stop(syscall.SIGTERM)
			delete(k.processes, name)
			k.stoppedPods[name] = true
			k.maxStoppedCount = max(k.maxStoppedCount, len(k.stoppedPods))
		}
		options := map[string]any{"gracePeriodSeconds": 0, "preconditions": map[string]any{"uid": current.Metadata.UID}}
		return k.plane.request(ctx, http.MethodDelete, path, options, nil)
	case running == nil:
		return k.startPod(ctx, current)
	case current.Spec.RestartPolicy == "Never":
		<-running.exited
		if running.exitError != nil {
			return fmt.Errorf("pod %s: %w", name, running.exitError)
		}
		return k.setStatus(ctx, name, "Succeeded", false)
	}
	isReady := k.probe(ctx, current, current.Spec.Containers[0].ReadinessProbe.HTTPGet) == nil
	if isReady {
		delete(k.stoppedPods, name)
	}
	if isReady == current.isReady() && current.Status.Phase == "Running" {
		return nil
	}
	return k.setStatus(ctx, name, "Running", isReady)
}

func (k *fakeKubelet) setStatus(ctx context.Context, podName, phase string, isReady bool) error {
	condition := podCondition{Type: "Ready", Status: "False"}
	if isReady {
		condition.Status = "True"
	}
	patch := map[string]any{"status": map[string]any{"phase": phase, "conditions": []podCondition{condition}}}
	return k.plane.request(ctx, http.MethodPatch, namespacePath+"/pods/"+podName+"/status", patch, nil)
}

// getAddress gives a replaced pod the address of its predecessor, which stands for the cluster IP of its Service.
func (k *fakeKubelet) getAddress(podName string) string {
	if k.addresses[podName] == "" {
		k.addresses[podName] = fmt.Sprintf("%s.%d", k.subnet, len(k.addresses)+2)
	}
	return k.addresses[podName]
}

func (k *fakeKubelet) fetchEndpoint(
	ctx context.Context, client *http.Client, target *pod, resource endpoint,
) ([]byte, error) {
	var port string
	for _, declared := range target.Spec.Containers[0].Ports {
		if declared.Name == resource.Port {
			port = strconv.Itoa(declared.ContainerPort)
		}
	}
	if port == "" {
		return nil, fmt.Errorf("pod %s has no port named %q", target.Metadata.Name, resource.Port)
	}
	url := resource.Scheme + "://" + net.JoinHostPort(k.getAddress(target.Metadata.Name), port) + resource.Path
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return fetchBody(client, request)
}

func (k *fakeKubelet) probe(ctx context.Context, target *pod, resource endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := k.fetchEndpoint(ctx, k.plane.client, target, resource)
	return err
}

// listHosts maps the fully qualified names of the Services and of the pods to addresses.
func (k *fakeKubelet) listHosts(ctx context.Context) (map[string]string, error) {
	hosts := map[string]string{}
	for _, address := range k.addresses {
		hosts[strings.ReplaceAll(address, ".", "-")+"."+namespace+".pod.cluster.local"] = address
	}
	var services objectList[service]
	if err := k.plane.request(ctx, http.MethodGet, namespacePath+"/services", nil, &services); err != nil {
		return nil, err
	}
	for _, current := range services.Items {
		var pods objectList[pod]
		path := namespacePath + "/pods?labelSelector=" + formatSelector(current.Spec.Selector)
		if err := k.plane.request(ctx, http.MethodGet, path, nil, &pods); err != nil {
			return nil, err
		}
		if len(pods.Items) != 1 || !current.Spec.PublishNotReadyAddresses {
			return nil, fmt.Errorf("service %s selects %d pods, expected 1 that is published before it is ready",
				current.Metadata.Name, len(pods.Items))
		}
		hosts[current.Metadata.Name+"."+namespace+".svc.cluster.local"] = k.getAddress(pods.Items[0].Metadata.Name)
	}
	return hosts, nil
}

func formatSelector(labels map[string]string) string {
	var terms []string
	for key, value := range labels {
		terms = append(terms, key+"="+value)
	}
	return strings.Join(terms, ",")
}

// expandVariables applies the downward API, and replaces $(NAME) by an earlier variable of the container.
func (k *fakeKubelet) expandVariables(current *pod) map[string]string {
	address, variables := k.getAddress(current.Metadata.Name), maps.Clone(k.imageVariables)
	fields := map[string]string{"metadata.name": current.Metadata.Name, "status.podIP": address}
	var replacements []string
	for _, variable := range current.Spec.Containers[0].Env {
		value := strings.NewReplacer(replacements...).Replace(variable.Value)
		value += fields[variable.ValueFrom.FieldRef.FieldPath]
		variables[variable.Name], replacements = value, append(replacements, "$("+variable.Name+")", value)
	}
	for name, value := range variables {
		if strings.HasPrefix(name, "LOCKCELL_LISTEN_") {
			variables[name] = address + value
		}
	}
	return variables
}

// prepareVolume returns the directory of a volume. Only that of a claim outlasts the pod.
func (k *fakeKubelet) prepareVolume(ctx context.Context, podUID string, source volume) (string, error) {
	directory := k.plane.getPath("volumes", podUID, source.Name)
	switch {
	case source.EmptyDir.Medium == "Memory":
		directory = filepath.Join(k.tmpfsDirectory, podUID, source.Name)
	case source.PersistentVolumeClaim.ClaimName != "":
		directory = k.plane.getPath("claims", source.PersistentVolumeClaim.ClaimName)
	case source.Secret.SecretName != "":
		var content secret
		err := k.plane.request(ctx, http.MethodGet, namespacePath+"/secrets/"+source.Secret.SecretName, nil, &content)
		for key, data := range content.Data {
			err = errors.Join(err, writeFile(filepath.Join(directory, key), string(data)))
		}
		return directory, err
	}
	return directory, os.MkdirAll(directory, 0o700)
}

// writeEnterScript creates the script that runs its arguments in the pod's root directory and environment.
func (k *fakeKubelet) writeEnterScript(ctx context.Context, current *pod, variables map[string]string) error {
	directory := k.plane.getPath("pods", current.Metadata.Name)
	arguments := []string{
		"--die-with-parent", "--unshare-user", "--uid", "65532", "--gid", "65532", "--dev", "/dev",
		"--ro-bind", "/proc", "/proc", "--ro-bind", "/lib", "/lib", "--ro-bind-try", "/lib64", "/lib64",
		"--ro-bind", k.binary, "/usr/local/bin/lockcell", "--clearenv", "--setenv", "PATH", "/usr/local/bin",
		"--ro-bind", directory + "/hosts", "/etc/hosts", "--ro-bind", directory + "/nsswitch", "/etc/nsswitch.conf",
	}
	for name, value := range variables {
		arguments = append(arguments, "--setenv", name, value)
	}
	for _, mount := range current.Spec.Containers[0].VolumeMounts {
		index := slices.IndexFunc(current.Spec.Volumes, func(source volume) bool { return source.Name == mount.Name })
		volumeDirectory, err := k.prepareVolume(ctx, current.Metadata.UID, current.Spec.Volumes[index])
		if err != nil {
			return err
		}
		arguments = append(arguments, "--bind", volumeDirectory, mount.MountPath)
	}
	hosts, err := k.listHosts(ctx)
	if err != nil {
		return err
	}
	var hostsFile strings.Builder
	for name, address := range hosts {
		fmt.Fprintln(&hostsFile, address, name)
	}
	script := "#!/bin/sh\nexec bwrap '" + strings.Join(arguments, "' '") + `' --remount-ro / "$@"`
	return errors.Join(writeFile(directory+"/hosts", hostsFile.String()),
		writeFile(directory+"/nsswitch", "hosts: files\n"), writeFile(directory+"/enter", script))
}

func (k *fakeKubelet) startPod(ctx context.Context, current *pod) error {
	running := &podProcess{pod: *current, variables: k.expandVariables(current), exited: make(chan struct{})}
	if err := k.writeEnterScript(ctx, current, running.variables); err != nil {
		return err
	}
	directory := k.plane.getPath("pods", current.Metadata.Name)
	log, err := os.Create(directory + "/log")
	if err != nil {
		return err
	}
	defer log.Close()
	// bwrap forwards no signal, so it reports the ID of its child on standard output.
	arguments := []string{"-c", `exec sh "$0" --info-fd 3 -- lockcell "$@" 3>&1 >&2`, directory + "/enter"}
	arguments = append(arguments, current.Spec.Containers[0].Args...)
	command := exec.CommandContext(context.WithoutCancel(ctx), "sh", arguments...)
	command.Stderr = log
	information, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	var child struct {
		ID int `json:"child-pid"`
	}
	if err := json.NewDecoder(information).Decode(&child); err != nil {
		return errors.Join(err, command.Wait())
	}
	running.process, err = os.FindProcess(child.ID)
	k.processes[current.Metadata.Name] = running
	go func() {
		running.exitError = command.Wait()
		close(running.exited)
	}()
	return err
}

func (p *podProcess) stop(signal syscall.Signal) {
	_ = p.process.Signal(signal) // The process may have exited.
	<-p.exited
}

// listProcesses returns the running pods whose label app.kubernetes.io/component is one of components, by name.
func (k *fakeKubelet) listProcesses(components ...string) (selected []*podProcess) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(k.processes)) {
		if slices.Contains(components, k.processes[name].pod.Metadata.Labels["app.kubernetes.io/component"]) {
			selected = append(selected, k.processes[name])
		}
	}
	return selected
}

// runLocked runs action between two synchronizations.
func (k *fakeKubelet) runLocked(action func() error) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return action()
}
