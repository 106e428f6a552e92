# Build from the root of the repository: docker build --file deploy/Dockerfile --tag lockcell:local .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY drills drills
COPY internal internal
ARG VERSION=
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/rookline/lockcell/internal/base/version.release=${VERSION}" \
      -o /output/lockcell ./cmd/lockcell \
    && mkdir /output/volume

FROM scratch
COPY --from=build /output/lockcell /usr/local/bin/lockcell
COPY --from=build --chown=65532:65532 /output/volume /var/lib/lockcell
USER 65532:65532
ENV LOCKCELL_DATA_DIR=/var/lib/lockcell/data \
    LOCKCELL_LISTEN_CLIENT=:7401 \
    LOCKCELL_LISTEN_HTTP=:7501 \
    LOCKCELL_LISTEN_PEER=:7601
VOLUME /var/lib/lockcell
EXPOSE 7401 7501 7601
ENTRYPOINT ["/usr/local/bin/lockcell"]
CMD ["serve"]
