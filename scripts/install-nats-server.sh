#!/usr/bin/env bash
# Unpacks Debian unstable's nats-server into DIRECTORY and prints the binary's path. Debian 12's
# own version has no `sync_interval`. The system's apt sources and packages are not changed.
set -euo pipefail

directory=$(realpath -m "${1:?usage: install-nats-server.sh DIRECTORY}")
binary=$directory/usr/sbin/nats-server
if [[ ! -x $binary ]]; then
    mkdir -p "$directory"/{lists/partial,cache,sources.d}
    echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]" \
        "http://deb.debian.org/debian unstable main" >"$directory/sources.list"
    options=(
        -o "Dir::Etc::SourceList=$directory/sources.list"
        -o "Dir::Etc::SourceParts=$directory/sources.d"
        -o "Dir::State::Lists=$directory/lists"
        -o "Dir::Cache=$directory/cache"
    )
    apt-get "${options[@]}" update >&2
    (cd "$directory" && apt-get "${options[@]}" download nats-server >&2)
    dpkg-deb --extract "$directory"/nats-server_*.deb "$directory"
    rm -r "$directory"/{lists,cache} "$directory"/nats-server_*.deb
fi
echo "$binary"
