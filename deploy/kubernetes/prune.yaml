# Prunes the archive every hour. Its credentials may delete, which the replicas' should not.
#
#   kubectl create secret generic prune-env --from-env-file prune.env
#   kubectl create configmap prune --from-file net/network.json --from-literal archive=PLACE
#   sed 's|$IMAGE|IMAGE|' prune.yaml | kubectl apply -f -
apiVersion: batch/v1
kind: CronJob
metadata:
  name: prune
spec:
  schedule: "17 * * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 0 # the next hour's goes on where this one stopped
      template:
        metadata:
          labels: {app.kubernetes.io/name: keelstone-prune}
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            runAsUser: 65532
            seccompProfile: {type: RuntimeDefault}
          containers:
            - name: prune
              image: "$IMAGE"
              args: [archive, prune, --network, /network/network.json, --archive, $(ARCHIVE)]
              env:
                - name: ARCHIVE
                  valueFrom:
                    configMapKeyRef: {name: prune, key: archive}
              envFrom:
                - secretRef: {name: prune-env}
              resources:
                requests: {cpu: 500m}
                limits: {memory: 2Gi}
              securityContext:
                readOnlyRootFilesystem: true
                allowPrivilegeEscalation: false
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: network, mountPath: /network, readOnly: true}
          volumes:
            - name: network
              configMap: {name: prune}
