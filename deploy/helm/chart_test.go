// Package helm_test installs the chart on a real control plane of Kubernetes, and runs its containers as processes.
package helm_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	release      = "cell"
	voterCount   = 5
	gatewayCount = 6
)

var installedValues = []string{
	"--set=zones={a,b,c},gateways.enabled=true,backup.claimName=backups,monitoring.enabled=true",
	"--set=voters.coreCount=3,voters.memoryMiB=1000,gateways.coreCount=1,gateways.memoryMiB=500",
	"--set-file=monitoring.alertRules=../prometheus/alerts.yml",
}

func TestInvalidValuesAreRefused(t *testing.T) {
	helm := celltest.FindProgram(t, "helm")
	for values, expected := range map[string]string{
		"voters.count=4":        "/voters/count",
		"voters.cpu=2":          "'cpu' not allowed",
		"voters.coreCount=500m": "/voters/coreCount",
		"zones={a,a}":           "/zones",
		"gateways.minCount=17":  "gateways.minCount is 17, expected at most gateways.maxCount, 16",
		"gateways.maxCount=201": "expected at most 200 in total",
		"standbyOf=a:7601":      "/standbyOf",
		"standbyOf=a=a:7601":    "standbyOf excludes gateways.enabled",
		"gateways.enabled=false,standbyOf=cell-voter-1=a:7601": "standbyOf lists cell-voter-1",
		"backup.schedules[0].name=../up":                       "/backup/schedules/0/name",
	} {
		_, err := tryProgram(t, "", helm, "template", release, "lockcell", "--set=gateways.enabled=true,"+values)
		require.ErrorContains(t, err, expected)
	}
	_, err := tryProgram(t, "", helm, "template", strings.Repeat("a", 31), "lockcell")
	require.ErrorContains(t, err, "the release name is")
}

// cluster has an installed release.
type cluster struct {
	plane   *controlPlane
	kubelet *fakeKubelet
}

// The subtests share one cell, and the last ones change it.
func TestChart(t *testing.T) {
	// The ports are fixed, so each test process has its own addresses.
	subnet := fmt.Sprintf("127.%d.%d", 1+os.Getpid()/256%254, os.Getpid()%256)
	plane := startControlPlane(t, subnet+".1")
	c := &cluster{plane: plane, kubelet: startFakeKubelet(t, plane, subnet)}
	createPrerequisites(t)
	t.Run("APIServerAcceptsEachSetOfValues", testValueSets)

	runHelm(t, "install")
	runProgram(t, "lockcell", "cert", "create-ca")
	runProgram(t, "./issue-certificates.sh", namespace, release)
	c.waitForPods(t, "voter", voterCount, func(current *pod) bool { return current.Status.Phase == "Running" })
	c.runInVoter(t, "init")
	c.waitUntilReady(t)

	t.Run("EachPodMountsOnlyItsOwnKey", c.testKeys)
	t.Run("MembersKnowTheZonesOfTheirNodes", c.testZones)
	t.Run("AdvertisedNamesWorkInAnotherNamespace", c.testAdvertisedNames)
	t.Run("EveryMemberIsScrapedAndHasItsRuntimeLimits", c.testScrapes)
	t.Run("OnlyTheDisruptionBudgetPermitsAnEviction", c.testInvoluntaryEvictions)
	t.Run("BackupJobSavesAFile", c.testBackup)
	t.Run("RolloutWaitsForALostZoneAndThenCompletes", c.testRollout)
	t.Run("SecondReleaseFollowsTheCellAndReplacesIt", c.testStandbyRelease)
}

