{{- $labels := include "tailfold.labels" (list .Release.Name "agent") -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-agent
spec:
  replicas: {{ .Values.agent.replicas }}
  minReadySeconds: 10
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "9402" }
    spec:
      {{- include "tailfold.pod" (list .Release.Name "agent") | nindent 6 }}
      containers:
        - name: agent
          image: {{ .Values.image | quote }}
          {{- include "tailfold.container" . | nindent 10 }}
          args: [agent, --join, /secret/join.json, --address, "$(POD_IP)@$(HOST_IP)", --metrics-address, "0.0.0.0:9402"]
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: HOST_IP, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
          resources: {{ toJson .Values.agent.resources }}
          ports: [{ name: metrics, containerPort: 9402 }]
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
          volumeMounts: [{ name: secret, mountPath: /secret }, { name: tmp, mountPath: /tmp }]
      volumes:
        - { name: tmp, emptyDir: {} }
        - { name: secret, secret: { secretName: {{ .Release.Name }}-agent } }
