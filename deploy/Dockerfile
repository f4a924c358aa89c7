# From the repository's root:
#
#   docker build -f deploy/Dockerfile --build-arg VERSION=v1.2.0 -t keelstone .
#   docker run --rm keelstone demo
#   docker run -d --network host --user "$(id -u):$(id -g)" -v "$PWD/gateway-0:/node" keelstone node /node
#
# docs/tasks/kubernetes.md covers read-only folders, memory limits and Kubernetes.
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETOS TARGETARCH VERSION=unreleased
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -o /keelstone \
    -ldflags "-s -w -X keelstone.example/keelstone/internal/sys/release.version=$VERSION" ./cmd/keelstone

# This has public root certificates and a /tmp, and no shell.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /keelstone /usr/local/bin/keelstone
ENTRYPOINT ["/usr/local/bin/keelstone"]
CMD ["--help"]
