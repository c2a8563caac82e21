# Every job calls the commands of CONTRIBUTING.md, so a failure here can be repeated on any Debian machine.
name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    # New advisories appear without any commit.
    - cron: "17 3 * * 1"

permissions:
  contents: read

env:
  CARGO_INCREMENTAL: "0"
  # The `rust-version` of Cargo.toml. A newer clippy could fail a commit that has not changed.
  RUSTUP_TOOLCHAIN: 1.95.0

jobs:
  # Shows that `cargo test` needs neither root nor packages, on both architectures.
  quick:
    strategy:
      matrix:
        runner: [ubuntu-24.04, ubuntu-24.04-arm]
    runs-on: ${{ matrix.runner }}
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install "$RUSTUP_TOOLCHAIN" --profile minimal
      - run: cargo test --locked

  debian:
    name: ${{ matrix.command }}
    strategy:
      fail-fast: false
      matrix:
        command: [.ci/run, cargo xtask deny, cargo xtask deb]
    runs-on: ubuntu-24.04
    timeout-minutes: 90
    container:
      image: rust:1.95.0-bookworm
      # The tests' daemons need a parent that reaps them, and no test may be skipped for lack of namespaces, FUSE or
      # loop devices. The host's /dev shows the loop devices that are made during the run.
      options: --init --privileged --volume /dev:/dev
    steps:
      - uses: actions/checkout@v4
        with:
          # The tests of upgrades build earlier releases from the history.
          fetch-depth: 0
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: ${{ matrix.command }}
