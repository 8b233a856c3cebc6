# Use: docs/install.md.
FROM --platform=$BUILDPLATFORM golang:1.26.12 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath \
      -ldflags "-s -w -X $(go list -m)/internal/base/version.release=$VERSION" -o /colonnade ./cmd/colonnade \
 && mkdir /data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /colonnade /colonnade
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
ENV COLONNADE_DATA_DIR=/data TMPDIR=/data
VOLUME /data
EXPOSE 7594/udp
HEALTHCHECK --start-period=1m CMD ["/colonnade", "status", "--check"]
ENTRYPOINT ["/colonnade"]
CMD ["node"]