// createPrerequisites creates what a user's cluster has: a restricted namespace, three zones of two nodes, volumes,
// and the kinds of the Prometheus Operator, here without their schemas. Some gateways must share a voter's node.
func createPrerequisites(t *testing.T) {
	t.Helper()
	objects := []string{`{apiVersion: v1, kind: Namespace, metadata: {name: ` + namespace + `, labels: {
		pod-security.kubernetes.io/enforce: restricted, pod-security.kubernetes.io/warn: restricted}}}`,
		`{apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: backups, namespace: ` + namespace + `},
		spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}}`}
	for index := range 6 {
		objects = append(objects, fmt.Sprintf(`{apiVersion: v1, kind: Node, metadata: {name: %[1]c-%[2]d,
			labels: {topology.kubernetes.io/zone: %[1]c, kubernetes.io/hostname: %[1]c-%[2]d}},
			status: {capacity: {cpu: 16, memory: 64Gi, ephemeral-storage: 1Ti, pods: 10}}}`, 'a'+index%3, index))
	}
	for index := range 1 + voterCount + standbyCount {
		objects = append(objects, fmt.Sprintf(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: volume-%d},
			spec: {accessModes: [ReadWriteOnce], capacity: {storage: 100Gi}, hostPath: {path: /unused}}}`, index))
	}
	for _, kind := range []string{"PodMonitor", "PrometheusRule"} {
		objects = append(objects, fmt.Sprintf(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition,
			metadata: {name: %[1]ss.monitoring.coreos.com}, spec: {group: monitoring.coreos.com, scope: Namespaced,
			names: {plural: %[1]ss, kind: %[2]s}, versions: [{name: v1, served: true, storage: true,
			schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}`,
			strings.ToLower(kind), kind))
	}
	applyManifest(t, "---\n"+strings.ReplaceAll(strings.Join(objects, "\n---\n"), "\t", " "))
	celltest.WaitUntil(t, func() error {
		_, err := tryProgram(t, "", "kubectl", "get", "podmonitors,prometheusrules")
		return err
	})
}

func runHelm(t *testing.T, command string, flags ...string) {
	t.Helper()
	arguments := []string{command, release, "lockcell", "--namespace=" + namespace}
	runProgram(t, "helm", slices.Concat(arguments, installedValues, flags)...)
}

func testValueSets(t *testing.T) {
	runProgram(t, "helm", "lint", "--strict", "lockcell")
	for _, flags := range [][]string{nil, installedValues, {"--values=testdata/values.yaml"}} {
		arguments := []string{"template", strings.Repeat("a", 30), "lockcell", "--namespace=" + namespace}
		applyManifest(t, runProgram(t, "helm", append(arguments, flags...)...),
			"--namespace="+namespace, "--dry-run=server", "--validate=strict", "--warnings-as-errors")
	}
}

func (c *cluster) listPods(t *testing.T, selector string) []pod {
	t.Helper()
	var pods objectList[pod]
	path := namespacePath + "/pods?labelSelector=" + url.QueryEscape(selector)
	require.NoError(t, c.plane.request(t.Context(), http.MethodGet, path, nil, &pods))
	return pods.Items
}

func (c *cluster) waitForPods(t *testing.T, component string, expectedCount int, matches func(*pod) bool) {
	t.Helper()
	c.waitForSelectedPods(t, "app.kubernetes.io/component="+component, expectedCount, matches)
}

func (c *cluster) waitForSelectedPods(t *testing.T, selector string, expectedCount int, matches func(*pod) bool) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		pods := c.listPods(t, selector)
		count := len(slices.DeleteFunc(pods, func(current pod) bool { return !matches(&current) }))
		if count == expectedCount {
			return nil
		}
		return errors.Join(fmt.Errorf("%d pods with %s match, expected %d", count, selector, expectedCount),
			c.kubelet.runLocked(func() error { return c.kubelet.lastError }))
	})
}

func (c *cluster) waitUntilReady(t *testing.T) {
	t.Helper()
	c.waitForPods(t, "voter", voterCount, (*pod).isReady)
	c.waitForPods(t, "gateway", gatewayCount, (*pod).isReady)
}

// runInVoter runs a lockcell command in the only voter of zone c.
func (c *cluster) runInVoter(t *testing.T, arguments ...string) string {
	t.Helper()
	command := []string{"exec", "--namespace", namespace, release + "-voter-2-0", "--", "lockcell"}
	return runProgram(t, "kubectl", append(command, arguments...)...)
}

