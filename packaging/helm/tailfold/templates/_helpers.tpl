{{/* The argument of the first two templates is a list of the release name and the role. */}}
{{- define "tailfold.labels" -}}
{{ dict "app.kubernetes.io/name" "tailfold" "app.kubernetes.io/instance" (first .) "app.kubernetes.io/component" (last .) | toJson }}
{{- end }}

{{- define "tailfold.pod" -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: topology.kubernetes.io/zone
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{ include "tailfold.labels" . }}
{{- end }}

{{- define "tailfold.container" -}}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
{{- end }}

{{/* The argument is a list of the name, the size and the storage class. */}}
{{- define "tailfold.claim" -}}
metadata:
  name: {{ first . }}
spec:
  accessModes: [ReadWriteOnce]
  {{- with last . }}
  storageClassName: {{ . }}
  {{- end }}
  resources:
    requests: { storage: {{ index . 1 }} }
{{- end }}
