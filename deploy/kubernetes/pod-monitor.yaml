# Scrapes the nodes with the Prometheus Operator, under the job name that the alerts expect.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: tenure
spec:
  selector:
    matchLabels: { app: tenure }
  jobLabel: app
  podMetricsEndpoints:
    - port: admin
      interval: 15s
      authorization:
        credentials: { name: tenure-metrics, key: token }
