# What clients reach. Point the gateway's name in network.json at its address.
apiVersion: v1
kind: Service
metadata:
  name: $NODE-clients
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # keeps clients' addresses, which have limits of their own
  publishNotReadyAddresses: true # a gateway gives proofs while rounds are paused
  selector: {keelstone/node: $NODE}
  ports:
    - {name: https, port: $CLIENT_PORT}
    - {name: datagrams, port: $CLIENT_PORT, protocol: UDP}
