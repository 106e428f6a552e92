package helm_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

// controlPlane is etcd, an API server, a controller manager and a scheduler on loopback. It has no kubelet.
type controlPlane struct {
	directory, url, token string
	client                *http.Client
}

// kubectlWrapper passes "kubectl exec --namespace NAMESPACE POD -- COMMAND" to the script of the pod, because the API
// server would need a real kubelet for it.
const kubectlWrapper = `#!/bin/sh
if [ "$1" = exec ]; then pod=$4; shift 4; exec sh '%s/pods/'"$pod/enter" "$@"; fi
exec '%s' "$@"
`

const kubeconfig = `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
  "clusters": [{"name": "test", "cluster": {"server": %q, "insecure-skip-tls-verify": true}}],
  "users": [{"name": "test", "user": {"token": %q}}],
  "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`

// startControlPlane also sets the environment in which helm, kubectl and lockcell use it.
func startControlPlane(t *testing.T, loopbackAddress string) *controlPlane {
	t.Helper()
	const programNames = "helm openssl bwrap etcd kube-apiserver kube-controller-manager kube-scheduler"
	for name := range strings.FieldsSeq(programNames) {
		celltest.FindProgram(t, name)
	}
	plane := &controlPlane{
		directory: t.TempDir(), url: "https://" + net.JoinHostPort(loopbackAddress, "6443"), token: rand.Text(),
		// Like a kubelet's probes, the client verifies no certificate.
		client: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}},
	}
	wrapper := fmt.Sprintf(kubectlWrapper, plane.directory, celltest.FindProgram(t, "kubectl"))
	configPath := plane.getPath("kubeconfig")
	require.NoError(t, errors.Join(
		writeFile(plane.getPath("bin/kubectl"), wrapper),
		writeFile(configPath, fmt.Sprintf(kubeconfig, plane.url, plane.token)),
		writeFile(plane.getPath("tokens.csv"), plane.token+",test,test,system:masters\n"),
		os.Symlink(celltest.GetBinary(t), plane.getPath("bin/lockcell"))))
	t.Setenv("PATH", plane.getPath("bin")+":"+os.Getenv("PATH"))
	t.Setenv("KUBECONFIG", configPath)
	t.Setenv("KUBECACHEDIR", plane.getPath("cache"))
	t.Setenv("LOCKCELL_CA_DIR", plane.getPath("certs"))

	keyPath, etcdURL := plane.getPath("service-accounts.key"), "http://"+net.JoinHostPort(loopbackAddress, "2379")
	runProgram(t, "openssl", "ecparam", "-name", "prime256v1", "-genkey", "-noout", "-out", keyPath)
	plane.startDaemon(t, "etcd", "--data-dir="+plane.getPath("etcd"), "--listen-client-urls="+etcdURL,
		"--advertise-client-urls="+etcdURL, "--listen-peer-urls=http://"+net.JoinHostPort(loopbackAddress, "2380"))
	plane.startDaemon(t, "kube-apiserver", "--etcd-servers="+etcdURL, "--cert-dir="+plane.getPath("apiserver"),
		"--bind-address="+loopbackAddress, "--advertise-address="+loopbackAddress, "--endpoint-reconciler-type=none",
		"--token-auth-file="+plane.getPath("tokens.csv"), "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=test", "--service-account-key-file="+keyPath,
		"--service-account-signing-key-file="+keyPath, "--disable-admission-plugins=TaintNodesByCondition")
	celltest.WaitUntil(t, func() error { return plane.request(t.Context(), http.MethodGet, "/readyz", nil, nil) })
	commonArguments := []string{"--kubeconfig=" + configPath, "--leader-elect=false", "--secure-port=0"}
	plane.startDaemon(t, "kube-scheduler", commonArguments...)
	plane.startDaemon(t, "kube-controller-manager", append(commonArguments, "--pvclaimbinder-sync-period=1s",
		"--horizontal-pod-autoscaler-sync-period=1s", "--controllers=serviceaccount,statefulset,deployment,replicaset,"+
			"horizontalpodautoscaling,disruption,job,persistentvolume-binder")...)
	return plane
}

func (p *controlPlane) getPath(elements ...string) string {
	return filepath.Join(p.directory, filepath.Join(elements...))
}

func (p *controlPlane) startDaemon(t *testing.T, name string, arguments ...string) {
	t.Helper()
	var log bytes.Buffer
	command := exec.CommandContext(context.WithoutCancel(t.Context()), name, arguments...)
	command.Stderr, command.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports the signal.
		if t.Failed() {
			t.Logf("the log of %s:\n%s", name, celltest.FormatLogTail(log.String()))
		}
	})
}

// request sends body as JSON, or as a merge patch. It decodes the response into result, unless that is nil.
func (p *controlPlane) request(ctx context.Context, method, path string, body, result any) error {
	var encodedBody bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encodedBody).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, p.url+path, &encodedBody)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+p.token)
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	content, err := fetchBody(p.client, request)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(content, result)
}

// fetchBody returns an error unless the response has a successful status.
func fetchBody(client *http.Client, request *http.Request) ([]byte, error) {
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %s", request.Method, request.URL, response.Status, body)
	}
	return body, err
}

// writeFile creates the parent directories, and an executable file.
func writeFile(path, content string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(content), 0o700)
}

// tryProgram returns the standard output. The error includes the standard error.
func tryProgram(t *testing.T, input, name string, arguments ...string) (string, error) {
	t.Helper()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(celltest.NewContext(t), name, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %q: %w: %s%s", name, arguments, err, output, &errorOutput)
	}
	return string(output), err
}

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := tryProgram(t, "", name, arguments...)
	require.NoError(t, err)
	return output
}

func applyManifest(t *testing.T, manifest string, flags ...string) {
	t.Helper()
	arguments := append([]string{"apply", "--server-side", "--filename=-"}, flags...)
	_, err := tryProgram(t, manifest, "kubectl", arguments...)
	require.NoError(t, err)
}
