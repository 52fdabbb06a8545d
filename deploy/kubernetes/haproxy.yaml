# Sends each object's clients to one pod of tenure.yaml. First store the configuration:
#   kubectl create configmap tenure-haproxy --from-file=deploy/haproxy/tenure.cfg
# Point a cloud balancer or a gateway, which ends TLS, at the Service "tenure-haproxy".
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tenure-haproxy
spec:
  replicas: 3
  selector:
    matchLabels: { app: tenure-haproxy }
  template:
    metadata:
      labels: { app: tenure-haproxy }
    spec:
      enableServiceLinks: false
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: tenure-haproxy }
      containers:
        - name: haproxy
          image: haproxy:lts
          # Each connection takes two descriptors, and two buffers while it has data in transit.
          command: [haproxy, -db, -n, '50000', -f, /etc/tenure/tenure.cfg]
          env:
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - { name: TENURE_POD_DOMAIN, value: 'tenure-nodes.$(NAMESPACE).svc.cluster.local' }
          ports:
            - { name: client, containerPort: 8080 }
          readinessProbe:
            tcpSocket: { port: client }
            periodSeconds: 2
          resources:
            requests: { cpu: '2', memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - { name: configuration, mountPath: /etc/tenure, readOnly: true }
      volumes:
        - name: configuration
          configMap: { name: tenure-haproxy }
---
apiVersion: v1
kind: Service
metadata:
  name: tenure-haproxy
spec:
  selector: { app: tenure-haproxy }
  ports:
    - { name: client, port: 80, targetPort: client }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tenure-haproxy
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tenure-haproxy }
