# The defaults of ingress-nginx log tokens and repeat writes

**Found by** a reading of the code and the docs, by a model.

**Symptom.** By its defaults, the controller logs `?token=`, and resends PUT and DELETE. This was not reproduced.

**Cause.** The project supplied no Ingress.

**Fix.** `deploy/kubernetes/ingress-nginx.yaml` turns off retries and the access log. The error log is a setting of the
controller, which the file names.

**Test.** None. A Kubernetes 1.34 API server accepts the file. No controller has run it, and the Envoy settings remain untested.
