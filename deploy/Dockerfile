# From the repository's root: docker build --file deploy/Dockerfile --build-arg VERSION=1.2.3 --tag tenure:1.2.3 .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
COPY clients clients
ARG TARGETARCH
ARG VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags "-X main.version=$VERSION" -o image/usr/local/bin/tenure ./cmd/tenure
RUN mkdir data

FROM scratch
COPY --from=build /source/image /
# Gateways fetch the keys of identity providers over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /source/data /var/lib/tenure
ENV PATH=/usr/local/bin
USER 65532:65532
WORKDIR /var/lib/tenure
ENTRYPOINT ["tenure"]
