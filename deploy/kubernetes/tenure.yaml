# Set the image and the bucket. The Secret "tenure" holds TENURE_ADMIN_TOKEN, and AWS_*
# credentials unless the service account has a web identity. The Secret "tenure-metrics" holds
# Prometheus's read-only token, under the key "token".
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tenure
spec:
  serviceName: tenure-nodes
  replicas: 3
  # After a mass restart, a recovery needs the other pods' disks, so none may wait for another.
  podManagementPolicy: Parallel
  # One pod at a time. With OnDelete, `tenure restart` takes a zone at a time; see docs/operations/deploying.md#kubernetes.
  updateStrategy: { type: RollingUpdate }
  selector:
    matchLabels: { app: tenure }
  template:
    metadata:
      labels: { app: tenure }
    spec:
      enableServiceLinks: false
      # Longer than the preStop hook plus --shutdown-timeout.
      terminationGracePeriodSeconds: 210
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: tenure }
      # A volume stays in the zone of its first pod. Remove this in a cluster without zone labels.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: tenure }
      # Without a zone, all copies of a log could be in one. Kubernetes copies a node's zone label
      # to its pods from version 1.35 on. Remove this in a cluster without zone labels.
      initContainers:
        - name: check-zone
          image: &image tenure:0.3.0
          command: [sh, -c, 'test -n "$TENURE_ZONE" || { echo "$0" >&2; exit 1; }', 'The pod has no label topology.kubernetes.io/zone; see docs/operations/operations.md#zones-in-kubernetes']
          terminationMessagePolicy: FallbackToLogsOnError
          env:
            - &zone
              name: TENURE_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          securityContext:
            allowPrivilegeEscalation: false
      containers:
        - name: tenure
          image: *image
          envFrom:
            - secretRef: { name: tenure }
          env:
            - { name: TENURE_BUCKET, value: 's3://example-bucket/production' }
            - { name: TENURE_REGION, value: eu-west-1 }
            - name: TENURE_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - *zone
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            # The brackets suit both IPv4 and IPv6.
            - { name: TENURE_ADVERTISE, value: '[$(POD_IP)]:7011' }
            - { name: TENURE_ADMIN_LISTEN, value: '0.0.0.0:7012' }
            # Behind haproxy.yaml or an ingress, so that applications see their clients' addresses:
            # - { name: TENURE_TRUSTED_PROXY, value: THE_CIDR_RANGE_OF_THE_PROXY_PODS }
            - name: TENURE_METRICS_TOKEN
              valueFrom: { secretKeyRef: { name: tenure-metrics, key: token, optional: true } }
          ports:
            - { name: client, containerPort: 7010 }
            - { name: peer, containerPort: 7011 }
            - { name: admin, containerPort: 7012 }
          # The client port also fails this check at the connection limit, which would take full
          # survivors out of the Service and block every rollout.
          readinessProbe:
            httpGet: { path: /ready, port: admin }
            periodSeconds: 2
          # /live does not depend on the bucket, so an outage restarts nothing.
          livenessProbe:
            httpGet: { path: /live, port: admin }
            initialDelaySeconds: 30
            timeoutSeconds: 10
            failureThreshold: 6
          lifecycle:
            # Load balancers get time to stop sending new connections, and the pod that restarted
            # before this one to get its share. Readiness cannot wait, as only ready pods get sockets.
            preStop:
              exec: { command: [sh, -c, 'sleep 5; /opt/tenure/bin/tenure wait --timeout 1m || true'] }
          resources:
            requests: { cpu: '8', memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - { name: data, mountPath: /var/lib/tenure }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 64Gi }
---
apiVersion: v1
kind: Service
metadata:
  name: tenure-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: tenure }
  ports:
    - { name: admin, port: 7012 }
---
apiVersion: v1
kind: Service
metadata:
  name: tenure
spec:
  selector: { app: tenure }
  ports:
    - { name: client, port: 80, targetPort: client }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tenure
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tenure }
