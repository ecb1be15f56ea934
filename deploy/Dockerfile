# From the repository's root:
#
#   docker build -f deploy/Dockerfile -t ledgerline .
#   docker build -f deploy/Dockerfile -t orders --build-arg BINARY=orders .    # another application
FROM rust:1-bookworm AS build
ARG BINARY=ledgerline
WORKDIR /source
COPY scripts/setup.sh scripts/
RUN scripts/setup.sh --build-only
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/source/target \
    cargo build --release --locked --bin "$BINARY" && cp "target/release/$BINARY" /ledgerline

FROM debian:bookworm-slim
RUN apt-get update && \
    apt-get install -y --no-install-recommends ca-certificates libssl3 libstdc++6 zlib1g && \
    rm -rf /var/lib/apt/lists/* && \
    useradd --uid 10001 --user-group ledgerline && \
    install -d -o ledgerline -g ledgerline /var/lib/ledgerline /var/lib/ledgerline-store
COPY --from=build /ledgerline /usr/local/bin/ledgerline
USER 10001
WORKDIR /var/lib/ledgerline
EXPOSE 7070 7071 7072 7073 9092
ENTRYPOINT ["ledgerline"]
CMD ["--help"]
