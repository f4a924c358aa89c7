# One node. manifests.sh fills in each $NAME from the node's folder.
apiVersion: v1
kind: Service
metadata:
  name: $NODE
spec:
  clusterIP: None
  publishNotReadyAddresses: true # a node becomes ready only once its peers reach it
  selector: {keelstone/node: $NODE}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: $NODE
spec:
  replicas: 1 # never more: each node has its own key
  serviceName: $NODE
  podManagementPolicy: Parallel
  selector:
    matchLabels: {keelstone/node: $NODE}
  template:
    metadata:
      labels: {app.kubernetes.io/name: keelstone, keelstone/node: $NODE, keelstone/group: $GROUP, keelstone/budget: $BUDGET}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {keelstone/group: $GROUP}
          preferredDuringSchedulingIgnoredDuringExecution: # keeps different seats' checkers apart
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {keelstone/budget: $BUDGET}
      containers:
        - name: node
          image: "$IMAGE"
          args: [node, /node, --memory-cap, $MEMORY]
          envFrom:
            - secretRef: {name: $ROLE-env, optional: true}
          ports:
            - {name: peers, containerPort: $PEER_PORT}
            - {name: admin, containerPort: $ADMIN_PORT}
          startupProbe:
            httpGet: {path: /livez, port: admin}
            timeoutSeconds: 3
            periodSeconds: 5
            failureThreshold: 720 # an hour, for a replica to open its store
          livenessProbe:
            httpGet: {path: /livez, port: admin}
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            timeoutSeconds: 3
            periodSeconds: 2
          resources:
            requests: {cpu: "$CPU"}
            limits: {memory: $MEMORY}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: folder, mountPath: /node, readOnly: true}
            - {name: data, mountPath: /node/data}
      volumes:
        - name: folder
          secret: {secretName: $NODE, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: $DISK}
---
# Lets a drain take one certifier or checker, one gateway and one replica of each shard at a time.
# Unready pods are not exempt: while rounds are paused, every replica and gateway is unready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: $BUDGET
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {keelstone/budget: $BUDGET}
