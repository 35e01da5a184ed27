# Guard pages against slab memory

One process must hold 40,000 instances, and a machine 400,000. Figures are from a 32-vCPU AMD EPYC that other builds
were using (load 30 to 65); counts and sizes are exact, and times varied by up to 1.7×.

## Guard pages

The uninstrumented ledger on plain Wasmtime 48, one run:

| Memory | Instances in a process | Binary input | JSON input |
|---|---|---|---|
| Guard pages (the default) | 16,373, then instantiation fails | 126 ns | 635 ns |
| Explicit bounds checks | 400,000 with slabs (not the limit) | 76 ns | 896 ns |

The binary figures are within the noise. Bounds checks cost the JSON path about 40%. Guard pages cannot reach the
instance count, so there is no switch for them. Without guard pages no signal handler is needed either.

Memories up to 256 KiB and up to 2 MiB take a slot in a 64 MiB slab. A larger one has its own mapping and grows with
`mremap`, which copies nothing.

## Sharing constants

The first version used 45 KB for a ledger with about 1 KB of state. The guess had been 28 KB. More than half was constants, such as
`serde_json`'s float tables, which Wasmtime copied into every instance.

| Change | Bytes per instance (PSS, 40,000 instances) |
|---|---|
| Copied data segments | 45,281; 52,959 as the first case of a run |
| Segments mapped copy-on-write from one memory file | 30,530; 38,534 as the first case of a run |

Later cases of a run reuse the host heap of earlier ones, so the larger figures include Wasmtime's own structures.

A mapped image splits its slab and so costs two mappings. Instances take a permit from what `vm.max_map_count` allows
above a reserve of 25,000, which is about 20,000 instances by default, and the rest copy. The row above is therefore
half shared and half copied. Creation time did not change measurably (44 to 54 µs before, 41 to 48 µs after, with the
first input). 400,000 ledgers in one process, 95% of them copied, used 51 KB and 78 µs each.

Mapping the whole slot from the file would need one mapping instead of two. It was not built, because a snapshot scan
would then add every zero page to the process's RSS.

## A mistake

Turning on `serde_json`'s `float_roundtrip` in the SDK grew the ledger from 115 KB to 146 KB, with 34.6 KB of data for
each instance. Only guests that keep floats in their state need it, so the fraud scorer and new projects enable it and
the ledger does not.
