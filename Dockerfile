FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

FROM debian:bookworm-slim
# An HTTPS archive needs the public certificate authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
# Local times in audit queries need the time zone database.
COPY --from=build /usr/share/zoneinfo /usr/share/zoneinfo
COPY --from=build /source/target/release/tailfold /usr/local/bin/
USER 10001:10001
EXPOSE 7400 7401 7402
# As process 1, a log node proves its disk at a clean stop.
ENTRYPOINT ["tailfold"]
