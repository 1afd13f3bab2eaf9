# qlog

Logs and metrics say that a link lost packets, but not which ones, or on which path their data went again. That needs a
record of every packet, from a core that has no I/O, and at no cost to a gateway that does not ask for it.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Schema | qlog 0.3, from version 0.15 of the `qlog` crate. It has no multipath, so `path_id` is an additional field | Version 0.18 writes the `file_schema` header of the newer drafts. The source of qvis lists versions up to `0.3`, and never mentions `file_schema` |
| Writer | Each record is serialized from the crate's event types, and written with one call | The crate's `QlogStreamer` takes a `std::time::Instant`, which virtual time lacks. Its `Event` holds milliseconds as `f32`, whose step is 0.25 ms after an hour |
| Frames of sent packets | Parse the plaintext again, just before it is sealed | A hook in each function that writes a frame: more edits on the hot path, and the trace could differ from the wire |
| Output | A trait in `trenza-proto`; unbuffered files in `trenza` | A buffer loses the last events of a killed process, which are the ones that explain it |
| Size | Stop at a limit for the file, the directory or the number of files | Rotation drops the handshake, and lets any sender of Initial packets evict the traces of real vehicles |

qvis's own JSON-SEQ parser and loader, run under Node.js on both sides' traces of the demo, returned their events with
the right categories. Its diagrams were not checked in a browser.

## Cost

When it is off, a connection holds one null pointer, and each hook tests it.

`QLOGDIR=traces trenza demo --duration-s 6`, in the dev profile on a busy 32-core virtual machine, wrote 36,400 events of
273 bytes on average. Two runs took 3.02 and 2.84 s of user time, against 2.45 and 2.60 s without qlog: about 11 µs for
each event. The difference in system time was below the noise. That suits a vehicle, or a gateway with a few vehicles.
