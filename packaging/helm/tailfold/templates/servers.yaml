{{- range $role, $port := dict "log" 7401 "gateway" 7400 }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := include "tailfold.labels" (list $.Release.Name $role) }}
{{- $values := index $.Values $role }}
{{- $isLog := eq $role "log" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # A log node becomes ready only after it has reached its peers.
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
          workingDir: /node
          command:
            - sh
            - -ec
            - |
              tar -xf /secret/nodes.tar --strip-components 1 --exclude data "{{ $role }}-${HOSTNAME##*-}"
              {{- if and $isLog $.Values.bootstrap }}
              [ -d data ] || tar -xf /secret/nodes.tar --strip-components 1 "log-${HOSTNAME##*-}/data"
              {{- end }}
              sed -i '/^metrics_address/s/127.0.0.1/0.0.0.0/' node.toml
          volumeMounts:
            - { name: node, mountPath: /node }
            - { name: secret, mountPath: /secret }
      containers:
        - name: {{ $role }}
          image: {{ $.Values.image | quote }}
          args: [{{ $role }}, --config, /node]
          resources: {{ toJson $values.resources }}
          volumeMounts: [{ name: node, mountPath: /node }]
          {{- if $isLog }}
          envFrom: {{ toJson $values.envFrom }}
          ports: [{ name: metrics, containerPort: 9401 }]
          {{- end }}
          readinessProbe:
            httpGet: { path: /readyz, port: {{ ternary "metrics" (print $port ", scheme: HTTPS") $isLog }} }
            # A rollout must wait 30 s for DNS caches before it stops the next pod. Kubernetes 1.31
            # ignores minReadySeconds for parallel pods.
            periodSeconds: 5
            successThreshold: 7
      volumes:
        - { name: secret, secret: { secretName: {{ $name }} } }
  {{- if $isLog }}
  volumeClaimTemplates:
    - metadata:
        name: node
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ $values.storage }} }
  {{- else }}
        - { name: node, emptyDir: {} }
  {{- end }}
{{- end }}