func (c *cluster) readSecret(t *testing.T, name string) map[string][]byte {
	t.Helper()
	var content secret
	require.NoError(t, c.plane.request(t.Context(), http.MethodGet, namespacePath+"/secrets/"+name, nil, &content))
	return content.Data
}

func (c *cluster) testKeys(t *testing.T) {
	for _, member := range c.kubelet.listProcesses("voter", "gateway") {
		for _, mount := range member.pod.Spec.Containers[0].VolumeMounts {
			require.Empty(t, mount.SubPath+mount.SubPathExpr, "such a mount gets no renewed certificate")
		}
		var subjects []string
		for _, source := range member.pod.Spec.Volumes {
			if source.Secret.SecretName == "" {
				continue
			}
			files := c.readSecret(t, source.Secret.SecretName)
			require.Equal(t, []string{"ca.crt", "tls.crt", "tls.key"}, slices.Sorted(maps.Keys(files)))
			pair, err := tls.X509KeyPair(files["tls.crt"], files["tls.key"])
			require.NoError(t, err)
			subjects = append(subjects, pair.Leaf.Subject.OrganizationalUnit[0]+" "+pair.Leaf.Subject.CommonName)
		}
		expected := "lockcell-replica " + member.variables["LOCKCELL_NAME"]
		if member.variables["LOCKCELL_ROLE"] == "gateway" {
			expected = "lockcell-gateway " + release + "-gateways"
		}
		require.Equal(t, []string{expected}, subjects)
	}
}

type listedMember struct {
	Name, Zone  string
	HTTPAddress string `json:"http_address"`
}

// waitForMembers returns the members once all have advertised their addresses.
func (c *cluster) waitForMembers(t *testing.T) []listedMember {
	t.Helper()
	var list struct{ Members []listedMember }
	celltest.WaitUntil(t, func() error {
		require.NoError(t, json.Unmarshal([]byte(c.runInVoter(t, "member", "list", "--json")), &list))
		list.Members = slices.DeleteFunc(list.Members, func(m listedMember) bool { return m.HTTPAddress == "" })
		if len(list.Members) != voterCount+gatewayCount {
			return fmt.Errorf("only these members have addresses: %v", list.Members)
		}
		return nil
	})
	return list.Members
}

func (c *cluster) testZones(t *testing.T) {
	expectedZones, actualZones := map[string]string{}, map[string]string{}
	for _, member := range c.kubelet.listProcesses("voter", "gateway") {
		expectedZones[member.variables["LOCKCELL_NAME"]] = member.pod.Spec.NodeName[:1]
	}
	for _, member := range c.waitForMembers(t) {
		actualZones[member.Name] = member.Zone
	}
	require.Equal(t, expectedZones, actualZones)
	var voterZones string
	for _, voter := range c.kubelet.listProcesses("voter") {
		voterZones += voter.pod.Spec.NodeName[:1]
		for _, other := range c.kubelet.listProcesses("voter") {
			require.Equal(t, other == voter, other.pod.Spec.NodeName == voter.pod.Spec.NodeName)
		}
	}
	require.Equal(t, "abcab", voterZones)
}

// newTLSConfig reads the files of a client from Secrets.
func (c *cluster) newTLSConfig(t *testing.T, ca, certificate, key secretKey) *tls.Config {
	t.Helper()
	pair, err := tls.X509KeyPair(c.readSecret(t, certificate.Name)[certificate.Key], c.readSecret(t, key.Name)[key.Key])
	require.NoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	require.True(t, config.RootCAs.AppendCertsFromPEM(c.readSecret(t, ca.Name)[ca.Key]))
	return config
}

