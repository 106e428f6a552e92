# Checking the deployment files

The files in `deploy/` were checked in parts, without running systemd, Docker or a Kubernetes node.
The [Helm chart](helm-chart.md) has since replaced `kubernetes/`.

| File in `deploy/` | Checked | Not run |
|---|---|---|
| `systemd/` | `systemd-analyze verify`; this page's procedures, with the unit's command, user and environment in five network namespaces | Under systemd itself, and so its sandbox settings |
| `Dockerfile` | Its build command; the binary alone in an empty root directory, as user 65532 | `docker build` and `docker run` |
| `kubernetes/` | Accepted by a real API server with strict field validation and the `restricted` Pod Security Standard | The pods |
| `nginx/` | nginx 1.22 [in front of a cell](../../docs/reference/http-api.md#behind-a-proxy), with TLS to the replicas, and without it under primary kills | |
| `prometheus/` | `promtool` tests of each alert; Prometheus scraping a cell over TLS | |

The checks of `systemd/`, `Dockerfile` and `kubernetes/` precede release `6bbbd85`. The unit and the StatefulSet have since
gained a runtime directory, and the unit `AF_NETLINK`.

`kubernetes/gateways.yaml` and `systemd/gateway.env` are copies of those files with other names, peers and affinity. No API server has
validated that manifest.
