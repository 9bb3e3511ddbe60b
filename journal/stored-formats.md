# Adding fields to stored records

## Problem

Codecs follow declaration order, and four version numbers stayed at 1 through incompatible changes. Data of 0.2.0 must
keep opening. Its values carry no version of their own, and log entries and store records travel between nodes as
opaque bytes, so one segment or store will hold old and new values side by side.

## Options

These were compared by argument, not built.

| Option | Why not |
|---|---|
| Protocol Buffers | Needs a second model of every stored type, and the old decoder must stay anyway. |
| Rewrite all data at the first start | Commands are nested as bytes in three layers, and a crash in the middle needs its own recovery. |
| A version per root value, passed down the decoder | Old values have no room for it, so it needs an escape too, and then costs bytes in every log entry. |
| A new subtype for each change | Works only under sealed types. Catalog descriptors are plain records. |
| An escape per record | Chosen. |

A record with `@AddedField` components starts with `FF FF 00` if one of them has a value. No old varint, boolean or
double starts so. Other records keep their bytes and their generated codecs.

My first escape was `80 00`, an overlong zero, which is also how the double -0.0 starts. It also could not tell a
record's header from that of its first component; the header now has the nesting height.

## Pinning

A dump that must equal the code would change with each new subtype. The dump instead holds the last release, and the test
checks that the code extends it. Explicit tag annotations would repeat the dump without protecting field order. Messages
need no compatibility, so only their digest is pinned, with the protocol version. 0.2.0 has no digest, so any build needs
a version above 1.
