# Static programs for routers, and the package's profile

## The problem

Vehicle routers run OpenWrt on ARM, and have little flash. The goal was a static program of under 12 MB. The release build had 21 MB of code and data.

## Size

Each row is one stripped musl build with fat LTO. Features were added meanwhile, so only neighbouring rows compare.

| Build | Bytes |
| --- | --- |
| Full program, armv7, `opt-level = "s"` with the two core crates at 3 | 16.1 M |
| Full program, aarch64, `"z"` with the core at `"s"` | 13.5 M |
| Full program, x86-64, `"s"` | 17.2 M |
| Without the backend's subcommands | 13.0 M |
| `"z"`, without S3, which `trenza check` had kept alive, and with enrolment | 11.36 M |
| With the event history; without SQLite's extensions, `trace` events and backtraces | 12.13 M |
| Without the parsers of the backend's configurations, and `trenza` at `"z"` | 11.98 M |
| The machine outliner, and tun-rs at `opt-level = 3`: **rejected** | 12.06 M |
| tun-rs without `address-management`, which linked a second netlink stack | 11.81 M; aarch64 10.07 M, armv7 9.88 M |
| With link costs and reloads | 12.01 M |
| `trenza-proto` at `"z"` too | 11.85 M; ARM not built again |

The outliner saved 0.48 MB of code on a somewhat later commit, but added 0.41 MB of unwind tables. `panic = "abort"` would save about 2 MB of those, and was not built:
an internal error in one connection would then end the agent. A compressed executable was not built either, because its code would become anonymous memory.
The CPU cost of `"z"` is not measured. The container has the full program at `opt-level = 3`, since a gateway has no limit on size.

The first version was a second binary with a const generic. A Cargo feature is simpler, and also reaches the configuration's parser.

## What qemu-user found

`IP_BIND_ADDRESS_NO_PORT` is absent there, and its error refused every connection to a service. The option only saves ports, so its error is now ignored.

## OpenWrt

The package declares `Architecture: all` and checks `uname -m`, since one static program serves dozens of OpenWrt's architecture names. The init script ran against a real procd and ubusd,
with stand-ins for the shell functions of `rc.common`: a start, seven kills in a row, a reload and a shutdown. `opkg` has not installed the package. The image was unpacked with umoci, and ran only in a chroot.

## Profile-guided optimization

The lab kills its programs, so they write no profile at exit. Continuous mode (`%c` with relocated counters) solves that, but its files were all "truncated" until value profiling was turned off.
A profile of another checkout silently fails to apply, so the script trains in the same one, and checks that the profile's symbols are in the result.
