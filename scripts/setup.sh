# Sourced by the other scripts: moves to the repository root and installs the build tools.
# shellcheck shell=bash
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
export PATH="$PWD/.venv/bin:$PATH"

# Takes COMMAND:PACKAGE pairs, and installs the Debian package of each command that is absent.
install_packages() {
    local pair packages=() sudo=()
    for pair in "$@"; do
        PATH="$PATH:/usr/sbin" command -v "${pair%:*}" >/dev/null || packages+=("${pair#*:}")
    done
    ((${#packages[@]})) || return 0
    if ! command -v apt-get >/dev/null; then
        echo "error: install the equivalents of these Debian packages: ${packages[*]}" >&2
        return 1
    fi
    echo "Installing ${packages[*]}"
    ((EUID == 0)) || sudo=(sudo)
    "${sudo[@]}" apt-get update -qq
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq --yes --no-install-recommends "${packages[@]}" >/dev/null
}

# Installs the file $1, or requirements-dev.txt, into .venv, unless it is unchanged since the last call.
install_python_packages() {
    local requirements=${1:-requirements-dev.txt}
    cmp -s "$requirements" ".venv/$requirements" && return
    python3 -c 'import ensurepip' 2>/dev/null || install_packages :python3-venv
    python3 -m venv .venv
    .venv/bin/pip install --quiet --disable-pip-version-check -r "$requirements"
    cp "$requirements" .venv/
}

# Provides a toolchain with the source of the standard library and llvm-profdata, from conda-forge or rustup.
install_rust_components() {
    if command -v micromamba >/dev/null; then
        local prefix=$PWD/target/rust-$rust_version
        [[ -d $prefix ]] || micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "rust=$rust_version" "rust-src=$rust_version"
        PATH=$prefix/bin:$PATH
    else
        rustup component add rust-src llvm-tools
    fi
    PATH=$(rustc --print target-libdir)/../bin:$PATH
}

# Whether cargo is at least the workspace's rust-version. Debian's own is older.
has_required_rust() {
    local version
    version=$(cargo --version 2>/dev/null | cut -d' ' -f2) &&
        printf '%s\n' "$rust_version" "$version" | sort --check=quiet --version-sort
}

install_packages cc:build-essential
rust_version=$(sed -n 's/^rust-version = "\(.*\)"$/\1/p' Cargo.toml)
# shellcheck disable=SC2034
version=$(sed -n 's/^version = "\(.*\)"$/\1/p' Cargo.toml)
has_required_rust || PATH="${CARGO_HOME:-$HOME/.cargo}/bin:$PATH"
if ! has_required_rust && command -v rustup >/dev/null; then
    # The user's default toolchain stays as it is.
    export RUSTUP_TOOLCHAIN=$rust_version
    has_required_rust || rustup toolchain install "$rust_version"
elif ! has_required_rust; then
    install_packages curl:curl update-ca-certificates:ca-certificates
    echo "Installing Rust in ~/.cargo and ~/.rustup"
    curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path
fi