// An HTTP client compares each advertised host with the member's certificate.
func (c *cluster) testAdvertisedNames(t *testing.T) {
	var hosts map[string]string
	require.NoError(t, c.kubelet.runLocked(func() (err error) {
		hosts, err = c.kubelet.listHosts(t.Context())
		return err
	}))
	const secretName = release + "-prometheus"
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: c.newTLSConfig(t,
			secretKey{secretName, "ca.crt"}, secretKey{secretName, "tls.crt"}, secretKey{secretName, "tls.key"}),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			host, port, _ := net.SplitHostPort(address)
			if hosts[host] == "" {
				return nil, fmt.Errorf("%q is no fully qualified name of the cluster", host)
			}
			return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(hosts[host], port))
		},
	}}
	for _, member := range c.waitForMembers(t) {
		discoveryURL := "https://" + member.HTTPAddress + "/v1/discovery"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, discoveryURL, nil)
		require.NoError(t, err)
		body, err := fetchBody(client, request)
		require.NoError(t, err)
		var answering listedMember
		require.NoError(t, json.Unmarshal(body, &answering))
		require.Equal(t, member.Name, answering.Name)
	}
}

func (c *cluster) testScrapes(t *testing.T) {
	var monitor podMonitor
	path := "/apis/monitoring.coreos.com/v1/namespaces/" + namespace + "/podmonitors/" + release
	require.NoError(t, c.plane.request(t.Context(), http.MethodGet, path, nil, &monitor))
	selector := formatSelector(monitor.Spec.Selector.MatchLabels)
	for _, term := range monitor.Spec.Selector.MatchExpressions {
		selector += fmt.Sprintf(",%s %s (%s)", term.Key, strings.ToLower(term.Operator), strings.Join(term.Values, ","))
	}
	targets, scrape := c.listPods(t, selector), monitor.Spec.PodMetricsEndpoints[0]
	require.Equal(t, voterCount+gatewayCount, len(targets), "the number of scraped pods")
	config := c.newTLSConfig(t, scrape.TLSConfig.CA.Secret, scrape.TLSConfig.Cert.Secret, scrape.TLSConfig.KeySecret)
	config.ServerName = scrape.TLSConfig.ServerName
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	expectedLines := map[string][]string{
		"voter":   {"go_sched_gomaxprocs_threads 3", fmt.Sprint("go_gc_gomemlimit_bytes ", float64(800<<20))},
		"gateway": {"go_sched_gomaxprocs_threads 1", fmt.Sprint("go_gc_gomemlimit_bytes ", float64(400<<20))},
	}
	for _, target := range targets {
		c.kubelet.mutex.Lock()
		metricsEndpoint := endpoint{Scheme: scrape.Scheme, Port: scrape.Port, Path: "/metrics"}
		metrics, scrapeError := c.kubelet.fetchEndpoint(t.Context(), client, &target, metricsEndpoint)
		livenessEndpoint := target.Spec.Containers[0].LivenessProbe.HTTPGet
		_, probeError := c.kubelet.fetchEndpoint(t.Context(), c.plane.client, &target, livenessEndpoint)
		c.kubelet.mutex.Unlock()
		require.NoError(t, errors.Join(scrapeError, probeError))
		runtimeLines := slices.DeleteFunc(strings.Split(string(metrics), "\n"), func(line string) bool {
			return !strings.HasPrefix(line, "go_sched_gomaxprocs") && !strings.HasPrefix(line, "go_gc_gomemlimit")
		})
		require.ElementsMatch(t, expectedLines[target.Metadata.Labels["app.kubernetes.io/component"]], runtimeLines)
	}
}

// By default the API server limits both tolerations to 300 s, and gives a pod the priority 0.
func (c *cluster) testInvoluntaryEvictions(t *testing.T) {
	for _, voter := range c.kubelet.listProcesses("voter") {
		require.Equal(t, 1_000_000_000, voter.pod.Spec.Priority)
		require.Len(t, voter.pod.Spec.Tolerations, 2)
		for _, toleration := range voter.pod.Spec.Tolerations {
			require.Nil(t, toleration.TolerationSeconds, toleration.Key)
		}
	}
}

