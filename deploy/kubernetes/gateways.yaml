# Gateway-only members of the cell in lockcell.yaml. They need a node each and the Secret lockcell-gateway-tls; see docs/operations.md.
apiVersion: v1
kind: Service
metadata:
  name: lockcell-gateway
spec:
  clusterIP: None
  # Other members dial a pod by its name before it is ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: lockcell-gateway
  ports:
    - {name: client, port: 7401}
    - {name: https, port: 7501}
    - {name: peer, port: 7601}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lockcell-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: lockcell-gateway
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lockcell-gateway
spec:
  serviceName: lockcell-gateway
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app.kubernetes.io/name: lockcell-gateway
  template:
    metadata:
      labels:
        app.kubernetes.io/name: lockcell-gateway
    spec:
      automountServiceAccountToken: false
      # Service links would add LOCKCELL_* variables.
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              # The clients' packets must not share a link with consensus.
              labelSelector:
                matchExpressions:
                  - {key: app.kubernetes.io/name, operator: In, values: [lockcell, lockcell-gateway]}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: lockcell-gateway
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: lockcell
          image: lockcell:local
          env:
            - name: LOCKCELL_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: LOCKCELL_ROLE, value: gateway}
            - name: LOCKCELL_PEERS
              value: >-
                lockcell-0=lockcell-0.lockcell:7601,
                lockcell-1=lockcell-1.lockcell:7601,
                lockcell-2=lockcell-2.lockcell:7601,
                lockcell-3=lockcell-3.lockcell:7601,
                lockcell-4=lockcell-4.lockcell:7601,
                $(LOCKCELL_NAME)=$(LOCKCELL_NAME).lockcell-gateway:7601
            # For client commands under "kubectl exec".
            - name: LOCKCELL_ENDPOINTS
              value: lockcell-0.lockcell:7401,lockcell-1.lockcell:7401,lockcell-2.lockcell:7401,lockcell-3.lockcell:7401,lockcell-4.lockcell:7401
            - {name: LOCKCELL_TLS_CA, value: /etc/lockcell/ca.crt}
            - {name: LOCKCELL_TLS_CERT, value: /etc/lockcell/$(LOCKCELL_NAME).crt}
            - {name: LOCKCELL_TLS_KEY, value: /etc/lockcell/$(LOCKCELL_NAME).key}
            - {name: LOCKCELL_RUNTIME_DIR, value: /run/lockcell}
            - {name: LOCKCELL_LOG_FORMAT, value: json}
          ports:
            - {name: client, containerPort: 7401}
            - {name: https, containerPort: 7501}
            - {name: peer, containerPort: 7601}
          # No CPU limit: throttling pauses the primary for long enough to cause elections.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lockcell}
            - {name: runtime, mountPath: /run/lockcell}
            - {name: tls, mountPath: /etc/lockcell, readOnly: true}
      volumes:
        # The continuity record outlasts a restart of the container, and not the pod.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: tls
          secret: {secretName: lockcell-gateway-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
