{{- range $role, $port := dict "log" 7401 "gateway" 7400 }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := include "tailfold.labels" (list $.Release.Name $role) }}
{{- $values := index $.Values $role }}
{{- $isLog := eq $role "log" }}
{{- $metricsPort := add $port 2000 }}
{{- range $index := until (int $values.replicas) }}
---
# Its cluster IP outlives the pod's address, so no DNS cache delays a reconnection.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-{{ $index }}
spec:
  # A log node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: {{ $name }}-{{ $index }} }
  ports: [{ name: {{ $role }}, port: {{ $port }} }]
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports: [{ name: {{ $role }}, port: {{ $port }} }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $values.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "{{ $metricsPort }}" }
    spec:
      {{- include "tailfold.pod" (list $.Release.Name $role) | nindent 6 }}
      {{- if $isLog }}
      serviceAccountName: {{ $values.serviceAccountName }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      {{- end }}
      initContainers:
        - name: configure
          image: {{ $.Values.image | quote }}
          {{- include "tailfold.container" . | nindent 10 }}
          workingDir: /node
          command:
            - sh
            - -ec
            - |
              tar -xf /secret/nodes.tar --strip-components 1 --exclude data "{{ $role }}-${HOSTNAME##*-}"
              {{- if and $isLog $.Values.bootstrap }}
              [ -d data ] || tar -xf /secret/nodes.tar --strip-components 1 "log-${HOSTNAME##*-}/data"
              {{- end }}
              sed -i -e '1i metrics_address = "0.0.0.0:{{ $metricsPort }}"' -e '/^metrics_address/d' node.toml
              {{- if $values.walStorage }}
              sed -i '1i wal_dir = "/wal/log"' node.toml
              {{- end }}
          volumeMounts:
            - { name: node, mountPath: /node }
            - { name: secret, mountPath: /secret }
      containers:
        - name: {{ $role }}
          image: {{ $.Values.image | quote }}
          {{- include "tailfold.container" . | nindent 10 }}
          args: [{{ $role }}, --config, /node]
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - { name: node, mountPath: /node }
            - { name: tmp, mountPath: /tmp }
            {{- if $values.walStorage }}
            - { name: wal, mountPath: /wal }
            {{- end }}
          {{- if $isLog }}
          envFrom: {{ toJson $values.envFrom }}
          {{- end }}
          ports: [{ name: metrics, containerPort: {{ $metricsPort }} }]
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            # A rollout waits 30 s before it stops the next pod, so that leaderships return and
            # clients find this one. Kubernetes 1.31 ignores minReadySeconds for parallel pods.
            periodSeconds: 5
            successThreshold: 7
      volumes:
        - { name: tmp, emptyDir: {} }
        - { name: secret, secret: { secretName: {{ $name }} } }
  {{- if $isLog }}
  volumeClaimTemplates:
    - {{- include "tailfold.claim" (list "node" $values.storage $values.storageClassName) | nindent 6 }}
    {{- if $values.walStorage }}
    - {{- include "tailfold.claim" (list "wal" $values.walStorage $values.walStorageClassName) | nindent 6 }}
    {{- end }}
  {{- else }}
        - { name: node, emptyDir: {} }
  {{- end }}
{{- end }}