func (c *cluster) testBackup(t *testing.T) {
	runProgram(t, "kubectl", "create", "job", "backup", "--namespace="+namespace,
		"--from=cronjob/"+release+"-backup-mon")
	c.waitForPods(t, "backup", 1, func(current *pod) bool { return current.Status.Phase == "Succeeded" })
	runProgram(t, "lockcell", "backup", "verify", c.plane.getPath("claims", "backups", "mon.backup"))
}

// listVoterUIDs omits the pods that are being deleted.
func (c *cluster) listVoterUIDs(t *testing.T) (uids []string) {
	t.Helper()
	for _, voter := range c.listPods(t, "app.kubernetes.io/component=voter") {
		if voter.Metadata.DeletionTimestamp == "" {
			uids = append(uids, voter.Metadata.UID)
		}
	}
	return uids
}

// waitForControllers returns once the controllers have seen the latest templates and expectedReadyCount ready voters.
func (c *cluster) waitForControllers(t *testing.T, expectedReadyCount int) {
	t.Helper()
	flags := []string{
		"wait", "--namespace=" + namespace, "--timeout=10m", "--selector=app.kubernetes.io/component=voter",
	}
	runProgram(t, "kubectl", append(flags, "statefulsets", "--for=jsonpath={.status.observedGeneration}=2")...)
	runProgram(t, "kubectl", append(flags, "poddisruptionbudgets",
		fmt.Sprint("--for=jsonpath={.status.currentHealthy}=", expectedReadyCount))...)
}

// The loss of zone b leaves a bare majority. A replaced pod would have an unverified disk, and the cell would stop.
func (c *cluster) testRollout(t *testing.T) {
	voters, originalUIDs := c.kubelet.listProcesses("voter"), c.listVoterUIDs(t)
	forEachLostVoter := func(action func(voter *podProcess) error) {
		err := c.kubelet.runLocked(func() error { return errors.Join(action(voters[1]), action(voters[4])) })
		require.NoError(t, err)
	}
	requireRefusedRollout := func() {
		_, err := tryProgram(t, "", "env", "TIMEOUT_SECONDS=0", "./roll-voters.sh", namespace, release)
		require.Equal(t, originalUIDs, c.listVoterUIDs(t))
		require.ErrorContains(t, err, "evict_outdated_pod")
	}
	forEachLostVoter(func(voter *podProcess) error {
		voter.isUnreachable = true
		voter.stop(syscall.SIGKILL)
		return c.kubelet.setStatus(t.Context(), voter.pod.Metadata.Name, "Running", true)
	})
	runHelm(t, "upgrade", "--set=voters.coreCount=2")

	// Kubernetes has not noticed the loss yet.
	c.waitForControllers(t, voterCount)
	requireRefusedRollout()

	forEachLostVoter(func(voter *podProcess) error {
		return c.kubelet.setStatus(t.Context(), voter.pod.Metadata.Name, "Running", false)
	})
	c.waitForControllers(t, voterCount-2)
	requireRefusedRollout()
	name := voters[0].pod.Metadata.Name
	eviction := map[string]any{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": map[string]any{"name": name}}
	err := c.plane.request(t.Context(), http.MethodPost, namespacePath+"/pods/"+name+"/eviction", eviction, nil)
	require.ErrorContains(t, err, "disruption budget", "the drain of a node makes this request")
	c.runInVoter(t, "put", "/written-without-zone-b")

	forEachLostVoter(func(voter *podProcess) error {
		delete(c.kubelet.processes, voter.pod.Metadata.Name) // The kubelet starts the container again.
		return nil
	})
	c.waitUntilReady(t)
	runProgram(t, "./roll-voters.sh", namespace, release)
	c.kubelet.mutex.Lock()
	maxStoppedCount := c.kubelet.maxStoppedCount
	c.kubelet.mutex.Unlock()
	require.Equal(t, 1, maxStoppedCount)
	for _, voter := range c.kubelet.listProcesses("voter") {
		require.Equal(t, "2", voter.variables["GOMAXPROCS"])
	}
	c.waitUntilReady(t)
	c.runInVoter(t, "stat", "/written-without-zone-b")
}
