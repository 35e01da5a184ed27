{{- if .Values.podMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: tailfold, app.kubernetes.io/instance: {{ .Release.Name | quote }} }
  podMetricsEndpoints: [{ port: metrics }]
{{- end }}
