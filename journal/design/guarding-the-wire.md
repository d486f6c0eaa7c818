# Guarding the wire

An audit found that the messages had changed three times while the handshake's version stayed at 2. Postcard has no field names or
tags, so two such builds would pass the handshake and then misread each other. A rank and its agent compared only the release, 0.1.0.

Now one `WIRE_VERSION` covers both channels, and crates/agent/src/golden/wire.txt records about 135 encodings under it. A test fails if
any differs. `./x wire` rewrites the file, but only for a higher version.

| where the samples come from | outcome |
|---|---|
| Written by hand, with a `match` that fails to compile when a variant lacks one. | Over 130 samples, many of them private to their modules. Each new field would mean editing samples. |
| A hash of the source files. | A comment would change it, and a type in a file that is not listed would not. |
| A schema from `serde-reflection`. | It has to be given each nested enum by name, so private ones would have to be exported. And it records no bytes. |
| A deserializer that makes up values. | Chosen. It finds every variant by itself, so nobody maintains samples. |

Numbers in a sample are hashes of the field names around them. So swapping two fields of one type is noticed. The price is that a rename
also needs a new version, though the bytes on the wire stay the same. A change of meaning alone is not noticed, and a new top-level
message or frame flag has to be added by hand.

The file's first line has a hash of the rest. Without it, two branches that each raised 4 to 5 could merge cleanly.

## When two versions meet

An agent's first message begins with `driftsum` and the version, and always will. Whoever dials reports both versions: at once if every
seed is of another version and has a fixed port, and otherwise in the report after 5 s and at the timeout, since an agent on a default
port may just belong to somebody else. A rank sends its version before the options of an agent that it starts, because the installed
executable may be of another version than the library.
